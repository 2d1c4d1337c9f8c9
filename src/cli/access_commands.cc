#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/admin_session.h"
#include "catalog/names.h"
#include "cli/authority.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "rpc/schema/catalog_admin.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

struct IssueArguments {
  std::string name;
  std::string output_directory;
  std::string role = "client";
  Duration validity = kDefaultCertificateValidity;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The name in the certificate, which grants refer to");
    command.AddParameter("OUTPUT_DIRECTORY", output_directory, "Receives ROLE.toml and tls/; issue again to renew");
    command.AddParameter("--role ROLE", role, "client (default), admin, or server to renew a node's certificate");
    command.AddParameter("--validity DURATION", validity, "Such as 90d (default: 5 years)");
  }
};

// Returns the serial of the certificate in `directory`, or "" if there is none. Fails if that certificate belongs to
// another identity or another cluster, because a renewal would destroy its private key.
Result<std::string> FindRenewedSerial(const std::string& directory, const Credentials& authority,
                                      const std::string& name, Role role) {
  const std::string certificate_path = directory + "/" + GetRelativeTlsFiles().certificate;
  if (access(certificate_path.c_str(), F_OK) != 0) return std::string();
  ROWAN_ASSIGN_OR_RETURN(const CertificateInfo existing, LoadCertificateInfo(certificate_path));
  if (existing.identity.name != name || existing.identity.role != role) {
    return MakeError(ErrorCode::kAlreadyExists, "{:?} is the certificate of {} {:?}; choose another directory",
                     certificate_path, GetRoleName(existing.identity.role), existing.identity.name);
  }
  if (HasOtherAuthority(directory, authority)) {
    return MakeError(ErrorCode::kAlreadyExists, "{:?} belongs to another cluster; choose another directory",
                     certificate_path);
  }
  return existing.identity.certificate_serial;
}

Status RunIssue(const GlobalOptions& options, const IssueArguments& arguments) {
  ROWAN_RETURN_IF_ERROR(ValidateName("certificate", arguments.name));
  ROWAN_ASSIGN_OR_RETURN(const Role role, ParseRole(arguments.role));
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(options));
  ROWAN_ASSIGN_OR_RETURN(const Credentials authority, LoadAuthority(config));
  const std::string directory = MakeAbsolutePath(arguments.output_directory);
  config.tls = GetRelativeTlsFiles();
  config.ca_private_key.clear();
  if (role == Role::kClient) config.catalog.clear();
  ROWAN_ASSIGN_OR_RETURN(const std::string renewed_serial,
                         FindRenewedSerial(directory, authority, arguments.name, role));
  ROWAN_ASSIGN_OR_RETURN(const std::string serial,
                         WriteTlsFiles(authority, directory, arguments.name, role, arguments.validity));
  const std::string config_path = fmt::format("{}/{}.toml", directory, role == Role::kServer ? "node" : arguments.role);
  if (role != Role::kServer && access(config_path.c_str(), F_OK) != 0) {
    ROWAN_RETURN_IF_ERROR(WriteLocalFile(config_path, FormatClientConfig(config), 0644));
  }
  Json json{{"name", arguments.name}, {"role", arguments.role}, {"serial", serial}, {"config", config_path}};
  std::string text = fmt::format("Issued certificate {} to {} {}, for use with {}.", serial, arguments.role,
                                 arguments.name, config_path);
  if (!renewed_serial.empty()) {
    json["previous_serial"] = renewed_serial;
    text += fmt::format("\nThe previous certificate {} stays valid until it expires or is revoked.", renewed_serial);
  }
  PrintResult(options, json, text);
  return {};
}

struct TargetArguments {
  std::string volume_name;
  std::string channel;

  void Declare(Command& command) {
    command.AddParameter("--volume NAME", volume_name, "A volume, or * for all");
    command.AddParameter("--channel NAME", channel, "A channel, or * for all");
  }

  // The grant's target is empty if neither option is set.
  Result<Grant> CreateGrant(const std::string& client_name) const {
    if (channel.empty()) return Grant{client_name, GrantScope::kVolume, volume_name};
    if (volume_name.empty()) return Grant{client_name, GrantScope::kChannel, channel};
    return MakeError(ErrorCode::kInvalidArgument, "pass only one of --volume and --channel");
  }
};

