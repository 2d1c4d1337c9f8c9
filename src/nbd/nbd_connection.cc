#include "nbd/nbd_connection.h"

#include <poll.h>

#include <algorithm>
#include <array>

#include "base/log.h"

namespace rowan::nbd {
namespace {

constexpr size_t kMaxConnectionBytes = 2 * kMaxPayloadBytes;
// Bounds the number of requests in flight, and covers a reply without data.
constexpr size_t kMinRequestCostBytes = 64 * kKiB;
// A shard reclaims a smaller range within the commit of its trim.
constexpr uint64_t kMaxConcurrentTrimBytes = 8 * kMiB;
constexpr Duration kNegotiationTimeout = 60s;

// A request above kMaxIoBytes becomes several, each of which is atomic.
std::vector<ByteRange> SplitRange(ByteRange range) {
  std::vector<ByteRange> parts;
  for (uint64_t part_offset = 0; part_offset < range.length; part_offset += kMaxIoBytes) {
    parts.push_back({range.offset + part_offset, std::min<uint64_t>(range.length - part_offset, kMaxIoBytes)});
  }
  return parts;
}

}  // namespace

NbdConnection::NbdConnection(PosixRuntime& runtime, VolumeClient& client, FileDescriptor socket,
                             ServerActivity& activity)
    : runtime_(runtime),
      client_(client),
      activity_(activity),
      stream_(runtime, std::move(socket)),
      memory_(kMaxConnectionBytes) {}

NbdConnection::~NbdConnection() {
  tasks_.Cancel();
  std::erase(activity_.connections, this);
  if (std::erase(activity_.closed_connections, this) > 0) activity_.connection_ended.NotifyAll();
}

Task<Status> NbdConnection::Serve(Export served) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes file, co_await client_.reader().RunQuery(GetAttributesQuery{kRootInode}));
  served.size = file.size;
  Negotiation negotiation(std::move(served));
  ROWAN_CO_RETURN_IF_ERROR(co_await RunWithTimeout(runtime_, kNegotiationTimeout, Negotiate(negotiation)));
  if (negotiation.state() == Negotiation::State::kAborted) co_return Status{};
  settings_ = negotiation.settings();
  activity_.connections.push_back(this);
  ROWAN_CO_RETURN_IF_ERROR(co_await ReceiveRequests());
  co_await tasks_.Join();
  co_return Status{};
}

Task<Status> NbdConnection::Negotiate(Negotiation& negotiation) {
  ROWAN_CO_RETURN_IF_ERROR(co_await stream_.Write(Buffer::Copy(Negotiation::EncodeGreeting())));
  ROWAN_CO_ASSIGN_OR_RETURN(const Buffer flags, co_await stream_.ReadBuffer(sizeof(uint32_t)));
  ROWAN_CO_RETURN_IF_ERROR(negotiation.AcceptClientFlags(Unpacker(flags.view()).Read<uint32_t>()));
  while (negotiation.state() == Negotiation::State::kNegotiating) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Buffer header_bytes, co_await stream_.ReadBuffer(kOptionHeaderBytes));
    ROWAN_CO_ASSIGN_OR_RETURN(const OptionHeader header, ParseOptionHeader(header_bytes.view()));
    ROWAN_CO_ASSIGN_OR_RETURN(const Buffer payload, co_await stream_.ReadBuffer(header.length));
    ROWAN_CO_ASSIGN_OR_RETURN(const std::string reply, negotiation.HandleOption(header.option, payload.view()));
    ROWAN_CO_RETURN_IF_ERROR(co_await stream_.Write(Buffer::Copy(reply)));
  }
  co_return Status{};
}

