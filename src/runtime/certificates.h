// The cluster's X.509 certificates, as PEM text. Keys are P-256. A certificate's subject holds the name in CN and the
// role in OU; it binds no host name, so a node may change its address.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "base/units.h"
#include "runtime/network.h"

namespace rowan {

struct TlsCredentials {
  std::string certificate_pem;
  std::string private_key_pem;
  // Upper-case hexadecimal, as in PeerIdentity::certificate_serial.
  std::string serial;
};

struct CertificateInfo {
  PeerIdentity identity;
  WallTime expiry_time;
};

// "client", "server" or "admin".
std::string_view GetRoleName(Role role);
Result<Role> ParseRole(std::string_view name);

// Certificates are valid from one day before the call, to tolerate clock skew, until `validity` after it. Names have
// 1 to 64 characters.
Result<TlsCredentials> CreateCertificateAuthority(std::string_view cluster_name, Duration validity);
// Generates a new key. `authority.serial` is not used.
Result<TlsCredentials> IssueCertificate(const TlsCredentials& authority, std::string_view name, Role role,
                                        Duration validity);

// Does not verify the signature. A CA certificate has Role::kAdmin.
Result<CertificateInfo> ParseCertificate(std::string_view certificate_pem);
// Fails unless the CA of `authority_pem` has signed the certificate, and that is no CA's. It may have expired.
Status CheckIssuer(std::string_view certificate_pem, std::string_view authority_pem);

}  // namespace rowan
