#include "s3/object_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <charconv>
#include <cstring>

#include "base/checksum.h"

namespace rowan {
namespace {

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

const unsigned char* GetBytes(const char* data) { return reinterpret_cast<const unsigned char*>(data); }
unsigned char* GetBytes(char* data) { return reinterpret_cast<unsigned char*>(data); }

std::string FormatObjectName(const ObjectId& object) {
  return fmt::format("{:x}-{:x}-{:x}", object.volume.value(), object.generation.value(), object.sequence);
}

// With a null `output`, `input` is only authenticated.
void UpdateCipher(const CipherContext& context, std::string_view input, char* output) {
  int size = 0;
  ROWAN_CHECK(EVP_CipherUpdate(context.get(), GetBytes(output), &size, GetBytes(input.data()),
                               static_cast<int>(input.size())) == 1);
}

CipherContext BeginSegment(const unsigned char* key, const char* nonce, uint64_t segment_index, bool encrypts) {
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  ROWAN_CHECK(context != nullptr &&
              EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, key, GetBytes(nonce), encrypts) == 1);
  UpdateCipher(context, std::to_string(segment_index), nullptr);
  return context;
}

bool FinishSegment(const CipherContext& context) {
  std::array<unsigned char, EVP_MAX_BLOCK_LENGTH> unused_output;
  int size = 0;
  return EVP_CipherFinal_ex(context.get(), unused_output.data(), &size) == 1;
}

}  // namespace

std::string CreateEncryptionKey() {
  std::string key(kEncryptionKeyBytes, '\0');
  ROWAN_CHECK(RAND_priv_bytes(GetBytes(key.data()), kEncryptionKeyBytes) == 1);
  return key;
}

std::string GetS3Directory(const S3Class& storage_class) {
  return fmt::format("rowan-{:016x}/", storage_class.directory_id);
}

std::string FormatS3Key(const S3Class& storage_class, const ObjectId& object) {
  return GetS3Directory(storage_class) + FormatObjectName(object);
}

std::optional<ObjectId> ParseS3Key(const S3Class& storage_class, PlacementGroupId group, const std::string& key) {
  const std::vector<std::string> parts = absl::StrSplit(key.substr(key.rfind('/') + 1), '-');
  std::array<uint64_t, 3> numbers{};
  if (parts.size() != numbers.size()) return std::nullopt;
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (!absl::SimpleHexAtoi(parts[index], &numbers[index])) return std::nullopt;
  }
  const ObjectId object{VolumeId(numbers[0]), Generation(numbers[1]), numbers[2], group};
  return FormatS3Key(storage_class, object) == key ? std::optional(object) : std::nullopt;
}

std::string FormatOwnerMarker(uint64_t token) {
  return fmt::format("{} {}\n", token, ComputeChecksum(std::to_string(token)));
}

Result<uint64_t> ParseOwnerMarker(std::string_view marker) {
  uint64_t token = 0;
  std::from_chars(marker.begin(), marker.end(), token);
  if (FormatOwnerMarker(token) != marker) return MakeError(ErrorCode::kCorrupt, "the owner marker is damaged");
  return token;
}

uint64_t ComputeTagDigest(std::string_view segments) {
  uint64_t digest = 0;
  for (size_t offset = 0; offset < segments.size(); offset += kEncryptedSegmentBytes) {
    const std::string_view segment = segments.substr(offset, kEncryptedSegmentBytes);
    digest ^= ComputeChecksum(segment.substr(segment.size() - std::min(segment.size(), kSegmentTagBytes)));
  }
  return digest;
}

SegmentCipher::SegmentCipher(std::string_view class_key, const ObjectId& object) {
  const std::string label = "rowan object 1 " + FormatObjectName(object);
  ROWAN_CHECK(HMAC(EVP_sha256(), class_key.data(), static_cast<int>(class_key.size()), GetBytes(label.data()),
                   label.size(), key_.data(), nullptr) != nullptr);
}

void SegmentCipher::Encrypt(Runtime& runtime, uint64_t segment_index, const BufferList& plaintext,
                            std::span<char> output) const {
  ROWAN_CHECK(output.size() == plaintext.size() + kSegmentOverheadBytes);
  const std::array<uint64_t, 2> nonce{runtime.GetRandom(), runtime.GetRandom()};
  std::memcpy(output.data(), nonce.data(), kSegmentNonceBytes);
  const CipherContext context = BeginSegment(key_.data(), output.data(), segment_index, /*encrypts=*/true);
  char* const ciphertext = output.data() + kSegmentNonceBytes;
  plaintext.CopyTo({ciphertext, plaintext.size()});
  UpdateCipher(context, {ciphertext, plaintext.size()}, ciphertext);
  ROWAN_CHECK(FinishSegment(context) && EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kSegmentTagBytes,
                                                            ciphertext + plaintext.size()) == 1);
}

Result<Buffer> SegmentCipher::Decrypt(uint64_t segment_index, std::string_view segment) const {
  if (segment.size() > kSegmentOverheadBytes) {
    Buffer plaintext = Buffer::Allocate(segment.size() - kSegmentOverheadBytes);
    const CipherContext context = BeginSegment(key_.data(), segment.data(), segment_index, /*encrypts=*/false);
    UpdateCipher(context, segment.substr(kSegmentNonceBytes, plaintext.size()), plaintext.mutable_span().data());
    std::string tag(segment.substr(segment.size() - kSegmentTagBytes));
    ROWAN_CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, kSegmentTagBytes, tag.data()) == 1);
    if (FinishSegment(context)) return plaintext;
  }
  return MakeError(ErrorCode::kCorrupt, "segment {} fails authentication", segment_index);
}

}  // namespace rowan
