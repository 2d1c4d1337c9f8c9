// The methods of DeviceConnection that exchange requests and replies with the kernel. A successor first repeats INIT
// and the requests that its predecessor has left unanswered.
#include <cerrno>

#include "fuse/device/device_connection.h"

namespace rowan {
namespace {

bool IsDirectRead(std::span<const char> message) {
  if (reinterpret_cast<const fuse_in_header*>(message.data())->opcode != FUSE_READ) return false;
  const auto* const arguments = reinterpret_cast<const fuse_read_in*>(message.data() + sizeof(fuse_in_header));
  return (arguments->read_flags & FUSE_READ_LOCKOWNER) != 0;
}

}  // namespace

void DeviceConnection::StartReceiving() {
  retained_memory().EnableErasure();
  if (inherited_init_) Dispatch(*inherited_init_);
  slots_ = std::make_unique<RequestSlots>(supervisor_.request_file(), /*receives_writes=*/!options().is_read_only);
  threads_ = std::make_unique<DeviceThreads>(runtime_, supervisor_.mount().device.get(), *slots_,
                                             static_cast<Handler&>(*this));
  for (RequestSlot* request : slots_->TakeInheritedSlots()) RepeatRequest(*request);
  if (inherited_init_) on_ready_();
  threads_->Start(file_system().HasConcurrentLookups());
}

void DeviceConnection::RepeatRequest(RequestSlot& request) {
  if (!IsStillPending(request)) return slots_->Free(request);
  // The kernel never repeats a close, and only that ends the locks of a handle or of a process.
  const uint32_t opcode = request.header.opcode;
  const bool is_close = opcode == FUSE_FLUSH || opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR;
  if (!supervisor_.fails_inherited_requests() || is_close) return HandleRequest(request);
  if (ExpectsReply(request.header.opcode)) WriteError(request.header.unique, EIO);
  slots_->Free(request);
}

// The predecessor may have been killed after it wrote the reply, or amid the copy, which the kernel answers with EIO.
bool DeviceConnection::IsStillPending(const RequestSlot& inherited_request) const {
  const fuse_in_header& header = inherited_request.header;
  if (header.opcode == FUSE_NOTIFY_REPLY || header.opcode == FUSE_INIT) return false;
  // A successful reply to an interrupt has no effect, and the kernel accepts it only while the request awaits its own.
  if (ExpectsReply(header.opcode) && kernel_features().HasInterruptBit()) {
    return WriteError(header.unique | kInterruptBit, 0);
  }
  // The kernel cannot be stopped amid the copy of a request that lies in the first page of its slot.
  return inherited_request.is_complete || offsetof(RequestSlot, header) + header.len <= 4 * kKiB;
}

bool DeviceConnection::WriteError(uint64_t id, int error_number) const {
  const fuse_out_header reply{sizeof(reply), -error_number, id};
  return write(supervisor_.mount().device.get(), &reply, sizeof(reply)) > 0;
}

bool DeviceConnection::IsForSyncErrorFile(const RequestSlot& request) const {
  return sync_error_file_.OwnsRequest(request.header) && supervisor_.mount().backing_connection.device.is_valid();
}

bool DeviceConnection::TryAnswerConcurrently(RequestSlot& request) {
  const fuse_in_header& header = request.header;
  if (header.opcode != FUSE_LOOKUP || IsForSyncErrorFile(request)) return false;
  const auto entry =
      file_system().TryLookUpConcurrently(header.nodeid, request.arguments, static_cast<pid_t>(header.pid));
  if (!entry) return false;
  const struct {
    fuse_out_header header;
    fuse_entry_out entry;
  } reply{{sizeof(reply), 0, header.unique}, *entry};
  std::ignore = write(supervisor_.mount().device.get(), &reply, sizeof(reply));
  return true;
}

void DeviceConnection::HandleRequest(RequestSlot& request) {
  ++request_count_;
  if (IsForSyncErrorFile(request)) {
    SyncErrorFile::AnswerRequest(supervisor_.mount().device.get(), request);
    return slots_->Free(request);
  }
  const fuse_in_header header = request.header;  // A reply frees the slot.
  if (header.opcode == FUSE_INTERRUPT) {
    const auto found = requests().find(reinterpret_cast<const fuse_interrupt_in*>(request.arguments)->unique);
    if (found == requests().end()) {
      // Another thread may still have the request. Unless it has been answered, the kernel sends the interrupt again.
      WriteError(header.unique, EAGAIN);
      return slots_->Free(request);
    }
    RequestSlot::FromMessage(found->second.message).is_interrupted = true;
  }
  if (header.opcode == FUSE_INIT) {
    // The kernel drops the pages of a direct handle without a request, even pinned ones, so none may become dirty. The
    // retained message tells a successor what has been negotiated.
    if (!options().is_read_only) RemoveSharedMappingOffer(request.GetMessage());
    init_record_.Store(std::string(request.GetMessage().data(), header.len));
  }
  Dispatch(request.GetMessage(), request.is_interrupted);
  if (header.opcode == FUSE_INIT) on_ready_();
  if (!ExpectsReply(header.opcode)) slots_->Free(request);
}

void DeviceConnection::HandleDisconnection(int error_number) {
  const bool is_unmounted = error_number == ENODEV || error_number == ECONNABORTED;
  ended_.Set(is_unmounted ? Status() : MakeSystemError(error_number, "cannot read /dev/fuse"));
}

void DeviceConnection::SendReply(const Request& request, std::span<const iovec> parts, BufferList data,
                                 bool is_immediate) {
  if (!threads_) return;  // The repeated INIT.
  RequestSlot& slot = RequestSlot::FromMessage(request.message);
  if (is_immediate) return threads_->WriteReply(slot, parts);
  if (may_have_dirty_pages() && IsDirectRead(request.message)) {
    const auto* const header = static_cast<const fuse_out_header*>(parts[0].iov_base);
    worker_replies_.Spawn(WriteReplyOnWorker(slot, *header, std::move(data)));
    return;
  }
  threads_->SendReply(slot, parts, std::move(data), requests().size());
}

// The kernel locks the buffer's pages of an asynchronous read within the write of its reply. If the buffer is a shared
// mapping, the holder of such a lock may be waiting for a WRITE, which only the event loop answers. No request shows
// whether a read is asynchronous.
Task<> DeviceConnection::WriteReplyOnWorker(RequestSlot& request, fuse_out_header header, BufferList data) {
  const Semaphore::Permit permit = co_await worker_reply_slots_.Acquire();
  co_await runtime_.RunBlocking([library = library(), header, data = std::move(data)] {
    std::vector<iovec> parts{{const_cast<fuse_out_header*>(&header), sizeof(header)}};
    for (const Buffer& buffer : data.buffers()) parts.push_back({const_cast<char*>(buffer.data()), buffer.size()});
    // It fails only if the request or the connection has ended.
    std::ignore = writev(fuse_session_fd(library.get()), parts.data(), static_cast<int>(parts.size()));
  });
  slots_->Free(request);
}

}  // namespace rowan
