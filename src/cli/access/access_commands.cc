#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "catalog/state/names.h"
#include "cli/access/authority.h"
#include "cli/access/granted_directory.h"
#include "cli/access/squash_adoption.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cluster/grant_rules.h"
#include "cluster/grant_table.h"
#include "cluster/topology_change.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/release_admin.h"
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
Result<std::string> FindRenewedSerial(const std::string& directory, const Authority& authority, const std::string& name,
                                      Role role) {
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
  ROWAN_ASSIGN_OR_RETURN(const Authority authority, LoadAuthority(config));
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
    command.AddParameter("--volume NAME[:PATH]", volume_name,
                         "A volume or one of its directories, or a pattern such as 'show-*' or '*'");
    command.AddParameter("--channel NAME", channel, "A channel, or a pattern");
  }

  // The grant's target is empty if neither option is set.
  Result<Grant> CreateGrant(const std::string& client_name) const {
    if (channel.empty()) {
      ROWAN_ASSIGN_OR_RETURN(const std::string target_name, NormalizeVolumeTarget(volume_name));
      return Grant{client_name, GrantScope::kVolume, target_name};
    }
    if (volume_name.empty()) return Grant{client_name, GrantScope::kChannel, channel};
    return MakeError(ErrorCode::kInvalidArgument, "pass only one of --volume and --channel");
  }
};

Json ConvertToJson(const Grant& grant) {
  Json json{{"client", grant.client_name},
            {GetScopeName(grant.scope), GetTargetName(grant)},
            {"access", grant.is_writable ? "write" : "read"},
            {"root_squash", grant.squashes_root}};
  if (grant.may_snapshot || grant.may_publish) {
    json[grant.may_snapshot ? "snapshot" : "publish"] = true;
  }
  if (grant.may_mirror) json["mirror"] = true;
  if (IsPathGrant(grant)) {
    json["path"] = GetTreePath(grant);
    json["inode"] = grant.tree_root.value();
  }
  return json;
}

struct GrantArguments {
  std::string client_name;
  TargetArguments target;
  bool is_writable = false;
  bool squashes_root = false;
  bool may_snapshot = false;
  bool may_publish = false;
  bool may_mirror = false;
  bool is_forced = false;
  std::optional<uint64_t> expected_inode;

  void Declare(Command& command) {
    command.AddParameter("NAME", client_name, "The name in the client's certificate");
    target.Declare(command);
    command.AddFlag("--write", is_writable, "Allow changes to the volume (default: read only)");
    command.AddFlag("--root-squash", squashes_root, "Treat the client's root user as nobody");
    command.AddFlag("--snapshot", may_snapshot, "Allow creating snapshots of the volume, and deleting those");
    command.AddFlag("--publish", may_publish, "Allow publishing the channel, from volumes that the client may read");
    command.AddFlag("--mirror", may_mirror,
                    "Allow `rowan mirror` to read the volume, or to create and update it as a mirror");
    command.AddParameter("--inode NUMBER", expected_inode, "Fail unless PATH is the directory with this inode number");
    command.AddFlag("--force", is_forced, "Grant --publish although the client cannot read a volume of the channel");
  }
};

// Grants apply only to certificates of the role client.
Status CheckGranteeRole(const ClientConfig& config, const std::string& name) {
  // An administrator without the CA's key has no list.
  const Result<std::vector<CertificateInfo>> certificates = ListIssuedCertificates(config, name);
  if (!certificates.ok()) {
    return {};
  }
  std::set<Role> roles;
  for (const CertificateInfo& certificate : *certificates) {
    roles.insert(certificate.identity.role);
  }
  if (roles.empty() || roles.contains(Role::kClient)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "{:?} has the role {}, which no grant extends or restricts", name,
                   GetRoleName(*roles.rbegin()));
}

// Checks that, with `grant`, its client could publish the existing channels to which that applies.
Status CheckPublishGrant(AdminClient& admin, const Grant& grant) {
  const std::vector<Grant>& grants = admin.topology().grants;
  ROWAN_ASSIGN_OR_RETURN(const auto channels, admin.CallCatalog(ListChannelsRequest{}));
  for (const ChannelOverview& channel : channels) {
    if (!channel.current || !CoversTarget(grant, channel.name)) {
      continue;
    }
    const std::optional<Grant> other = FindGrant(grants, grant.client_name, GrantScope::kChannel, channel.name);
    // The channel is then not affected: another grant overrides this one, or this one is repeated.
    if (other && (other->target_name == grant.target_name ? other->may_publish : HasPrecedence(*other, grant))) {
      continue;
    }
    for (const ReleasedVolume& volume : channel.releases.back().release.volumes) {
      if (const Status status = CheckMayPublishVolume(grants, grant.client_name, volume.name); !status.ok()) {
        return MakeError(ErrorCode::kInvalidArgument, "--publish would not work for channel {:?}: {}; grant that first",
                         channel.name, status);
      }
    }
  }
  return {};
}

