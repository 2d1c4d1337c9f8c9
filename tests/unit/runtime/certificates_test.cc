#include "runtime/certificates.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace rowan {
namespace {

using testing::HasSubstr;

TlsCredentials CreateAuthority() { return *CreateCertificateAuthority("cluster", 24h); }

TEST(CertificatesTest, ParsesWhatItIssues) {
  const TlsCredentials authority = CreateAuthority();
  const WallTime now = std::chrono::system_clock::now().time_since_epoch();
  for (const Role role : {Role::kClient, Role::kServer, Role::kAdmin}) {
    const TlsCredentials issued = *IssueCertificate(authority, "höst/OU=admin", role, 1000h);
    const CertificateInfo info = *ParseCertificate(issued.certificate_pem);
    EXPECT_EQ(info.identity.name, "höst/OU=admin");
    EXPECT_EQ(info.identity.role, role);
    EXPECT_EQ(info.identity.certificate_serial, issued.serial);
    EXPECT_THAT(issued.serial, testing::MatchesRegex("[0-9A-F]{32}"));
    EXPECT_NE(issued.serial, authority.serial);
    EXPECT_EQ(std::chrono::round<std::chrono::hours>(info.expiry_time - now), 1000h);
  }
}

TEST(CertificatesTest, RejectsBadInput) {
  TlsCredentials authority = CreateAuthority();
  for (const std::string& name : {std::string(), std::string(65, 'a'), std::string("\xff")}) {
    EXPECT_THAT(IssueCertificate(authority, name, Role::kClient, 1h).status().message, HasSubstr("1 to 64"));
  }
  EXPECT_EQ(ParseCertificate("not PEM").code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(ParseCertificate({}).code(), ErrorCode::kInvalidArgument);
  EXPECT_THAT(ParseRole("root").status().message, HasSubstr("\"root\""));
  authority.private_key_pem = CreateAuthority().private_key_pem;
  EXPECT_THAT(IssueCertificate(authority, "a", Role::kClient, 1h).status().message, HasSubstr("private key"));
}

}  // namespace
}  // namespace rowan
