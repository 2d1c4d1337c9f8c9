#include "cli/access/authority.h"

#include <algorithm>
#include <filesystem>

#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr size_t kMaxPemBytes = 64 * kKiB;

std::string GetIssuedDirectory(const std::string& private_key_path) {
  return std::filesystem::path(private_key_path).replace_filename("issued");
}

}  // namespace

TlsFiles GetRelativeTlsFiles() { return {"tls/ca.pem", "tls/certificate.pem", "tls/private_key.pem"}; }

Result<Authority> LoadAuthority(const ClientConfig& config) {
  if (config.ca_private_key.empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "cannot issue certificates: the configuration has no key \"tls.ca_private_key\"");
  }
  TlsCredentials authority;
  ROWAN_ASSIGN_OR_RETURN(authority.certificate_pem, ReadLocalFile(config.tls.ca_certificate, kMaxPemBytes));
  ROWAN_ASSIGN_OR_RETURN(authority.private_key_pem, ReadLocalFile(config.ca_private_key, kMaxPemBytes));
  return Authority{std::move(authority), config.ca_private_key};
}

Result<CertificateInfo> LoadCertificateInfo(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const std::string pem, ReadLocalFile(path, kMaxPemBytes));
  Result<CertificateInfo> info = ParseCertificate(pem);
  return info.ok() ? info : MakeError(info.code(), "{}: {}", path, info.status());
}

Result<CertificateInfo> LoadIssuedCertificate(const ClientConfig& config, const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const std::string pem, ReadLocalFile(path, kMaxPemBytes));
  ROWAN_ASSIGN_OR_RETURN(const std::string authority_pem, ReadLocalFile(config.tls.ca_certificate, kMaxPemBytes));
  const Status status = CheckIssuer(pem, authority_pem);
  return status.ok() ? ParseCertificate(pem) : MakeError(status.code, "{}: {}", path, status);
}

bool HasOtherAuthority(const std::string& directory, const Authority& authority) {
  const Result<std::string> pem = ReadLocalFile(directory + "/" + GetRelativeTlsFiles().ca_certificate, kMaxPemBytes);
  if (!pem.ok() || *pem == authority.credentials.certificate_pem) return false;
  // An editor may have changed the line endings. Serials are random.
  const Result<CertificateInfo> existing = ParseCertificate(*pem);
  const Result<CertificateInfo> own = ParseCertificate(authority.credentials.certificate_pem);
  return !existing.ok() || !own.ok() || existing->identity.certificate_serial != own->identity.certificate_serial;
}

Result<std::string> WriteTlsFiles(const Authority& authority, const std::string& directory, const std::string& name,
                                  Role role, Duration validity) {
  ROWAN_ASSIGN_OR_RETURN(const TlsCredentials issued, IssueCertificate(authority.credentials, name, role, validity));
  const std::string issued_directory = GetIssuedDirectory(authority.private_key_path);
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(issued_directory, 0700));
  ROWAN_RETURN_IF_ERROR(
      WriteLocalFile(fmt::format("{}/{}.{}.pem", issued_directory, name, issued.serial), issued.certificate_pem, 0644));
  const TlsFiles files = GetRelativeTlsFiles();
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(directory + "/tls", 0700));
  ROWAN_RETURN_IF_ERROR(
      WriteLocalFile(directory + "/" + files.ca_certificate, authority.credentials.certificate_pem, 0644));
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(directory + "/" + files.certificate, issued.certificate_pem, 0644));
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(directory + "/" + files.private_key, issued.private_key_pem, 0600));
  return issued.serial;
}

Result<std::vector<CertificateInfo>> ListIssuedCertificates(const ClientConfig& config, const std::string& name) {
  if (config.ca_private_key.empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "only the configuration that issues certificates can list them; this one has no key "
                     "\"tls.ca_private_key\"");
  }
  const std::string directory = GetIssuedDirectory(config.ca_private_key);
  std::vector<CertificateInfo> certificates;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".pem" && (name.empty() || entry.path().stem().stem() == name)) {
      ROWAN_ASSIGN_OR_RETURN(certificates.emplace_back(), LoadCertificateInfo(entry.path()));
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeSystemError(error.value(), fmt::format("cannot list {:?}", directory));
  }
  std::ranges::sort(certificates, {},
                    [](const CertificateInfo& info) { return std::tie(info.identity.name, info.expiry_time); });
  return certificates;
}

}  // namespace rowan