// Says which of the client's other grants `grant` overrides, and which override it.
std::string DescribeOverlaps(const std::vector<Grant>& earlier_grants, const Grant& grant) {
  std::string text;
  for (const Grant& earlier : earlier_grants) {
    if (HaveSameTarget(earlier, grant) && earlier.target_name != grant.target_name) {
      text += fmt::format("\nThis grant replaces its grant on {} ({}).", earlier.target_name, DescribeRights(earlier));
      continue;
    }
    if (earlier.client_name != grant.client_name || earlier.scope != grant.scope ||
        DescribeRights(earlier) == DescribeRights(grant) ||
        !(CoversTarget(earlier, grant.target_name) || CoversTarget(grant, earlier.target_name))) {
      continue;
    }
    if (earlier.target_name == grant.target_name || HasPrecedence(grant, earlier)) {
      text += fmt::format("\nThis grant ({}) overrides its grant on {} ({}).", DescribeRights(grant),
                          earlier.target_name, DescribeRights(earlier));
    } else {
      text += fmt::format("\nIts grant on {} ({}) still applies there.", earlier.target_name, DescribeRights(earlier));
    }
  }
  return text;
}

Status RunGrant(const GlobalOptions& options, const GrantArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(Grant grant, arguments.target.CreateGrant(arguments.client_name));
  if (grant.target_name.empty()) return MakeError(ErrorCode::kInvalidArgument, "pass --volume or --channel");
  grant.is_writable = arguments.is_writable;
  grant.squashes_root = arguments.squashes_root;
  grant.may_snapshot = arguments.may_snapshot;
  grant.may_publish = arguments.may_publish;
  grant.may_mirror = arguments.may_mirror;
  const bool has_path = grant.scope == GrantScope::kVolume && grant.target_name.find(':') != std::string::npos;
  if (arguments.expected_inode && !has_path) {
    return MakeError(ErrorCode::kInvalidArgument, "--inode needs --volume NAME:PATH");
  }
  if (!has_path) ROWAN_RETURN_IF_ERROR(ValidateGrant(grant));
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  if (has_path) ROWAN_RETURN_IF_ERROR(ResolveGrantedDirectory(*admin, arguments.expected_inode, grant));
  ROWAN_RETURN_IF_ERROR(CheckGranteeRole(admin->connection().config, grant.client_name));
  if (grant.may_publish && !arguments.is_forced) {
    ROWAN_RETURN_IF_ERROR(CheckPublishGrant(*admin, grant));
  }
  bool is_absent = false;
  if (grant.scope == GrantScope::kVolume && !has_path && !HasPattern(grant)) {
    const Result<VolumeInfo> volume = admin->FindVolume(grant.target_name);
    if (volume.ok() && volume->is_block && grant.squashes_root) {
      return MakeError(ErrorCode::kInvalidArgument, "--root-squash: {:?} is a block volume, which has no users",
                       volume->name);
    }
    is_absent = volume.code() == ErrorCode::kNotFound;
  }
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(SetGrantRequest{admin->CreateRequestId(), grant}));
  WaitForSquashAdoption(*admin, grant);
  PrintResult(options, ConvertToJson(grant),
              fmt::format("Granted {} access ({}) to {} {}{}.{}", grant.client_name, DescribeRights(grant),
                          GetScopeName(grant.scope), grant.target_name, is_absent ? ", which does not exist yet" : "",
                          DescribeOverlaps(admin->topology().grants, grant)));
  return {};
}

struct RevokeArguments {
  std::string client_name;
  TargetArguments target;
  std::string certificate_path;
  std::string serial;
  bool is_forced = false;

  void Declare(Command& command) {
    command.AddParameter("[NAME]", client_name, "Remove this client's grant on the target, or all its grants");
    target.Declare(command);
    command.AddParameter("--certificate FILE", certificate_path, "Revoke this certificate and close its connections");
    command.AddParameter("--serial SERIAL", serial, "The same, by the serial that `access issue` printed");
    command.AddFlag("--force", is_forced, "With --serial: revoke a serial that `access certificates` does not list");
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

// The name is empty if it is unknown.
Result<PeerIdentity> FindRevokedIdentity(const ClientConfig& config, const RevokeArguments& arguments) {
  if (arguments.serial.empty()) {
    ROWAN_ASSIGN_OR_RETURN(const CertificateInfo certificate,
                           LoadIssuedCertificate(config, arguments.certificate_path));
    return certificate.identity;
  }
  ROWAN_ASSIGN_OR_RETURN(const std::string serial, ParseSerial(arguments.serial));
  // An administrator without the CA's key has no list.
  if (arguments.is_forced || config.ca_private_key.empty()) return PeerIdentity{.certificate_serial = serial};
  ROWAN_ASSIGN_OR_RETURN(const auto certificates, ListIssuedCertificates(config, ""));
  for (const CertificateInfo& certificate : certificates) {
    if (certificate.identity.certificate_serial == serial) return certificate.identity;
  }
  return MakeError(
      ErrorCode::kNotFound,
      "--serial: `access certificates` does not list {}; pass --force if this cluster's CA has issued it elsewhere",
      serial);
}

Status RevokeCertificate(const GlobalOptions& options, const RevokeArguments& arguments) {
  if (!arguments.target.volume_name.empty() || !arguments.target.channel.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a certificate is revoked for the whole cluster; pass NAME with --volume or --channel");
  }
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(options));
  ROWAN_ASSIGN_OR_RETURN(const PeerIdentity identity, FindRevokedIdentity(config, arguments));
  const std::string& serial = identity.certificate_serial;
  const std::string owner =
      identity.name.empty() ? "" : fmt::format(" of {} {}", GetRoleName(identity.role), identity.name);
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(RevokeCertificateRequest{admin->CreateRequestId(), serial}));
  PrintResult(options, {{"serial", serial}}, fmt::format("Revoked certificate {}{}.", serial, owner));
  return {};
}

