#include "cli/authority.h"

#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr size_t kMaxPemBytes = 64 * kKiB;

}  // namespace

TlsFiles GetRelativeTlsFiles() { return {"tls/ca.pem", "tls/certificate.pem", "tls/private_key.pem"}; }

Result<Credentials> LoadAuthority(const ClientConfig& config) {
  if (config.ca_private_key.empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "cannot issue certificates: the configuration has no key \"tls.ca_private_key\"");
  }
  Credentials authority;
  ROWAN_ASSIGN_OR_RETURN(authority.certificate_pem, ReadLocalFile(config.tls.ca_certificate, kMaxPemBytes));
  ROWAN_ASSIGN_OR_RETURN(authority.private_key_pem, ReadLocalFile(config.ca_private_key, kMaxPemBytes));
  return authority;
}

Result<CertificateInfo> LoadCertificateInfo(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const std::string pem, ReadLocalFile(path, kMaxPemBytes));
  Result<CertificateInfo> info = ParseCertificate(pem);
  return info.ok() ? info : MakeError(info.code(), "{}: {}", path, info.status());
}

bool HasOtherAuthority(const std::string& directory, const Credentials& authority) {
  const Result<std::string> pem = ReadLocalFile(directory + "/" + GetRelativeTlsFiles().ca_certificate, kMaxPemBytes);
  return pem.ok() && *pem != authority.certificate_pem;
}

Result<std::string> WriteTlsFiles(const Credentials& authority, const std::string& directory, const std::string& name,
                                  Role role, Duration validity) {
  ROWAN_ASSIGN_OR_RETURN(const Credentials issued, IssueCertificate(authority, name, role, validity));
  const TlsFiles files = GetRelativeTlsFiles();
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(directory + "/tls", 0700));
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(directory + "/" + files.ca_certificate, authority.certificate_pem, 0644));
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(directory + "/" + files.certificate, issued.certificate_pem, 0644));
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(directory + "/" + files.private_key, issued.private_key_pem, 0600));
  return issued.serial;
}

}  // namespace rowan
