// Issues certificates from the cluster's CA, as files.
#pragma once

#include <string>

#include "node/client_config.h"
#include "runtime/certificates.h"

namespace rowan {

inline constexpr Duration kDefaultCertificateValidity = 5 * 365 * 24h;

// Where WriteTlsFiles writes, relative to its directory.
TlsFiles GetRelativeTlsFiles();

struct Authority {
  TlsCredentials credentials;
  std::string private_key_path;
};

// Reads the CA certificate and key that an administrator's configuration names.
Result<Authority> LoadAuthority(const ClientConfig& config);
Result<CertificateInfo> LoadCertificateInfo(const std::string& path);
// The same, but fails unless the CA of `config` has issued it to a client, server or administrator.
Result<CertificateInfo> LoadIssuedCertificate(const ClientConfig& config, const std::string& path);
// Whether WriteTlsFiles has written `directory` for a CA other than `authority`.
bool HasOtherAuthority(const std::string& directory, const Authority& authority);

// Issues a certificate, and writes it with its key and the CA certificate below `directory`. Returns its serial.
// It first saves a copy as issued/NAME.SERIAL.pem beside the CA's key, so every usable certificate has one.
Result<std::string> WriteTlsFiles(const Authority& authority, const std::string& directory, const std::string& name,
                                  Role role, Duration validity = kDefaultCertificateValidity);
// Those copies, sorted by name and expiry time. An empty `name` selects all.
Result<std::vector<CertificateInfo>> ListIssuedCertificates(const ClientConfig& config, const std::string& name);

}  // namespace rowan