Status RunRevoke(const GlobalOptions& options, const RevokeArguments& arguments) {
  const std::array alternatives{arguments.client_name, arguments.certificate_path, arguments.serial};
  if (std::ranges::count(alternatives, "") != 2) {
    return MakeError(ErrorCode::kInvalidArgument, "pass exactly one of NAME, --certificate and --serial");
  }
  if (arguments.client_name.empty()) return RevokeCertificate(options, arguments);
  ROWAN_ASSIGN_OR_RETURN(const Grant grant, arguments.target.CreateGrant(arguments.client_name));
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  for (const Grant& other : admin->topology().grants) {
    if (!grant.target_name.empty() && other.client_name == grant.client_name && other.scope == grant.scope &&
        HasPattern(other) && other.target_name != grant.target_name && CoversTarget(other, grant.target_name)) {
      return MakeError(ErrorCode::kConflict,
                       "{0} would keep its access to {1} {2} through its grant on {3}; revoke --{1} '{3}' first",
                       grant.client_name, GetScopeName(grant.scope), grant.target_name, other.target_name);
    }
  }
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(
      RemoveGrantRequest{admin->CreateRequestId(), grant.client_name, grant.scope, grant.target_name}));
  PrintResult(options, {{"client", grant.client_name}},
              grant.target_name.empty() ? fmt::format("Revoked all grants of {}.", grant.client_name)
                                        : fmt::format("Revoked the grant of {} on {} {}.", grant.client_name,
                                                      GetScopeName(grant.scope), grant.target_name));
  return {};
}

Status RunList(const GlobalOptions& options, const NoArguments& /*arguments*/) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  const Topology& topology = admin->topology();
  Json grants = Json::array();
  Table table{{"CLIENT", "TARGET", "ACCESS"}};
  for (const Grant& grant : topology.grants) {
    grants.push_back(ConvertToJson(grant));
    table.push_back({grant.client_name, GetScopeName(grant.scope) + " " + grant.target_name, DescribeRights(grant)});
  }
  std::string text = FormatTable(table);
  for (const std::string& serial : topology.revoked_certificate_serials) text += "\nRevoked certificate: " + serial;
  PrintResult(options, {{"grants", grants}, {"revoked_serials", topology.revoked_certificate_serials}}, text);
  return {};
}

struct CertificatesArguments {
  std::string name;

  void Declare(Command& command) { command.AddParameter("[NAME]", name, "Only the certificates with this name"); }
};

Status RunCertificates(const GlobalOptions& options, const CertificatesArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const auto certificates, ListIssuedCertificates(admin->connection().config, arguments.name));
  const std::vector<std::string>& serials = admin->topology().revoked_certificate_serials;
  const std::set<std::string> revoked_serials(serials.begin(), serials.end());
  Json json = Json::array();
  Table table{{"NAME", "ROLE", "SERIAL", "EXPIRES", "STATE"}};
  for (const auto& [identity, expiry_time] : certificates) {
    const std::string role(GetRoleName(identity.role));
    std::string state = expiry_time > admin->runtime().GetWallTime() ? "valid" : "expired";
    if (revoked_serials.contains(identity.certificate_serial)) {
      state = "revoked";
    }
    json.push_back({{"name", identity.name},
                    {"role", role},
                    {"serial", identity.certificate_serial},
                    {"expiry_time", FormatTime(expiry_time)},
                    {"state", state}});
    table.push_back({identity.name, role, identity.certificate_serial, FormatTime(expiry_time), state});
  }
  if (json.empty() && !arguments.name.empty()) {
    return MakeError(ErrorCode::kNotFound, "no certificate named {:?} is on record", arguments.name);
  }
  PrintResult(options, json, FormatTable(table));
  return {};
}

}  // namespace

void AddAccessCommands(Command& root) {
  Command& group = root.AddGroup("access", "Manage certificates and grants");
  group.AddCommand("issue", "Issue or renew a certificate, with a configuration file", RunIssue);
  group.AddCommand("grant", "Give a client access to a volume or channel", RunGrant);
  group.AddCommand("revoke", "Remove grants, or revoke a certificate", RunRevoke);
  group.AddCommand("list", "List the grants and revoked certificates", RunList);
  group.AddCommand("certificates", "List the issued certificates", RunCertificates);
}

}  // namespace rowan
