#include "runtime/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "runtime/posix/openssl_support.h"

namespace rowan {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;
using BigNumber = OpenSslPointer<BIGNUM, BN_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

constexpr std::array<std::string_view, 3> kRoleNames = {"client", "server", "admin"};
constexpr std::chrono::seconds kClockSkewAllowance = 24h;
constexpr int kSerialBits = 127;

Bio OpenText(std::string_view text) { return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))); }

std::string GetText(const Bio& bio) {
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio.get(), &text));
  return {text, size};
}

Result<Certificate> ReadCertificate(std::string_view pem) {
  Certificate certificate(PEM_read_bio_X509(OpenText(pem).get(), nullptr, nullptr, nullptr));
  if (!certificate) return TakeOpenSslError(ErrorCode::kInvalidArgument, "cannot parse PEM certificate");
  return certificate;
}

std::string GetSubjectField(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const X509_NAME_ENTRY* entry = X509_NAME_get_entry(subject, X509_NAME_get_index_by_NID(subject, field_id, -1));
  if (entry == nullptr) return {};
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(entry);
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)), static_cast<size_t>(ASN1_STRING_length(text))};
}

std::string FormatSerial(const X509& certificate) {
  const ASN1_INTEGER* serial = X509_get0_serialNumber(&certificate);
  return fmt::format("{:02X}", fmt::join(std::span(ASN1_STRING_get0_data(serial), ASN1_STRING_length(serial)), ""));
}

bool AddSubjectField(X509& certificate, int field_id, std::string_view value) {
  return !value.empty() && X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
                                                      reinterpret_cast<const unsigned char*>(value.data()),
                                                      static_cast<int>(value.size()), -1, 0) == 1;
}

bool AddExtensions(X509& certificate, X509& issuer) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const auto add_extension = [&](int id, const char* value) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value));
    return extension && X509_add_ext(&certificate, extension.get(), -1) == 1;
  };
  const bool is_authority = &certificate == &issuer;
  // The key identifiers tell a certificate from its issuer even when their subjects are equal.
  return add_extension(NID_basic_constraints, is_authority ? "critical,CA:TRUE,pathlen:0" : "critical,CA:FALSE") &&
         add_extension(NID_key_usage, is_authority ? "critical,keyCertSign" : "critical,digitalSignature") &&
         add_extension(NID_subject_key_identifier, "hash") && add_extension(NID_authority_key_identifier, "keyid");
}

bool SetSerialAndValidity(X509& certificate, Duration validity) {
  const BigNumber serial(BN_new());
  return BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(&certificate)) != nullptr &&
         X509_gmtime_adj(X509_getm_notBefore(&certificate), -kClockSkewAllowance.count()) != nullptr &&
         X509_gmtime_adj(X509_getm_notAfter(&certificate), validity / 1s) != nullptr;
}

// Self-signed if `issuer` and `issuer_key` are null.
Result<TlsCredentials> CreateCredentials(std::string_view name, Role role, Duration validity, X509* issuer,
                                         EVP_PKEY* issuer_key) {
  const Certificate certificate(X509_new());
  if (!AddSubjectField(*certificate, NID_commonName, name)) {
    ERR_clear_error();
    return MakeError(ErrorCode::kInvalidArgument, "certificate name {:?} is not 1 to 64 characters of UTF-8", name);
  }
  const Key key(EVP_EC_gen("P-256"));
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  const Bio certificate_pem(BIO_new(BIO_s_mem()));
  const Bio key_pem(BIO_new(BIO_s_mem()));
  const bool is_created =
      key && X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
      AddSubjectField(*certificate, NID_organizationalUnitName, GetRoleName(role)) &&
      X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer)) == 1 &&
      SetSerialAndValidity(*certificate, validity) && X509_set_pubkey(certificate.get(), key.get()) == 1 &&
      AddExtensions(*certificate, *issuer) && X509_sign(certificate.get(), issuer_key, EVP_sha256()) > 0 &&
      PEM_write_bio_X509(certificate_pem.get(), certificate.get()) == 1 &&
      PEM_write_bio_PrivateKey(key_pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1;
  if (!is_created) return TakeOpenSslError(ErrorCode::kIoError, fmt::format("cannot create certificate {:?}", name));
  return TlsCredentials{GetText(certificate_pem), GetText(key_pem), FormatSerial(*certificate)};
}

}  // namespace

