// The record layer of an established TLS 1.3 connection with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 4.6.3, 5 and
// 7), without I/O. As with kernel TLS, OpenSSL does the handshake and supplies the traffic secrets, and also the
// cipher. Its own record layer copies each byte twice in each direction, and allocates for each call
// (journal/tls-cipher.md).
//
// No plaintext is reported before its record has been authenticated. After an error the object must not be used.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/buffer.h"
#include "base/status.h"

namespace rowan {

using TrafficSecret = std::array<uint8_t, 32>;

inline constexpr size_t kMaxRecordPlaintextBytes = 16 * 1024;
// With its header.
inline constexpr size_t kMaxRecordBytes = 5 + kMaxRecordPlaintextBytes + 256;

// The bytes of a BufferList that have not been taken yet.
class BufferCursor {
 public:
  explicit BufferCursor(const BufferList& data) : buffers_(data.buffers()), remaining_size_(data.size()) {}

  size_t remaining_size() const { return remaining_size_; }
  // At least one byte, from one Buffer. Requires that bytes remain.
  std::string_view TakeBytes(size_t max_size);

 private:
  std::span<const Buffer> buffers_;
  size_t offset_ = 0;
  size_t remaining_size_;
};

class TlsRecords {
 public:
  // The sending key changes after `max_bytes_per_key`.
  TlsRecords(const TrafficSecret& sending_secret, const TrafficSecret& receiving_secret, uint64_t max_bytes_per_key);
  ~TlsRecords();

  // Writes records while `output` has space for two of the largest, and returns their size.
  size_t Encrypt(BufferCursor& plaintext, std::span<char> output);
  // Consumes the complete records at the start of `input` until `destination` is full, and returns the plaintext's
  // size. It may overwrite all of `destination`. An error is returned once the plaintext before it has been.
  Result<size_t> Decrypt(std::string_view& input, std::span<char> destination);
  // False if Decrypt would do nothing.
  bool CanDecrypt(std::string_view input) const;

 private:
  class Cipher;

  // Returns the size of the application data, which may be zero.
  Result<size_t> OpenRecord(std::string_view record, char* destination);

  const std::unique_ptr<Cipher> sender_;
  const std::unique_ptr<Cipher> receiver_;
  const uint64_t max_bytes_per_key_;
  uint64_t bytes_under_key_ = 0;
  bool is_key_update_requested_ = false;
  // Authenticated plaintext for which the last destination was too small.
  Buffer unread_plaintext_;
  Status status_;
};

}  // namespace rowan
