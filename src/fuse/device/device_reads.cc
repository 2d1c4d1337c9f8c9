// The methods of DeviceConnection for direct READs whose buffers may lie in a shared mapping of a live file.
//
// That file may be on another mount. So a mount that has such files holds a read lock on /dev/fuse, whose offset
// follows from its device number. The lock belongs to the connection's open file, and so outlasts a restart. Its length
// changes at each page read. An mmap drops all pages, so a process cannot use a new mapping before such a change.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <csignal>
#include <system_error>
#include <thread>

#include "fuse/caller/read_buffers.h"
#include "fuse/device/device_connection.h"
#include "fuse/device/private_descriptors.h"

namespace rowan {
namespace {

// After it, the read is refused. A search can wait for another thread's mmap, which saves one dirty page per commit.
constexpr Duration kBufferSearchTimeout = 120s;
// Asynchronous reads that wait may fill the kernel's background queue, which the writes of those pages need. So this
// timeout applies beyond the next two limits, whose sum is far below that queue's length.
constexpr Duration kAsynchronousSearchTimeout = 5s;
constexpr size_t kMaxWaitingThreadCount = 128;
constexpr size_t kMaxWaitingReadCount = 128;
// The locks of ConnectionWatchdog have smaller offsets.
constexpr off_t kFirstLockOffset = (off_t{1} << 62) + 1;
constexpr off_t kLockBytesPerDevice = off_t{1} << 29;
constexpr off_t kEndLockOffset = kFirstLockOffset + (kLockBytesPerDevice << 32);
// An mprotect, or the reuse of a thread's id, changes no epoch.
constexpr Duration kReaderStateLifetime = 1s;
// `maps` is long in a large process, and the search for one buffer does not need it.
constexpr Duration kMinMapsInterval = 100ms;

off_t GetLockOffset(dev_t device_number) {
  return kFirstLockOffset + static_cast<off_t>(device_number & UINT32_MAX) * kLockBytesPerDevice;
}

void SetLock(int device, short type, off_t offset, off_t end_offset) {
  const struct flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = end_offset - offset};
  fcntl(device, F_OFD_SETLK, &lock);
}

// The sum of the lengths of other mounts' locks in that range.
uint64_t SumOtherLocks(int device, off_t offset, off_t end_offset) {
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = end_offset - offset};
  if (offset >= end_offset || fcntl(device, F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return 0;
  if (lock.l_len == 0) return 1;  // Another program's lock without an end.
  return lock.l_len + SumOtherLocks(device, offset, lock.l_start) +
         SumOtherLocks(device, lock.l_start + std::min(lock.l_len, end_offset - lock.l_start), end_offset);
}

struct BufferSearch {
  bool has_mappings = true;
  std::optional<std::vector<BufferPart>> parts;
};

// Never empty, unlike the result of a timeout.
std::optional<BufferSearch> SearchBuffer(const DirectRead& read, size_t length, int device, dev_t own_number,
                                         bool reads_maps) {
  const auto is_selected = [&](dev_t number) {
    return number == own_number || SumOtherLocks(device, GetLockOffset(number), GetLockOffset(number) + 1) != 0;
  };
  const std::string maps = reads_maps ? ReadProcessFile(read.thread_id, "maps") : "";
  if (!maps.empty() &&
      std::ranges::none_of(ParseSharedWritableMappings(maps), is_selected, &SharedMapping::device_number)) {
    return BufferSearch{.has_mappings = false, .parts = std::vector<BufferPart>()};
  }
  return BufferSearch{.parts = FindMappedParts(read, length, own_number, is_selected)};
}

// At the limit on tasks, a search or a reply on a worker would delay every read until that limit ends.
bool CanStartThread() {
  try {
    std::thread([] {}).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

// Null unless `message` is a direct READ.
const fuse_read_in* FindDirectRead(std::span<const char> message) {
  if (reinterpret_cast<const fuse_in_header*>(message.data())->opcode != FUSE_READ) return nullptr;
  const auto* const arguments = reinterpret_cast<const fuse_read_in*>(message.data() + sizeof(fuse_in_header));
  return (arguments->read_flags & FUSE_READ_LOCKOWNER) != 0 ? arguments : nullptr;
}

}  // namespace

void DeviceConnection::AnnounceMappedFiles(bool has_mapped_files) {
  has_mapped_files_ = has_mapped_files;
  if (!is_attached_.is_set()) return;
  const int device = supervisor_.mount().device.get();
  const off_t offset = GetLockOffset(supervisor_.mount().device_number);
  const off_t length = has_mapped_files ? 1 + static_cast<off_t>(++announcement_count_ % (kLockBytesPerDevice - 1)) : 0;
  if (length > 0) SetLock(device, F_RDLCK, offset, offset + length);
  SetLock(device, F_UNLCK, offset + length, offset + kLockBytesPerDevice);
}

uint64_t DeviceConnection::ReadMappingEpoch() const {
  return (has_mapped_files_ ? 1 + announcement_count_ % kLockBytesPerDevice : 0) +
         SumOtherLocks(supervisor_.mount().device.get(), kFirstLockOffset, kEndLockOffset);
}

bool DeviceConnection::IsKnownToLackMappings(pid_t thread_id, uint64_t epoch) {
  if (epoch == 0) return true;
  const ReaderState* const state = readers_.Find(thread_id);
  return state != nullptr && !state->has_mappings && state->epoch == epoch &&
         runtime_.Now() < state->inspection_time + kReaderStateLifetime;
}

// Without an inspection it returns false, so that PinnedPages still looks for drops.
Task<Result<bool>> DeviceConnection::SecureReadBuffer(DirectRead read, BufferList data) {
  const uint64_t epoch = ReadMappingEpoch();
  if (read.thread_id == 0 || IsKnownToLackMappings(read.thread_id, epoch)) co_return false;
  if (const ReaderState* const state = readers_.Find(read.thread_id);
      state != nullptr && state->is_submitter && read.may_be_asynchronous &&
      runtime_.Now() < state->inspection_time + kReaderStateLifetime) {
    co_return false;
  }
  if (!CanStartThread()) co_return false;
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancel = [&] { *is_cancelled = true; };
  const Future<Result<bool>> result;
  buffer_tasks_.Spawn(StoreInReadBuffer(read, std::move(data), epoch, is_cancelled, result));
  co_return co_await result.Get();
}

// A synchronous call has one request at a time, so a thread with several has asynchronous reads.
Duration DeviceConnection::GetSearchTimeout(const DirectRead& read) const {
  const auto tasks = thread_tasks_.find(read.thread_id);
  if (tasks == thread_tasks_.end()) {
    return read.may_be_asynchronous && thread_tasks_.size() >= kMaxWaitingThreadCount ? kAsynchronousSearchTimeout
                                                                                      : kBufferSearchTimeout;
  }
  if (buffer_tasks_.size() < kMaxWaitingReadCount) return kBufferSearchTimeout;
  // Otherwise the repetitions of refused reads would fill the queue again, once for each dirty page.
  const bool is_blocked = runtime_.Now() - tasks->second.front().start_time >= kAsynchronousSearchTimeout;
  return is_blocked ? Duration::zero() : kAsynchronousSearchTimeout;
}

// A store waits for its process's mmap_lock without a timeout, so one process must not take all of `store_slots_`.
std::shared_ptr<Semaphore> DeviceConnection::GetProcessStoreSlots(pid_t thread_id) {
  std::erase_if(process_store_slots_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Semaphore>& entry = process_store_slots_[inspector_.FindProcess(thread_id)];
  std::shared_ptr<Semaphore> slots = entry.lock();
  if (!slots) entry = slots = std::make_shared<Semaphore>(kMaxBufferTaskCount / 2);
  return slots;
}

Task<> DeviceConnection::StoreInReadBuffer(DirectRead read, BufferList data, uint64_t epoch,
                                           std::shared_ptr<std::atomic<bool>> is_cancelled,
                                           Future<Result<bool>> result) {
  const uint64_t request_id = current_task_context;
  const Duration timeout = GetSearchTimeout(read);
  if (timeout == Duration::zero()) co_return result.Set(MakeError(ErrorCode::kInterrupted));
  std::list<BufferTask>& tasks = thread_tasks_[read.thread_id];
  const auto task = tasks.insert(tasks.end(), {.start_time = runtime_.Now()});
  const auto finish = [&](Result<bool> value) {
    tasks.erase(task);
    if (tasks.empty()) thread_tasks_.erase(read.thread_id);
    result.Set(std::move(value));
  };
  const ReaderState* const state = readers_.Find(read.thread_id);
  const bool reads_maps = state == nullptr || runtime_.Now() >= state->inspection_time + kMinMapsInterval ||
                          (read.may_be_asynchronous && !state->has_mappings);
  std::optional<BufferSearch> search;
  do {
    task->is_outdated = false;
    search = co_await inspector_.InspectMemory(
        read.thread_id, timeout,
        std::bind_front(SearchBuffer, read, data.size(), supervisor_.mount().device.get(),
                        supervisor_.mount().device_number, reads_maps));
    // The mmap that has blocked the search may drop the buffer's pages, on a mount whose drops PinnedPages does not
    // see.
    if (!search || *is_cancelled) co_return finish(MakeError(ErrorCode::kInterrupted));
    if (!search->parts || search->parts->empty()) break;
    while (replying_thread_ids_.contains(read.thread_id)) co_await reply_written_.Wait();
    // The repetitions end, because a thread sends no further request while it waits in a read call.
  } while (task->is_outdated);
  const auto& parts = search->parts;
  const bool is_submitter = read.may_be_asynchronous && !parts;
  // As after a timeout.
  if (is_submitter && runtime_.Now() - task->start_time >= kAsynchronousSearchTimeout) {
    co_return finish(MakeError(ErrorCode::kInterrupted));
  }
  if (reads_maps || is_submitter) {
    readers_.Insert(read.thread_id, {epoch, runtime_.Now(), search->has_mappings, is_submitter});
  }
  if (parts && parts->empty()) private_read_id_ = request_id;
  bool is_secured = parts && parts->empty();
  if (parts && !parts->empty()) {
    task->is_storing = true;
    const std::shared_ptr<Semaphore> process_slots = GetProcessStoreSlots(read.thread_id);
    const Semaphore::Permit process_permit = co_await process_slots->Acquire();
    const Semaphore::Permit permit = co_await store_slots_.Acquire();
    ++refresh_count_;
    is_secured = co_await CallOnWorker(runtime_, [read, parts, bytes = data.Flatten(), is_cancelled] {
      bool is_stored = false;
      RunWithPrivateDescriptors(-1,
                                [&] { is_stored = StoreParts(read.thread_id, *parts, bytes.view(), *is_cancelled); });
      return is_stored;
    });
    --refresh_count_;
  }
  finish(is_secured);
}

// The kernel locks the pages of an asynchronous read within the write of any reply, and a drop holds such a lock while
// it waits for a WRITE. On recent kernels such a read needs no O_DIRECT, but without it, a thread for each read of a
// hidden caller would cost too much.
bool DeviceConnection::TryDeferReadReply(const Request& request, std::span<const iovec> parts) {
  const fuse_read_in* const read = FindDirectRead(request.message);
  if (read == nullptr) return false;
  const auto thread_id = static_cast<pid_t>(request.header.pid);
  const auto may_lock_pages = [&] {
    return (thread_id != 0 || (read->flags & O_DIRECT) != 0) && request.header.unique != private_read_id_ &&
           !IsKnownToLackMappings(thread_id, ReadMappingEpoch());
  };
  if (!thread_tasks_.contains(thread_id) && !(may_lock_pages() && CanStartThread())) return false;
  std::string reply;
  for (const iovec& part : parts) reply.append(static_cast<const char*>(part.iov_base), part.iov_len);
  buffer_tasks_.Spawn(WriteReadReply(RequestSlot::FromMessage(request.message), std::move(reply),
                                     /*precedes_drops=*/request.watched_reply != nullptr));
  return true;
}

Task<> DeviceConnection::WriteReadReply(RequestSlot& request, std::string reply, bool precedes_drops) {
  const uint64_t number = ++deferred_reply_count_;
  if (precedes_drops) unwritten_reply_numbers_.insert(number);
  // The thread must not leave its call while a store to that call's buffer is in progress. A search is repeated
  // instead: it can last as long as an mmap, and all notifications may be waiting for this reply.
  const auto thread_id = static_cast<pid_t>(request.header.pid);
  const auto is_storing = [&] {
    const auto tasks = thread_tasks_.find(thread_id);
    return tasks != thread_tasks_.end() && std::ranges::any_of(tasks->second, &BufferTask::is_storing);
  };
  for (int count = 1; is_storing(); ++count) {
    constexpr int kPollsPerSignalCheck = 100;
    if (count % kPollsPerSignalCheck == 0 && (inspector_.FindSignals(thread_id) >> (SIGKILL - 1) & 1) != 0) break;
    co_await runtime_.Sleep(ThreadProgress::kPollInterval);
  }
  const auto position = replying_thread_ids_.insert(thread_id);
  const Semaphore::Permit permit = co_await reply_slots_.Acquire();
  co_await runtime_.RunBlocking([device = supervisor_.mount().device.get(), reply = std::move(reply)] {
    WriteWithPrivateDescriptors(device, reply);
  });
  replying_thread_ids_.erase(position);
  if (const auto tasks = thread_tasks_.find(thread_id); tasks != thread_tasks_.end()) {
    for (BufferTask& task : tasks->second) task.is_outdated = true;
  }
  slots_->Free(request);
  unwritten_reply_numbers_.erase(number);
  reply_written_.NotifyAll();
}

Task<> DeviceConnection::WaitForReadReplies() {
  const uint64_t count = deferred_reply_count_;
  while (!unwritten_reply_numbers_.empty() && *unwritten_reply_numbers_.begin() <= count) {
    co_await reply_written_.Wait();
  }
}

}  // namespace rowan
