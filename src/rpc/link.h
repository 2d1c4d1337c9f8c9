// The connections between one RpcClient and one server, as either end sees them.
//
// Short frames and all one-way messages use the primary connection, in order. If the client has added bulk connections,
// a large request or response is split over those instead, so that no short frame waits behind it. The failure of any
// connection is the failure of the link.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "rpc/frame_stream.h"

namespace rowan {

enum class Lane : uint8_t { kShort, kBulk };

inline constexpr size_t kMinBulkBytes = 64 * kKiB;

inline Lane SelectLane(size_t byte_count) { return byte_count < kMinBulkBytes ? Lane::kShort : Lane::kBulk; }

class Link {
 public:
  // The link calls these from its own tasks, so they must not destroy it. `stream_index` identifies a connection.
  class Owner {
   public:
    // A connection of `lane` is about to write. Frames that are sent now join that write.
    virtual void PrepareWrite(Link& /*link*/, Lane /*lane*/) {}
    virtual void HandleWriteCompletion() {}
    // Bytes have arrived, and the complete frames among them have been handled.
    virtual void HandleInput(size_t stream_index, bool is_inside_frame) = 0;
    // While CanHandleFrame returns false, the connection is not read until WaitForCapacity has completed.
    virtual bool CanHandleFrame(const FrameHeader& /*header*/) const { return true; }
    virtual Task<> WaitForCapacity(size_t /*stream_index*/) { co_return; }
    // An error fails the link.
    virtual Status HandleFrame(Link& link, size_t stream_index, Frame frame) = 0;

   protected:
    ~Owner() = default;
  };

  static constexpr size_t kPrimaryIndex = 0;
  static constexpr size_t kMaxBulkConnections = 8;

  Link(Runtime& runtime, NegotiatedConnection primary, Owner& owner, BulkPacer& pacer);
  ~Link();

  uint64_t id() const { return id_; }
  uint16_t wire_version() const { return wire_version_; }
  const Connection& primary_connection() const;
  size_t GetBulkConnectionCount() const { return streams_.size() - 1; }
  // Returns false, and closes `bulk`, if the link is full or if its peer has another certificate or wire version.
  bool AddBulkConnection(NegotiatedConnection bulk);

  void Send(FrameHeader header, const BufferList& body = {});
  void SendOn(size_t stream_index, const FrameHeader& header, const BufferList& body = {});
  // Causes a call of Owner::PrepareWrite once a connection of `lane` can write.
  void RequestWrite(Lane lane);

  size_t GetUnsentBytes() const;
  // Bytes that wait for the primary connection's write in progress.
  size_t GetPrimaryBacklog() const;
  bool HasIncompleteFrame() const;
  // Pings each bulk connection, and fails the link if one of them receives nothing within `timeout`.
  void ProbeBulkConnections(Duration timeout);

  // No frame is handled or written afterwards. Only the first error counts.
  void Fail(Status error) { failure_.Set(std::move(error)); }
  bool has_failed() const { return failure_.is_set(); }
  Task<Status> WaitForFailure() const { return failure_.Get(); }

 private:
  struct Stream;

  void AddStream(NegotiatedConnection negotiated);
  Task<> FailOnCompletion(Task<Status> task);
  Task<Status> WriteFrames(size_t stream_index);
  Task<Status> ReadFrames(size_t stream_index);
  // Stores the piece `frame`. If it was the last one missing, makes `frame` the whole frame and returns true.
  Result<bool> AssemblePieces(Frame& frame);
  Task<> RunProbe(Duration timeout);

  Runtime& runtime_;
  Owner& owner_;
  BulkPacer& pacer_;
  const uint64_t id_;
  const uint16_t wire_version_;
  // The primary connection, and then the bulk connections.
  std::vector<std::unique_ptr<Stream>> streams_;
  size_t sent_piece_count_ = 0;
  // By call id and piece index. A missing piece is empty.
  std::map<uint64_t, std::vector<Buffer>> received_pieces_;
  size_t received_piece_bytes_ = 0;
  Future<Status> failure_;
  TaskGroup probe_;
  TaskGroup tasks_;
};

}  // namespace rowan