// Returns success when the client sends NBD_CMD_DISC.
Task<Status> NbdConnection::ReceiveRequests() {
  for (std::array<char, kRequestHeaderBytes> header{};;) {
    ROWAN_CO_RETURN_IF_ERROR(co_await stream_.Read(header));
    ROWAN_CO_ASSIGN_OR_RETURN(const Request request, ParseRequest({header.data(), header.size()}));
    if (request.command == Command::kDisconnect) co_return Status{};
    const size_t payload_size = request.command == Command::kWrite ? request.length : 0;
    const Status status = activity_.is_stopping ? MakeError(ErrorCode::kInterrupted, "the server is shutting down")
                                                : ValidateRequest(request, settings_);
    if (!status.ok()) {
      ROWAN_CO_RETURN_IF_ERROR(co_await stream_.Skip(payload_size));
      QueueReply(EncodeFailure(request, settings_, status), {co_await memory_.Acquire(kMinRequestCostBytes)});
      continue;
    }
    const bool needs_data_buffer = request.command == Command::kRead || (request.flags & kCommandNoHole) != 0;
    const size_t data_size = needs_data_buffer ? std::min(request.length, kMaxPayloadBytes) : payload_size;
    RequestResources resources{.token = activity_.request_token};
    resources.memory = co_await memory_.Acquire(std::max(data_size, kMinRequestCostBytes));
    ROWAN_CO_ASSIGN_OR_RETURN(Buffer payload, co_await stream_.ReadBuffer(payload_size));
    // A request that was already buffered at the previous check was sent before any later hangup.
    if (stream_.TakeReceiveFlag()) FindClosedConnections();
    if (is_closed_ && (request.command == Command::kRead || request.command == Command::kBlockStatus)) continue;
    while (!activity_.closed_connections.empty() && activity_.closed_connections.front() != this) {
      co_await activity_.connection_ended.Wait();
    }
    tasks_.Spawn(HandleRequest(request, std::move(payload), std::move(resources)));
  }
}

void NbdConnection::FindClosedConnections() {
  const std::vector<NbdConnection*>& connections = activity_.connections;
  if (connections.size() < 2) return;
  std::vector<pollfd> sockets;
  sockets.reserve(connections.size());
  for (const NbdConnection* connection : connections) sockets.push_back({.fd = connection->stream_.descriptor()});
  while (poll(sockets.data(), sockets.size(), 0) < 0 && errno == EINTR) {
  }
  for (size_t index = 0; index < connections.size(); ++index) {
    if ((sockets[index].revents & POLLHUP) != 0 && !std::exchange(connections[index]->is_closed_, true)) {
      activity_.closed_connections.push_back(connections[index]);
    }
  }
}

Task<> NbdConnection::HandleRequest(Request request, Buffer payload, RequestResources resources) {
  const Result<BufferList> reply = co_await ExecuteRequest(request, std::move(payload));
  if (!reply.ok()) {
    LogWarning("NBD command {} of {} bytes at offset {} failed: {}", static_cast<uint16_t>(request.command),
               request.length, request.offset, reply.status());
  }
  QueueReply(reply.ok() ? *reply : EncodeFailure(request, settings_, reply.status()), std::move(resources));
}

Task<Result<BufferList>> NbdConnection::ExecuteRequest(const Request& request, Buffer payload) {
  const ByteRange range{request.offset, request.length};
  // Every write that has been answered is durable, so a flush has nothing to wait for.
  if (request.command == Command::kFlush || range.length == 0) co_return EncodeSuccess(request, settings_);
  if (request.command == Command::kRead) {
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await Read(range));
    co_return EncodeSuccess(request, settings_, data);
  }
  if (request.command == Command::kBlockStatus) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DataRanges data,
                              co_await client_.reader().RunQuery(FindDataQuery{kRootInode, range}));
    co_return EncodeBlockStatus(request, data);
  }
  if (request.command == Command::kWrite) {
    ROWAN_CO_RETURN_IF_ERROR(co_await Write(range.offset, std::move(payload)));
  } else if ((request.flags & kCommandNoHole) != 0) {
    ROWAN_CO_RETURN_IF_ERROR(co_await WriteZeros(range));
  } else {
    ROWAN_CO_RETURN_IF_ERROR(co_await PunchHole(range));
  }
  co_return EncodeSuccess(request, settings_);
}

