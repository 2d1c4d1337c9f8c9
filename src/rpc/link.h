// The connections between one RpcClient and one server, as either end sees them.
//
// Short frames and all one-way messages use the primary connection, in order. Once the client has added a bulk
// connection, large requests and responses use that, so that no short frame waits behind them. The failure of either
// connection is the failure of the link.
#pragma once

#include <memory>

#include "rpc/frame_stream.h"

namespace rowan {

enum class Lane : uint8_t { kShort, kBulk };

inline constexpr size_t kLaneCount = 2;
inline constexpr size_t kMinBulkBytes = 64 * kKiB;

inline Lane SelectLane(size_t byte_count) { return byte_count < kMinBulkBytes ? Lane::kShort : Lane::kBulk; }

class Link {
 public:
  // The link calls these from its own tasks, so they must not destroy it. `lane` identifies a connection.
  class Owner {
   public:
    // The connection that carries `lane` is about to write. Frames that are sent now join that write.
    virtual void PrepareWrite(Link& /*link*/, Lane /*lane*/) {}
    // The least time between the starts of two writes of the primary connection.
    virtual Duration GetWriteInterval(TimePoint /*now*/) const { return {}; }
    virtual void HandleWriteCompletion() {}
    // Bytes have arrived, and the complete frames among them have been handled.
    virtual void HandleInput(Link& link, Lane lane, bool is_inside_frame) = 0;
    // While CanHandleFrame returns false, the connection is not read until WaitForCapacity has completed.
    virtual bool CanHandleFrame(const FrameHeader& /*header*/) const { return true; }
    virtual Task<> WaitForCapacity(Lane /*lane*/) { co_return; }
    // An error fails the link.
    virtual Status HandleFrame(Link& link, Lane lane, Frame frame) = 0;

   protected:
    ~Owner() = default;
  };

  Link(Runtime& runtime, NegotiatedConnection primary, Owner& owner, BulkPacer& pacer);
  ~Link();

  uint64_t id() const { return id_; }
  uint16_t wire_version() const { return wire_version_; }
  const Connection& primary_connection() const;
  // Returns false, and closes `bulk`, if the link has one or if its peer has another certificate or wire version.
  bool AddBulkConnection(NegotiatedConnection bulk);

  void Send(const FrameHeader& header, const BufferList& body = {});
  void SendOn(Lane lane, const FrameHeader& header, const BufferList& body = {});
  // Causes a call of Owner::PrepareWrite once the connection that carries `lane` can write.
  void RequestWrite(Lane lane);

  size_t GetUnsentBytes() const;
  // Bytes that wait for the primary connection's write in progress.
  size_t GetPrimaryBacklog() const;
  // Of the connection `lane`; nullopt if there is none.
  std::optional<SendProgress> GetSendProgress(Lane lane) const;
  // How long a full socket has delayed the write in progress, on the slower connection.
  Duration GetSendDelay(TimePoint now) const;
  bool HasIncompleteFrame() const;
  // Of the frame that is arriving on the connection `lane`; 0 if there is none.
  uint64_t GetIncompleteCallId(Lane lane) const;
  // Pings the bulk connection, and fails the link if that is neither answered nor acknowledged within `timeout`.
  void ProbeBulkConnection(Duration timeout);

  // No frame is handled or written afterwards. Only the first error counts.
  void Fail(Status error) { failure_.Set(std::move(error)); }
  bool has_failed() const { return failure_.is_set(); }
  Task<Status> WaitForFailure() const { return failure_.Get(); }

 private:
  struct Stream;

  // The primary connection carries both lanes until there is a bulk connection.
  Stream& GetStream(Lane lane) const { return lane == Lane::kBulk && bulk_ ? *bulk_ : *primary_; }
  void StartStream(Lane lane);
  Task<> FailOnCompletion(Task<Status> task);
  Task<Status> WriteFrames(Lane lane);
  Task<Status> ReadFrames(Lane lane);
  Task<> RunProbe(Duration timeout);

  Runtime& runtime_;
  Owner& owner_;
  BulkPacer& pacer_;
  const uint64_t id_;
  const uint16_t wire_version_;
  const std::unique_ptr<Stream> primary_;
  std::unique_ptr<Stream> bulk_;
  Future<Status> failure_;
  TaskGroup probe_;
  TaskGroup tasks_;
};

}  // namespace rowan
