#include "runtime/posix/tls_records.h"

#include <absl/strings/ascii.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "runtime/posix/aes_gcm_provider.h"
#include "runtime/posix/openssl_support.h"

namespace rowan {
namespace {

constexpr size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
constexpr size_t kTagBytes = EVP_GCM_TLS_TAG_LEN;
constexpr size_t kNonceBytes = 12;
// The start of every header: application data, version 3.3. The length follows.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
// A KeyUpdate message, without the byte that says whether the peer must update its key too.
constexpr std::string_view kKeyUpdatePrefix("\x18\x00\x00\x01", 4);

const uint8_t* AsBytes(const char* data) { return reinterpret_cast<const uint8_t*>(data); }
uint8_t* AsBytes(char* data) { return reinterpret_cast<uint8_t*>(data); }

// HKDF-Expand-Label with an empty context. Up to 32 bytes, it is the first `size` bytes of a single HMAC block.
TrafficSecret ExpandLabel(const TrafficSecret& secret, std::string_view label, char size) {
  const std::string full_label = "tls13 " + std::string(label);
  const std::string message =
      std::string{0, size, static_cast<char>(full_label.size())} + full_label + std::string{0, 1};
  TrafficSecret block{};
  ROWAN_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(), AsBytes(message.data()), message.size(), block.data(),
                   nullptr) != nullptr);
  return block;
}

// Of the record that starts `input`, with its header. Only the header's if that is incomplete or invalid.
size_t GetRecordSize(std::string_view input) {
  if (input.size() < kHeaderBytes || !input.starts_with(kHeaderPrefix)) return kHeaderBytes;
  const size_t size = kHeaderBytes + boost::endian::load_big_u16(AsBytes(input.data()) + kHeaderPrefix.size());
  return size <= kMaxRecordBytes ? size : kHeaderBytes;
}

Status MakeTlsError(std::string_view reason) { return MakeError(ErrorCode::kUnavailable, "TLS error: {}", reason); }

}  // namespace

std::string_view BufferCursor::TakeBytes(size_t max_size) {
  const std::string_view bytes = buffers_.front().view().substr(offset_, max_size);
  offset_ += bytes.size();
  remaining_size_ -= bytes.size();
  if (offset_ == buffers_.front().size()) {
    buffers_ = buffers_.subspan(1);
    offset_ = 0;
  }
  return bytes;
}

// One direction. Each record takes the next sequence number, so no nonce is used twice with one key.
class TlsRecords::Cipher {
 public:
  Cipher(const TrafficSecret& secret, bool is_sender) : secret_(secret), is_sender_(is_sender) { DeriveKey(); }
  ~Cipher() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

  void UpdateKey() {
    secret_ = ExpandLabel(secret_, "traffic upd", sizeof(TrafficSecret));
    DeriveKey();
  }

  // Returns the record's size. `content` may already be in its final position, after the header.
  size_t Seal(char content_type, std::string_view content, char* record) {
    char* const body = record + kHeaderBytes;
    const size_t inner_size = content.size() + 1;
    kHeaderPrefix.copy(record, kHeaderPrefix.size());
    boost::endian::store_big_u16(AsBytes(record) + kHeaderPrefix.size(), inner_size + kTagBytes);
    body[content.size()] = content_type;
    const bool is_in_place = content.data() == body;
    ROWAN_CHECK(BeginRecord(record) && (is_in_place || Transform(content, body)));
    char* const rest = is_in_place ? body : body + content.size();
    ROWAN_CHECK(Transform({rest, body + inner_size}, rest) && FinishRecord() &&
                EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, body + inner_size) == 1);
    return kHeaderBytes + inner_size + kTagBytes;
  }

  // Returns false unless `record` is authentic.
  bool Open(std::string_view record, char* destination) {
    char* const tag = const_cast<char*>(record.data() + record.size() - kTagBytes);
    return BeginRecord(record.data()) && Transform({record.data() + kHeaderBytes, tag}, destination) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 && FinishRecord();
  }

 private:
  void DeriveKey() {
    static const EVP_CIPHER* const algorithm = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", LoadAesGcmProvider());
    TrafficSecret key = ExpandLabel(secret_, "key", 16);
    ROWAN_CHECK(EVP_CipherInit_ex2(context_.get(), algorithm, key.data(), nullptr, is_sender_, nullptr) == 1);
    OPENSSL_cleanse(key.data(), key.size());
    std::copy_n(ExpandLabel(secret_, "iv", kNonceBytes).begin(), kNonceBytes, base_nonce_.begin());
    sequence_ = 0;
  }

  bool BeginRecord(const char* header) {
    std::array<uint8_t, kNonceBytes> nonce = base_nonce_;
    uint8_t* const counter = nonce.data() + kNonceBytes - sizeof(sequence_);
    boost::endian::store_big_u64(counter, boost::endian::load_big_u64(counter) ^ sequence_++);
    return EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), is_sender_, nullptr) == 1 &&
           Transform({header, kHeaderBytes}, nullptr);
  }

  // Without `output`, `input` is the additional data.
  bool Transform(std::string_view input, char* output) {
    int size = 0;
    return EVP_CipherUpdate(context_.get(), AsBytes(output), &size, AsBytes(input.data()),
                            static_cast<int>(input.size())) == 1;
  }

  bool FinishRecord() {
    uint8_t unused_output = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), &unused_output, &size) == 1;
  }

  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
  std::array<uint8_t, kNonceBytes> base_nonce_{};
  uint64_t sequence_ = 0;
  TrafficSecret secret_;
  const int is_sender_;
};

