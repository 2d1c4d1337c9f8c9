// Issues certificates from the cluster's CA, as files.
#pragma once

#include <string>

#include "node/client_config.h"
#include "runtime/certificates.h"

namespace rowan {

inline constexpr Duration kDefaultCertificateValidity = 5 * 365 * 24h;

// Where WriteTlsFiles writes, relative to its directory.
TlsFiles GetRelativeTlsFiles();

// Reads the CA certificate and key that an administrator's configuration names.
Result<Credentials> LoadAuthority(const ClientConfig& config);
Result<CertificateInfo> LoadCertificateInfo(const std::string& path);
// Whether WriteTlsFiles has written `directory` for a CA other than `authority`.
bool HasOtherAuthority(const std::string& directory, const Credentials& authority);

// Issues a certificate, and writes it with its key and the CA certificate below `directory`. Returns its serial.
Result<std::string> WriteTlsFiles(const Credentials& authority, const std::string& directory, const std::string& name,
                                  Role role, Duration validity = kDefaultCertificateValidity);

}  // namespace rowan
