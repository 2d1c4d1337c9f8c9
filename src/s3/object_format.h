// The key and the bytes of an object in a bucket (docs/formats.md).
//
// The object is cut into segments, so that a range can be read alone. Each is stored as a random nonce, its AES-256-GCM
// ciphertext and the tag. The cipher's key is derived from the object's id, and the tag also covers the segment's
// index, so bytes from any other object or offset fail authentication (I9).
#pragma once

#include <array>
#include <optional>
#include <string>

#include "rpc/schema/s3.h"
#include "runtime/runtime.h"

namespace rowan {

inline constexpr size_t kEncryptionKeyBytes = 32;
inline constexpr size_t kSegmentBytes = 256 * kKiB;  // Only an object's last segment may be shorter.
inline constexpr size_t kSegmentNonceBytes = 12;
inline constexpr size_t kSegmentTagBytes = 16;
inline constexpr size_t kSegmentOverheadBytes = kSegmentNonceBytes + kSegmentTagBytes;
inline constexpr size_t kEncryptedSegmentBytes = kSegmentBytes + kSegmentOverheadBytes;

constexpr size_t CountSegments(size_t size) { return (size + kSegmentBytes - 1) / kSegmentBytes; }
constexpr size_t GetEncryptedSize(size_t size) { return size + CountSegments(size) * kSegmentOverheadBytes; }
// It is 0 for a size that GetEncryptedSize cannot return.
constexpr size_t GetDecryptedSize(size_t encrypted_size) {
  const size_t overhead =
      (encrypted_size + kEncryptedSegmentBytes - 1) / kEncryptedSegmentBytes * kSegmentOverheadBytes;
  const size_t size = encrypted_size - std::min(overhead, encrypted_size);
  return GetEncryptedSize(size) == encrypted_size ? size : 0;
}

// From the operating system's random source.
std::string CreateEncryptionKey();

// What all keys of the class begin with.
std::string GetS3Directory(const S3Class& storage_class);
std::string FormatS3Key(const S3Class& storage_class, const ObjectId& object);
// Nothing unless FormatS3Key can return `key`.
std::optional<ObjectId> ParseS3Key(const S3Class& storage_class, PlacementGroupId group, const std::string& key);

// The content of the owner marker (store/s3/s3_ownership.h). Its checksum tells damage from another cluster's token.
std::string FormatOwnerMarker(uint64_t token);
// kCorrupt unless FormatOwnerMarker can return `marker`.
Result<uint64_t> ParseOwnerMarker(std::string_view marker);

// The XOR of the checksums of the tags of consecutive `segments`. Nonces are random, so it differs between two puts.
uint64_t ComputeTagDigest(std::string_view segments);

class SegmentCipher {
 public:
  SegmentCipher(std::string_view class_key, const ObjectId& object);

  // `output` has kSegmentOverheadBytes more than `plaintext`. The nonce is random, because a cluster that is restored
  // from a backup uses ids again for other bytes.
  void Encrypt(Runtime& runtime, uint64_t segment_index, const BufferList& plaintext, std::span<char> output) const;
  // kCorrupt unless `segment` is authentic.
  Result<Buffer> Decrypt(uint64_t segment_index, std::string_view segment) const;

 private:
  std::array<unsigned char, kEncryptionKeyBytes> key_{};
};

}  // namespace rowan