std::string GetScopeName(const Grant& grant) { return grant.scope == GrantScope::kVolume ? "volume" : "channel"; }
std::string GetAccessName(const Grant& grant) { return grant.is_writable ? "write" : "read"; }

std::string DescribeAccess(const Grant& grant) {
  return GetAccessName(grant) + (grant.squashes_root ? ", root squashed" : "");
}

Json ConvertToJson(const Grant& grant) {
  return {{"client", grant.client_name},
          {GetScopeName(grant), grant.target_name},
          {"access", GetAccessName(grant)},
          {"root_squash", grant.squashes_root}};
}

struct GrantArguments {
  std::string client_name;
  TargetArguments target;
  bool is_writable = false;
  bool squashes_root = false;

  void Declare(Command& command) {
    command.AddParameter("NAME", client_name, "The name in the client's certificate");
    target.Declare(command);
    command.AddFlag("--write", is_writable, "Allow changes to the volume (default: read only)");
    command.AddFlag("--root-squash", squashes_root, "Treat the client's root user as nobody");
  }
};

Status RunGrant(const GlobalOptions& options, const GrantArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(Grant grant, arguments.target.CreateGrant(arguments.client_name));
  if (grant.target_name.empty()) return MakeError(ErrorCode::kInvalidArgument, "pass --volume or --channel");
  if (arguments.squashes_root && grant.scope != GrantScope::kVolume) {
    return MakeError(ErrorCode::kInvalidArgument, "--root-squash applies to a volume, not to a channel");
  }
  if (arguments.is_writable && grant.scope != GrantScope::kVolume) {
    return MakeError(ErrorCode::kInvalidArgument, "--write applies to a volume; channel {:?} is read-only",
                     grant.target_name);
  }
  grant.is_writable = arguments.is_writable;
  grant.squashes_root = arguments.squashes_root;
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_RETURN_IF_ERROR(session->CallCatalog(SetGrantRequest{session->CreateRequestId(), grant}));
  const bool is_absent = grant.scope == GrantScope::kVolume && grant.target_name != kAnyGrantTarget &&
                         session->FindVolume(grant.target_name).code() == ErrorCode::kNotFound;
  std::string text = fmt::format("Granted {} {} access to {} {}{}.", grant.client_name, GetAccessName(grant),
                                 GetScopeName(grant), grant.target_name, is_absent ? ", which does not exist yet" : "");
  for (const Grant& earlier : session->topology().grants) {
    if (earlier.client_name != grant.client_name || earlier.scope != grant.scope ||
        DescribeAccess(earlier) == DescribeAccess(grant)) {
      continue;
    }
    if (earlier.target_name == grant.target_name || earlier.target_name == kAnyGrantTarget) {
      text += fmt::format("\nThis grant ({}) overrides its grant on {} ({}).", DescribeAccess(grant),
                          earlier.target_name, DescribeAccess(earlier));
    } else if (grant.target_name == kAnyGrantTarget) {
      text += fmt::format("\nIts grant on {} ({}) still applies to that volume.", earlier.target_name,
                          DescribeAccess(earlier));
    }
  }
  PrintResult(options, ConvertToJson(grant), text);
  return {};
}

struct RevokeArguments {
  std::string client_name;
  TargetArguments target;
  std::string certificate_path;
  std::string serial;

  void Declare(Command& command) {
    command.AddParameter("[NAME]", client_name, "Remove this client's grant on the target, or all its grants");
    target.Declare(command);
    command.AddParameter("--certificate FILE", certificate_path, "Revoke this certificate and close its connections");
    command.AddParameter("--serial SERIAL", serial, "The same, by the serial that `access issue` printed");
  }
};