Task<Result<BufferList>> NbdConnection::Read(ByteRange range) {
  BufferList data;
  if (range.length <= kMaxIoBytes) {
    ROWAN_CO_ASSIGN_OR_RETURN(data, co_await client_.reader().Read(kRootInode, range));
  } else {
    std::vector<Task<Result<BufferList>>> reads;
    for (const ByteRange part : SplitRange(range)) reads.push_back(client_.reader().Read(kRootInode, part));
    for (const Result<BufferList>& part : co_await RunAll(std::move(reads))) {
      ROWAN_CO_RETURN_IF_ERROR(part);
      data.Append(*part);
    }
  }
  if (data.size() != range.length) co_return MakeError(ErrorCode::kIoError, "the volume has become smaller");
  co_return data;
}

Task<Status> NbdConnection::Write(uint64_t offset, Buffer payload) {
  if (payload.size() <= kMaxIoBytes) {
    co_return (co_await client_.Write({kRootInode, offset}, std::move(payload))).status();
  }
  std::vector<Task<Result<MutationResult>>> writes;
  for (const ByteRange part : SplitRange({offset, payload.size()})) {
    writes.push_back(client_.Write({kRootInode, part.offset}, payload.Slice(part.offset - offset, part.length)));
  }
  for (const auto& result : co_await RunAll(std::move(writes))) ROWAN_CO_RETURN_IF_ERROR(result);
  co_return Status{};
}

// For NBD_CMD_FLAG_NO_HOLE. Written zeros count towards the quota, so a later write to `range` cannot exceed it.
Task<Status> NbdConnection::WriteZeros(ByteRange range) {
  Buffer zeros = Buffer::Allocate(std::min<uint64_t>(range.length, kMaxPayloadBytes));
  std::ranges::fill(zeros.mutable_span(), '\0');
  for (uint64_t part_offset = 0; part_offset < range.length; part_offset += zeros.size()) {
    ROWAN_CO_RETURN_IF_ERROR(
        co_await Write(range.offset + part_offset, zeros.Slice(0, std::min(zeros.size(), range.length - part_offset))));
  }
  co_return Status{};
}

Task<Status> NbdConnection::PunchHole(ByteRange range) {
  Semaphore::Permit permit;
  if (range.length > kMaxConcurrentTrimBytes) {
    const uint64_t failed_trim_count = activity_.failed_trim_count;
    permit = co_await activity_.large_trim_mutex.Acquire();
    // In an outage, the timeouts of the queued trims must not add up.
    if (activity_.failed_trim_count != failed_trim_count) permit = {};
  }
  const auto result = co_await client_.Mutate(AllocateRange{kRootInode, range, /*punches_hole=*/true});
  if (!result.ok()) ++activity_.failed_trim_count;
  co_return result.status();
}

void NbdConnection::QueueReply(const BufferList& reply, RequestResources resources) {
  if (is_closed_) return;
  replies_.Append(reply);
  reply_resources_.push_back(std::move(resources));
  if (!std::exchange(is_sending_, true)) tasks_.Spawn(SendReplies());
}

// A failed write means that the client is gone, which ReceiveRequests notices.
Task<> NbdConnection::SendReplies() {
  co_await runtime_.WaitForEndOfTurn();  // The replies of one turn share a system call.
  while (!replies_.empty()) {
    const auto resources = std::exchange(reply_resources_, {});
    const bool is_busy = activity_.is_busy();
    if (is_busy && !send_thread_) send_thread_ = activity_.send_threads.AssignThread();
    std::ignore =
        co_await stream_.Write(std::exchange(replies_, {}), is_busy && send_thread_ ? &*send_thread_ : nullptr);
  }
  is_sending_ = false;
}

}  // namespace rowan::nbd