TlsRecords::TlsRecords(const TrafficSecret& sending_secret, const TrafficSecret& receiving_secret,
                       uint64_t max_bytes_per_key)
    : sender_(std::make_unique<Cipher>(sending_secret, /*is_sender=*/true)),
      receiver_(std::make_unique<Cipher>(receiving_secret, /*is_sender=*/false)),
      max_bytes_per_key_(max_bytes_per_key) {}

TlsRecords::~TlsRecords() = default;

size_t TlsRecords::Encrypt(BufferCursor& plaintext, std::span<char> output) {
  size_t size = 0;
  while (plaintext.remaining_size() > 0 && output.size() - size >= 2 * kMaxRecordBytes) {
    if (std::exchange(is_key_update_requested_, false) || bytes_under_key_ >= max_bytes_per_key_) {
      size += sender_->Seal(SSL3_RT_HANDSHAKE, std::string(kKeyUpdatePrefix) + '\0', &output[size]);
      sender_->UpdateKey();
      bytes_under_key_ = 0;
    }
    const size_t content_size = std::min(plaintext.remaining_size(), kMaxRecordPlaintextBytes);
    std::string_view content = plaintext.TakeBytes(content_size);
    if (content.size() < content_size) {
      // One pass of the cipher over gathered bytes is cheaper than a call for each part.
      char* const body = &output[size + kHeaderBytes];
      size_t gathered_size = content.copy(body, content_size);
      while (gathered_size < content_size) {
        gathered_size += plaintext.TakeBytes(content_size - gathered_size).copy(body + gathered_size, content_size);
      }
      content = {body, content_size};
    }
    const size_t record_size = sender_->Seal(SSL3_RT_APPLICATION_DATA, content, &output[size]);
    size += record_size;
    bytes_under_key_ += record_size;
  }
  return size;
}

bool TlsRecords::CanDecrypt(std::string_view input) const {
  return !status_.ok() || !unread_plaintext_.empty() || GetRecordSize(input) <= input.size();
}

Result<size_t> TlsRecords::Decrypt(std::string_view& input, std::span<char> destination) {
  size_t size = 0;
  while (status_.ok() && size < destination.size() && CanDecrypt(input)) {
    const std::span<char> free_space = destination.subspan(size);
    if (const size_t unread_size = unread_plaintext_.size(); unread_size > 0) {
      const size_t count = unread_plaintext_.view().copy(free_space.data(), free_space.size());
      unread_plaintext_ = count < unread_size ? unread_plaintext_.Slice(count, unread_size - count) : Buffer();
      size += count;
      continue;
    }
    const std::string_view record = input.substr(0, GetRecordSize(input));
    input.remove_prefix(record.size());
    Buffer overflow = record.size() > free_space.size() ? Buffer::Allocate(record.size()) : Buffer();
    const Result<size_t> count = OpenRecord(record, (overflow.empty() ? free_space : overflow.mutable_span()).data());
    if (!count.ok()) {
      status_ = count.status();
    } else if (overflow.empty()) {
      size += *count;
    } else {
      unread_plaintext_ = overflow.Slice(0, *count);
    }
  }
  if (size == 0 && !status_.ok()) return status_;
  return size;
}

Result<size_t> TlsRecords::OpenRecord(std::string_view record, char* destination) {
  if (record.size() <= kHeaderBytes + kTagBytes) return MakeTlsError("invalid record header");
  if (!receiver_->Open(record, destination)) return MakeTlsError("bad record mac");
  // The content, its type, and any number of zeros.
  const std::string_view inner(destination, record.size() - kHeaderBytes - kTagBytes);
  const size_t content_size = inner.find_last_not_of('\0');
  if (content_size > kMaxRecordPlaintextBytes) return MakeTlsError("a record is too long or has no content type");
  const std::string_view content = inner.substr(0, content_size);
  const char content_type = inner[content_size];
  if (content_type == SSL3_RT_APPLICATION_DATA) return content_size;
  if (content_type == SSL3_RT_ALERT && content_size == 2) {
    if (content[1] == SSL_AD_CLOSE_NOTIFY) return MakeError(ErrorCode::kUnavailable, "closed by the peer");
    return MakeTlsError("alert " + absl::AsciiStrToLower(SSL_alert_desc_string_long(static_cast<uint8_t>(content[1]))));
  }
  if (content_type == SSL3_RT_HANDSHAKE && content_size == kKeyUpdatePrefix.size() + 1 &&
      content.starts_with(kKeyUpdatePrefix) && static_cast<uint8_t>(content.back()) <= 1) {
    receiver_->UpdateKey();
    is_key_update_requested_ |= content.back() == 1;
    return size_t{0};
  }
  return MakeTlsError(fmt::format("unexpected record of type {} and {} bytes", int{content_type}, content_size));
}

}  // namespace rowan
