#include "fuse/device/request_dispatcher.h"

#include <cerrno>

#include "client/mutation_journal.h"
#include "fuse/device/file_system.h"

namespace rowan {
namespace {

// From this protocol version (Linux 4.20) on, an INTERRUPT has the id of its request, plus this bit.
constexpr uint32_t kFirstMinorVersionWithInterruptBit = 28;
constexpr uint64_t kInterruptBit = 1;
// The kernel cannot be stopped amid the copy of a request that lies in the first page of its slot.
constexpr size_t kMaxAtomicRequestBytes = 4096 - offsetof(RequestSlot, header);

bool ExpectsReply(uint32_t opcode) {
  return opcode != FUSE_FORGET && opcode != FUSE_BATCH_FORGET && opcode != FUSE_NOTIFY_REPLY &&
         opcode != FUSE_INTERRUPT;
}

}  // namespace

RequestDispatcher::RequestDispatcher(PosixRuntime& runtime, SupervisorLink& supervisor, FuseConnection& connection)
    : supervisor_(supervisor),
      connection_(connection),
      file_system_(connection.file_system()),
      device_(supervisor.mount().device.get()),
      request_count_(runtime.metrics().GetValue("fuse_requests_total")),
      init_record_(&supervisor.retained_memory(), RecordKind::kFuseConnection),
      slots_(supervisor.request_file(), file_system_.ReceivesWrites()),
      threads_(runtime, device_, slots_, *this) {}

RequestDispatcher::~RequestDispatcher() { file_system_.SetRequestFilter(nullptr); }

void RequestDispatcher::Start(std::function<void()> on_ready) {
  on_ready_ = std::move(on_ready);
  supervisor_.retained_memory().EnableErasure();
  if (const auto message = init_record_.Inherit<std::string>()) HandleInit(*message);
  for (RequestSlot* request : slots_.TakeInheritedSlots()) RepeatRequest(*request);
  file_system_.SetRequestFilter([this](uint64_t id) { return requests_.contains(id); });
  threads_.Start(/*has_permanent_thread=*/file_system_.HasConcurrentLookups());
}

void RequestDispatcher::RepeatRequest(RequestSlot& request) {
  const uint64_t id = request.header.unique;
  if (!IsUnanswered(request)) return slots_.Free(request);
  if (supervisor_.fails_inherited_requests()) {
    if (ExpectsReply(request.header.opcode)) WriteError(id, EIO);
    return slots_.Free(request);
  }
  DispatchAgain(request);
}

void RequestDispatcher::DispatchAgain(RequestSlot& request) {
  const uint64_t id = request.header.unique;
  const bool was_interrupted = request.is_interrupted;
  HandleRequest(request);
  if (was_interrupted && requests_.contains(id)) HandleInterrupt(id | kInterruptBit, id);
}

// The predecessor may have been killed after it wrote the reply, or amid the copy, which the kernel answers with EIO.
bool RequestDispatcher::IsUnanswered(const RequestSlot& request) const {
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_NOTIFY_REPLY || header.opcode == FUSE_INIT) return false;
  // A successful reply to an interrupt has no effect, and the kernel accepts it only while the request awaits its own.
  if (ExpectsReply(header.opcode) && protocol_minor_version_ >= kFirstMinorVersionWithInterruptBit) {
    return WriteError(header.unique | kInterruptBit, 0);
  }
  return request.is_complete || header.len <= kMaxAtomicRequestBytes;
}

bool RequestDispatcher::WriteError(uint64_t id, int error_number) const {
  const fuse_out_header reply{sizeof(reply), -error_number, id};
  return write(device_, &reply, sizeof(reply)) > 0;
}

