// The wire format, without I/O. Each side sends a Preamble, the client first, and then any number of frames: a
// FrameHeader followed by its body. Integers are little-endian.
#pragma once

#include <array>
#include <bit>
#include <optional>
#include <span>

#include "rpc/method.h"

namespace rowan {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint16_t kWireVersion = 1;

// Its layout is the same in every wire version.
struct Preamble {
  std::array<char, 5> magic = {'R', 'O', 'W', 'A', 'N'};
  // Nonzero if the server refuses the client's certificate.
  uint8_t is_rejected = 0;
  uint16_t wire_version = kWireVersion;
};
static_assert(sizeof(Preamble) == 8);

Status ValidatePreamble(const Preamble& preamble);

// A server sends kResponse and kPong, and a client the others. kPong may also be unsolicited.
enum class FrameType : uint8_t { kRequest = 1, kMessage, kResponse, kPing, kPong };

struct FrameHeader {
  uint32_t body_size = 0;
  FrameType type = FrameType::kRequest;
  // Unless it is kOk, the body of a response is the error message.
  ErrorCode error = ErrorCode::kOk;
  uint16_t method_id = 0;
  uint64_t call_id = 0;
};
static_assert(sizeof(FrameHeader) == 16);

struct Frame {
  FrameHeader header;
  Buffer body;
};

// Returns kTooLarge above kMaxMessageBytes.
Status CheckMessageSize(size_t size);
// Sets header.body_size.
void EncodeFrame(Encoder& encoder, FrameHeader header, const BufferList& body);

// Splits a byte stream into frames whose bodies are slices of its receive chunks. Its memory follows the bytes that
// have arrived, not the sizes that headers announce.
class FrameParser {
 public:
  // Where the next bytes go; never empty. Requires that ParseFrame has returned all complete frames.
  std::span<char> PrepareRead();
  void CommitRead(size_t size);

  // Returns nullopt if more bytes are needed, or if status() is an error, which is final.
  std::optional<Frame> ParseFrame();
  const Status& status() const { return status_; }
  bool has_unparsed_bytes() const { return begin_ < end_; }

 private:
  Buffer chunk_;
  // The unparsed bytes of `chunk_`.
  size_t begin_ = 0;
  size_t end_ = 0;
  // Of the incomplete frame at `begin_`, with its header; zero if the header is incomplete too.
  size_t frame_size_ = 0;
  // A moving average, which sizes the chunks.
  size_t typical_read_size_ = 0;
  Status status_;
};

}  // namespace rowan
