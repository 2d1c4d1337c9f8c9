#include "payload/read_permit.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

namespace rowan {
namespace {

struct SignedFields {
  std::string client_name;
  std::vector<ObjectRange> ranges;
  Duration expiry_time{};
};

unsigned char* GetBytePointer(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

}  // namespace

std::string CreatePermitSecret(Runtime& runtime) {
  const std::array words{runtime.GetRandom(), runtime.GetRandom(), runtime.GetRandom(), runtime.GetRandom()};
  return {reinterpret_cast<const char*>(words.data()), sizeof(words)};
}

std::string SignPermit(std::string_view secret, const std::string& client_name, const ReadWithPermitRequest& request) {
  std::string fields = EncodeToString(SignedFields{client_name, request.ranges, request.expiry_time});
  std::string signature(SHA256_DIGEST_LENGTH, '\0');
  ROWAN_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), GetBytePointer(fields), fields.size(),
                   GetBytePointer(signature), nullptr) != nullptr);
  return signature;
}

bool HasValidSignature(std::string_view secret, const std::string& client_name, const ReadWithPermitRequest& request) {
  const std::string expected = SignPermit(secret, client_name, request);
  return request.signature.size() == expected.size() &&
         CRYPTO_memcmp(request.signature.data(), expected.data(), expected.size()) == 0;
}

}  // namespace rowan
