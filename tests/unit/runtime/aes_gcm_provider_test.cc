#include "runtime/posix/aes_gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <optional>
#include <random>
#include <vector>

#include "runtime/posix/openssl_support.h"

namespace rowan {
namespace {

using Bytes = std::vector<uint8_t>;
using Cipher = OpenSslPointer<EVP_CIPHER, EVP_CIPHER_free>;

struct Record {
  Bytes key;
  Bytes nonce;
  Bytes header;
  Bytes payload;
  Bytes tag;
  bool operator==(const Record&) const = default;
};

// Makes the calls of OpenSSL's TLS 1.3 record layer. Returns nullopt if one fails.
std::optional<Record> TransformRecord(const Cipher& cipher, Record record, bool is_encrypting) {
  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> owner(EVP_CIPHER_CTX_new());
  EVP_CIPHER_CTX* context = owner.get();
  uint8_t* payload = record.payload.data();
  int size = 0;
  const bool is_successful =
      EVP_CipherInit_ex(context, cipher.get(), nullptr, record.key.data(), nullptr, is_encrypting) == 1 &&
      EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, record.nonce.data(), is_encrypting) == 1 &&
      (is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, record.tag.data()) == 1) &&
      EVP_CipherUpdate(context, nullptr, &size, record.header.data(), static_cast<int>(record.header.size())) == 1 &&
      EVP_CipherUpdate(context, payload, &size, payload, static_cast<int>(record.payload.size())) == 1 &&
      EVP_CipherFinal_ex(context, payload + size, &size) == 1 &&
      (!is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, record.tag.data()) == 1);
  return is_successful ? std::optional(record) : std::nullopt;
}

class AesGcmProviderTest : public testing::Test {
 protected:
  void SetUp() override {
    const char* query = LoadAesGcmProvider();
    if (query == nullptr) GTEST_SKIP() << "the build or the processor has no vector AES";
    cipher_.reset(EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", query));
    reference_.reset(EVP_CIPHER_fetch(nullptr, "id-aes128-GCM", "provider=default"));
    ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())), "rowan");
  }

  Bytes DrawBytes(size_t size) {
    Bytes bytes(size);
    for (uint8_t& byte : bytes) byte = random_();
    return bytes;
  }
  Record DrawRecord(size_t size) { return {DrawBytes(16), DrawBytes(12), DrawBytes(5), DrawBytes(size), Bytes(16)}; }

  Cipher cipher_;
  Cipher reference_;
  std::mt19937 random_{1};
};

TEST_F(AesGcmProviderTest, AgreesWithOpenSslAtEverySize) {
  for (size_t size = 1; size <= 16385; size += size < 2100 ? 1 : 5) {
    const Record plain = DrawRecord(size);
    const std::optional<Record> encrypted = TransformRecord(cipher_, plain, true);
    ASSERT_TRUE(encrypted && encrypted == TransformRecord(reference_, plain, true)) << size;
    ASSERT_EQ(TransformRecord(cipher_, *encrypted, false).value_or(Record()).payload, plain.payload);
  }
}

TEST_F(AesGcmProviderTest, RejectsEveryFlippedBit) {
  const Record encrypted = TransformRecord(cipher_, DrawRecord(300), true).value_or(Record());
  ASSERT_TRUE(TransformRecord(cipher_, encrypted, false));
  for (Bytes Record::* field : {&Record::key, &Record::nonce, &Record::header, &Record::payload, &Record::tag}) {
    for (size_t bit = 0; bit < 8 * (encrypted.*field).size(); ++bit) {
      Record damaged = encrypted;
      (damaged.*field)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(TransformRecord(cipher_, damaged, false)) << bit;
    }
  }
}

}  // namespace
}  // namespace rowan