// Also takes the forms that `openssl x509` prints. Revoking a mistyped serial would leave the certificate valid.
Result<std::string> ParseSerial(const std::string& text) {
  constexpr size_t kDigitCount = 32;
  std::string serial = absl::AsciiStrToUpper(absl::StripPrefix(absl::StripAsciiWhitespace(text), "serial="));
  std::erase(serial, ':');
  if (serial.size() == kDigitCount && std::ranges::all_of(serial, absl::ascii_isxdigit)) return serial;
  return MakeError(ErrorCode::kInvalidArgument, "--serial: {:?} is not {} hexadecimal digits", text, kDigitCount);
}

Status RevokeCertificate(const GlobalOptions& options, const RevokeArguments& arguments) {
  if (!arguments.target.volume_name.empty() || !arguments.target.channel.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a certificate is revoked for the whole cluster; pass NAME with --volume or --channel");
  }
  std::string serial;
  if (!arguments.serial.empty()) {
    ROWAN_ASSIGN_OR_RETURN(serial, ParseSerial(arguments.serial));
  } else {
    ROWAN_ASSIGN_OR_RETURN(const CertificateInfo certificate, LoadCertificateInfo(arguments.certificate_path));
    serial = certificate.identity.certificate_serial;
  }
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_RETURN_IF_ERROR(session->CallCatalog(RevokeCertificateRequest{session->CreateRequestId(), serial}));
  PrintResult(options, {{"serial", serial}}, fmt::format("Revoked certificate {}.", serial));
  return {};
}

Status RunRevoke(const GlobalOptions& options, const RevokeArguments& arguments) {
  const std::array alternatives{arguments.client_name, arguments.certificate_path, arguments.serial};
  if (std::ranges::count(alternatives, "") != 2) {
    return MakeError(ErrorCode::kInvalidArgument, "pass exactly one of NAME, --certificate and --serial");
  }
  if (arguments.client_name.empty()) return RevokeCertificate(options, arguments);
  ROWAN_ASSIGN_OR_RETURN(const Grant grant, arguments.target.CreateGrant(arguments.client_name));
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  const auto is_wildcard = [&](const Grant& other) {
    return other.client_name == grant.client_name && other.scope == grant.scope && other.target_name == kAnyGrantTarget;
  };
  if (!grant.target_name.empty() && !is_wildcard(grant) &&
      std::ranges::any_of(session->topology().grants, is_wildcard)) {
    return MakeError(ErrorCode::kConflict,
                     "{0} would keep its access to {1} {2} through its grant on every {1}; revoke --{1} '*' first",
                     grant.client_name, GetScopeName(grant), grant.target_name);
  }
  ROWAN_RETURN_IF_ERROR(session->CallCatalog(
      RemoveGrantRequest{session->CreateRequestId(), grant.client_name, grant.scope, grant.target_name}));
  PrintResult(options, {{"client", grant.client_name}},
              grant.target_name.empty() ? fmt::format("Revoked all grants of {}.", grant.client_name)
                                        : fmt::format("Revoked the grant of {} on {} {}.", grant.client_name,
                                                      GetScopeName(grant), grant.target_name));
  return {};
}

Status RunList(const GlobalOptions& options, const NoArguments& /*arguments*/) {
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  const Topology& topology = session->topology();
  Json grants = Json::array();
  Table table{{"CLIENT", "TARGET", "ACCESS"}};
  for (const Grant& grant : topology.grants) {
    grants.push_back(ConvertToJson(grant));
    table.push_back({grant.client_name, GetScopeName(grant) + " " + grant.target_name, DescribeAccess(grant)});
  }
  std::string text = FormatTable(table);
  for (const std::string& serial : topology.revoked_certificate_serials) text += "\nRevoked certificate: " + serial;
  PrintResult(options, {{"grants", grants}, {"revoked_serials", topology.revoked_certificate_serials}}, text);
  return {};
}

}  // namespace

void AddAccessCommands(Command& root) {
  Command& group = root.AddGroup("access", "Manage certificates and grants");
  group.AddCommand("issue", "Issue or renew a certificate, with a configuration file", RunIssue);
  group.AddCommand("grant", "Give a client access to a volume or channel", RunGrant);
  group.AddCommand("revoke", "Remove grants, or revoke a certificate", RunRevoke);
  group.AddCommand("list", "List the grants and revoked certificates", RunList);
}

}  // namespace rowan