Status TakeOpenSslError(ErrorCode code, std::string_view context) {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return {code, MakeSystemError(ERR_GET_REASON(error), context).message};
  const char* reason = ERR_reason_error_string(error);
  return MakeError(code, "{}: {}", context, reason != nullptr ? reason : "unknown OpenSSL error");
}

Result<PeerIdentity> GetCertificateIdentity(const X509& certificate) {
  PeerIdentity identity;
  identity.name = GetSubjectField(certificate, NID_commonName);
  if (identity.name.empty()) return MakeError(ErrorCode::kInvalidArgument, "certificate has no common name");
  ROWAN_ASSIGN_OR_RETURN(identity.role, ParseRole(GetSubjectField(certificate, NID_organizationalUnitName)));
  identity.certificate_serial = FormatSerial(certificate);
  return identity;
}

Result<WallTime> GetCertificateExpiryTime(const X509& certificate) {
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) != 1) {
    return TakeOpenSslError(ErrorCode::kInvalidArgument, "cannot parse the certificate's expiry time");
  }
  return WallTime(std::chrono::seconds(std::min(timegm(&expiry), WallTime::max() / 1s)));
}

std::string_view GetRoleName(Role role) {
  const auto index = static_cast<size_t>(role);
  return index < kRoleNames.size() ? kRoleNames[index] : "unknown";
}

Result<Role> ParseRole(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found != kRoleNames.end()) return static_cast<Role>(found - kRoleNames.begin());
  return MakeError(ErrorCode::kInvalidArgument, "role {:?} is not one of {}", name, fmt::join(kRoleNames, ", "));
}

Result<TlsCredentials> CreateCertificateAuthority(std::string_view cluster_name, Duration validity) {
  return CreateCredentials(cluster_name, Role::kAdmin, validity, nullptr, nullptr);
}

Result<TlsCredentials> IssueCertificate(const TlsCredentials& authority, std::string_view name, Role role,
                                        Duration validity) {
  ROWAN_ASSIGN_OR_RETURN(const Certificate issuer, ReadCertificate(authority.certificate_pem));
  const Key issuer_key(PEM_read_bio_PrivateKey(OpenText(authority.private_key_pem).get(), nullptr, nullptr, nullptr));
  if (!issuer_key || X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    return TakeOpenSslError(ErrorCode::kInvalidArgument, "cannot use the CA's private key");
  }
  return CreateCredentials(name, role, validity, issuer.get(), issuer_key.get());
}

Status CheckIssuer(std::string_view certificate_pem, std::string_view authority_pem) {
  ROWAN_ASSIGN_OR_RETURN(const Certificate certificate, ReadCertificate(certificate_pem));
  ROWAN_ASSIGN_OR_RETURN(const Certificate issuer, ReadCertificate(authority_pem));
  if (X509_check_ca(certificate.get()) != 0) return MakeError(ErrorCode::kInvalidArgument, "it is a CA's certificate");
  if (X509_verify(certificate.get(), X509_get0_pubkey(issuer.get())) == 1) return {};
  ERR_clear_error();
  return MakeError(ErrorCode::kInvalidArgument, "it belongs to another cluster");
}

Result<CertificateInfo> ParseCertificate(std::string_view certificate_pem) {
  ROWAN_ASSIGN_OR_RETURN(const Certificate certificate, ReadCertificate(certificate_pem));
  ROWAN_ASSIGN_OR_RETURN(PeerIdentity identity, GetCertificateIdentity(*certificate));
  ROWAN_ASSIGN_OR_RETURN(const WallTime expiry_time, GetCertificateExpiryTime(*certificate));
  return CertificateInfo{std::move(identity), expiry_time};
}

}  // namespace rowan
