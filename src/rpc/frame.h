// The wire format after the handshake, without I/O. Each side sends any number of frames: a FrameHeader followed by its
// body. Integers are little-endian.
#pragma once

#include <optional>
#include <span>

#include "rpc/handshake.h"
#include "rpc/method.h"

namespace rowan {

enum class FrameType : uint8_t {
  kRequest = 1,
  kMessage,  // A request that gets no response.
  kResponse,
  kPing,       // From the client.
  kPong,       // It may also be unsolicited. Its call id, unless 0, is that of a request that has partly arrived.
  kReconnect,  // Asks the client to send further requests over a new link.
  kCancel,     // Withdraws a request, unless the server has started it.
};

struct ServerLoad {
  // How long requests currently wait. A server is told the wait for the sender's own resources (rpc/queue_meter.h), and
  // a host the wait for admission.
  uint16_t queueing_delay_ms;
  // QueueMeter::GetUtilization. It is 0 for hosts.
  uint8_t utilization_percent;
  // The least time that a host should leave between two writes (rpc/write_pacer.h). It is 0 for servers, because those
  // of wire version 4 read it as a part of the utilization.
  uint8_t write_interval_ms;
};

struct FrameHeader {
  uint32_t body_size = 0;
  FrameType type = FrameType::kRequest;
  union {
    // Unless it is kOk, the body of a response is the ErrorCause (from wire version 5 on) and the message, or with
    // kNotLeader the leader's address.
    ErrorCode error = ErrorCode::kOk;
    // From the client: its Runtime::GetLoadLevel.
    uint8_t load_level;
  };
  uint16_t method_id = 0;
  uint64_t call_id = 0;
  // A reading of the server's clock (rpc/server_clock.h): the deadline of a request, or when the server sent the frame.
  uint32_t time = 0;
  union {
    // From the server.
    ServerLoad server_load{};
    // From the client: the caller's `current_task_user_id`.
    uint32_t user_id;
  };
};
static_assert(sizeof(FrameHeader) == 24);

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
  // Of the frame whose body ParseFrame has found incomplete; 0 if there is none.
  uint64_t GetIncompleteCallId() const;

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
