#include "rpc/link.h"

namespace rowan {

struct Link::Stream {
  void RequestWrite() {
    is_write_requested = true;
    write_requested.NotifyAll();
  }

  FrameStream frames;
  bool is_write_requested = false;
  WaitQueue write_requested;
  bool has_unanswered_probe = false;
};

Link::Link(Runtime& runtime, NegotiatedConnection primary, Owner& owner, BulkPacer& pacer)
    : runtime_(runtime),
      owner_(owner),
      pacer_(pacer),
      id_(primary.hello.link_id),
      wire_version_(primary.wire_version),
      primary_(new Stream{{runtime, std::move(primary)}}) {
  StartStream(Lane::kShort);
}

Link::~Link() = default;

const Connection& Link::primary_connection() const { return primary_->frames.connection(); }

bool Link::AddBulkConnection(NegotiatedConnection bulk) {
  if (bulk_ || bulk.wire_version != wire_version_ ||
      bulk.connection->peer().certificate_serial != primary_connection().peer().certificate_serial) {
    return false;
  }
  bulk_.reset(new Stream{{runtime_, std::move(bulk), &pacer_}});
  StartStream(Lane::kBulk);
  bulk_->RequestWrite();
  return true;
}

void Link::StartStream(Lane lane) {
  tasks_.Spawn(FailOnCompletion(WriteFrames(lane)));
  tasks_.Spawn(FailOnCompletion(ReadFrames(lane)));
}

Task<> Link::FailOnCompletion(Task<Status> task) { Fail(co_await task); }

void Link::Send(const FrameHeader& header, const BufferList& body) {
  SendOn(header.type == FrameType::kMessage ? Lane::kShort : SelectLane(body.size()), header, body);
}

void Link::SendOn(Lane lane, const FrameHeader& header, const BufferList& body) {
  GetStream(lane).frames.QueueFrame(header, body);
  RequestWrite(lane);
}

void Link::RequestWrite(Lane lane) { GetStream(lane).RequestWrite(); }

size_t Link::GetUnsentBytes() const {
  return primary_->frames.GetUnsentBytes() + (bulk_ ? bulk_->frames.GetUnsentBytes() : 0);
}

size_t Link::GetPrimaryBacklog() const { return primary_->frames.GetQueuedBytes(); }

std::optional<SendProgress> Link::GetSendProgress(Lane lane) const {
  if (lane == Lane::kBulk && !bulk_) return std::nullopt;
  return GetStream(lane).frames.connection().GetSendProgress();
}

Duration Link::GetSendDelay(TimePoint now) const {
  return std::max(primary_->frames.GetFlushDuration(now), GetStream(Lane::kBulk).frames.GetFlushDuration(now));
}

bool Link::HasIncompleteFrame() const {
  return primary_->frames.has_unparsed_bytes() || (bulk_ && bulk_->frames.has_unparsed_bytes());
}

uint64_t Link::GetIncompleteCallId(Lane lane) const { return GetStream(lane).frames.GetIncompleteCallId(); }

Task<Status> Link::WriteFrames(Lane lane) {
  Stream& stream = GetStream(lane);
  while (true) {
    while (!stream.is_write_requested) co_await stream.write_requested.Wait();
    // The last write's time stands in for the present, which saves a reading of the clock.
    const TimePoint last_write_time = stream.frames.flush_start_time();
    if (const Duration interval = lane == Lane::kShort ? owner_.GetWriteInterval(last_write_time) : Duration();
        interval > Duration::zero()) {
      // The links of one millisecond share a wake-up.
      const TimePoint write_time = std::chrono::round<std::chrono::milliseconds>(last_write_time + interval);
      if (const TimePoint now = runtime_.Now(); now < write_time) {
        ++runtime_.metrics().GetValue("rpc_paced_writes_total");
        co_await runtime_.Sleep(write_time - now);
      }
    }
    co_await runtime_.WaitForEndOfTurn();
    if (has_failed()) co_return {};
    owner_.PrepareWrite(*this, lane);
    if (!bulk_) owner_.PrepareWrite(*this, Lane::kBulk);
    stream.is_write_requested = false;
    if (stream.frames.GetQueuedBytes() == 0) continue;
    ROWAN_CO_RETURN_IF_ERROR(co_await stream.frames.Flush());
    owner_.HandleWriteCompletion();
  }
}

Task<Status> Link::ReadFrames(Lane lane) {
  Stream& stream = GetStream(lane);
  while (true) {
    ROWAN_CO_RETURN_IF_ERROR(co_await stream.frames.Receive());
    stream.has_unanswered_probe = false;
    while (std::optional<Frame> frame = stream.frames.ParseFrame()) {
      if (!owner_.CanHandleFrame(frame->header)) co_await owner_.WaitForCapacity(lane);
      if (has_failed()) co_return {};
      ROWAN_CO_RETURN_IF_ERROR(owner_.HandleFrame(*this, lane, *std::move(frame)));
    }
    owner_.HandleInput(*this, lane, stream.frames.has_unparsed_bytes());
  }
}

void Link::ProbeBulkConnection(Duration timeout) {
  if (bulk_ && probe_.size() == 0) probe_.Spawn(RunProbe(timeout));
}

Task<> Link::RunProbe(Duration timeout) {
  bulk_->has_unanswered_probe = true;
  SendOn(Lane::kBulk, {.type = FrameType::kPing});
  // Two steps, so that one pause of this process is not taken for the peer's silence.
  co_await runtime_.Sleep(timeout / 2);
  co_await runtime_.Sleep(timeout / 2);
  if (!bulk_->has_unanswered_probe || !bulk_->frames.connection().HasUnacknowledgedData()) co_return;
  Fail(MakeError(ErrorCode::kUnavailable, "no answer on the bulk connection for {:g} s", ConvertToSeconds(timeout)));
}

}  // namespace rowan