bool RequestDispatcher::TryAnswerConcurrently(RequestSlot& request) {
  const fuse_in_header& header = request.header;
  if (header.opcode != FUSE_LOOKUP) return false;
  const auto entry =
      file_system_.TryLookUpConcurrently(header.nodeid, request.arguments, static_cast<pid_t>(header.pid));
  if (!entry) return false;
  const struct {
    fuse_out_header header;
    fuse_entry_out entry;
  } reply{{sizeof(reply), 0, header.unique}, *entry};
  std::ignore = write(device_, &reply, sizeof(reply));
  return true;
}

void RequestDispatcher::HandleRequest(RequestSlot& request) {
  ++request_count_;
  const fuse_in_header header = request.header;  // A reply frees the slot.
  if (ExpectsReply(header.opcode)) requests_.emplace(header.unique, &request);
  if (header.opcode == FUSE_INIT) {
    const std::string message(request.GetMessage().data(), header.len);
    init_record_.Store(message);
    HandleInit(message);
  } else if (header.opcode == FUSE_INTERRUPT) {
    HandleInterrupt(header.unique, reinterpret_cast<const fuse_interrupt_in*>(request.arguments)->unique);
  } else {
    connection_.Dispatch(request.GetMessage());
  }
  if (!ExpectsReply(header.opcode)) slots_.Free(request);
}

void RequestDispatcher::HandleInit(std::string message) {
  protocol_minor_version_ = reinterpret_cast<const fuse_init_in*>(&message[sizeof(fuse_in_header)])->minor;
  connection_.Dispatch(message);
  on_ready_();
}

void RequestDispatcher::HandleInterrupt(uint64_t interrupt_id, uint64_t request_id) {
  const auto found = requests_.find(request_id);
  if (found == requests_.end()) {
    // Another thread may still have the request. Unless it has been answered, the kernel sends the interrupt again.
    WriteError(interrupt_id, EAGAIN);
    return;
  }
  found->second->is_interrupted = true;
  struct {
    fuse_in_header header;
    fuse_interrupt_in interrupt;
  } message{{.len = sizeof(message), .opcode = FUSE_INTERRUPT, .unique = interrupt_id}, {request_id}};
  connection_.Dispatch({reinterpret_cast<char*>(&message), sizeof(message)});
}

std::vector<uint64_t> RequestDispatcher::ListNodesOfRequests() const {
  std::vector<uint64_t> nodes;
  nodes.reserve(requests_.size());
  for (const auto& [id, request] : requests_) {
    nodes.push_back(request->header.nodeid);
  }
  return nodes;
}

void RequestDispatcher::HandleDisconnection(int error_number) {
  const bool is_unmounted = error_number == ENODEV || error_number == ECONNABORTED;
  disconnection_.Set(is_unmounted ? Status() : MakeSystemError(error_number, "cannot read /dev/fuse"));
}

void RequestDispatcher::SendReply(std::span<const iovec> parts, BufferList data, bool is_immediate) {
  const uint64_t id = static_cast<const fuse_out_header*>(parts.front().iov_base)->unique;
  const auto request = requests_.extract(id);
  if (request.empty()) return;  // The repeated INIT.
  MutationJournal* const journal = file_system_.FindMutationJournal(request.mapped()->header.nodeid);
  const bool has_mutations = journal != nullptr && journal->HasEntries(id);
  const auto watched_reply = watched_replies_.extract(id);
  if (!is_immediate && !has_mutations && watched_reply.empty()) {
    return threads_.SendReply(*request.mapped(), parts, std::move(data), requests_.size());
  }
  threads_.WriteReply(*request.mapped(), parts);
  if (has_mutations) journal->FinishRequest(id);
  if (!watched_reply.empty()) watched_reply.mapped()->is_written = true;
}

std::shared_ptr<const WatchedReply> RequestDispatcher::WatchCurrentReply() {
  std::shared_ptr<WatchedReply>& reply = watched_replies_[current_task_context];
  if (!reply) {
    reply = std::make_shared<WatchedReply>(static_cast<pid_t>(requests_.at(current_task_context)->header.pid));
  }
  return reply;
}

}  // namespace rowan
