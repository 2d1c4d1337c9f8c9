#include "runtime/posix/posix_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <atomic>
#include <cerrno>

#include "base/log.h"
#include "runtime/posix/io_vectors.h"
#include "runtime/posix/unreadable_pages.h"

namespace rowan {
namespace {

// A longer copy would delay the loop by more than the hop to a worker costs.
constexpr size_t kMaxInlineReadSize = 2 * kMiB;

bool IsInMemory(int descriptor) {
  struct statfs file_system{};
  return fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

// The blocking calls on one descriptor, shared with the jobs that may outlive the File. Thread-safe.
class OpenFile {
 public:
  OpenFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), is_in_memory_(IsInMemory(descriptor_.get())) {}

  int descriptor() const { return descriptor_.get(); }

  // fstat fails on a file system that has shut down. A caller may then act on an outdated size, so the error is
  // permanent, and every later read and write returns it.
  uint64_t ReadSize() {
    if (struct stat attributes{}; fstat(descriptor_.get(), &attributes) == 0) {
      last_size_ = attributes.st_size;
    } else {
      size_error_number_ = errno;
    }
    return last_size_;
  }
  Status GetSizeError() const { return size_error_number_ == 0 ? Status() : DescribeError(size_error_number_, "stat"); }

  bool IsRemoved() const {
    struct stat attributes{};
    return fstat(descriptor_.get(), &attributes) == 0 && attributes.st_nlink == 0;
  }

  // Returns the length of the prefix that was cached. It does not block, and leaves errors to Read.
  size_t ReadCached(uint64_t offset, std::span<char> destination) const {
    const iovec vector{destination.data(), destination.size()};
    // tmpfs refuses RWF_NOWAIT, which would send each of its reads to another thread.
    const int flags = is_in_memory_ ? 0 : RWF_NOWAIT;
    return std::max<ssize_t>(preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset), flags), 0);
  }

  // The first `filled_size` bytes of `buffer` have been read already.
  Result<Buffer> Read(uint64_t offset, Buffer buffer, size_t filled_size) {
    // After an error it reads page by page, because a longer read may fail for any of its pages.
    for (bool has_failed = false; filled_size < buffer.size();) {
      const uint64_t position = offset + filled_size;
      std::span<char> rest = buffer.mutable_span().subspan(filled_size);
      if (has_failed) rest = rest.first(std::min(rest.size(), kPageBytes - position % kPageBytes));
      const ssize_t count =
          TEMP_FAILURE_RETRY(pread(descriptor_.get(), rest.data(), rest.size(), static_cast<off_t>(position)));
      if (count == 0) break;
      if (count > 0) {
        filled_size += count;
      } else if (errno != EIO) {
        return DescribeError(errno, "read");
      } else if (std::exchange(has_failed, true)) {
        if (!IsPageUnreadable(descriptor_.get(), position, path_)) return DescribeError(EIO, "read");
        LogWarning("the page at offset {} of {:?} is unreadable, and counts as corrupt", position, path_);
        std::ranges::fill(rest, 0);
        filled_size += std::min(rest.size(), std::max(ReadSize(), position + 1) - position);
      }
    }
    return buffer.Slice(0, filled_size);
  }

  Status Write(uint64_t offset, BufferList data) const {
    ROWAN_RETURN_IF_ERROR(GetSizeError());
    while (!data.empty()) {
      const std::vector<iovec> vectors = MakeIoVectors(data);
      const ssize_t count =
          pwritev(descriptor_.get(), vectors.data(), static_cast<int>(vectors.size()), static_cast<off_t>(offset));
      if (count < 0 && errno != EINTR) return DescribeError(errno, "write");
      if (count <= 0) continue;
      offset += count;
      data = data.Slice(count, data.size() - count);
    }
    return {};
  }

  // Negative if the file system has no direct I/O.
  int GetDirectDescriptor() {
    std::call_once(direct_open_flag_, [this] {
      direct_descriptor_ = FileDescriptor(
          open(fmt::format("/proc/self/fd/{}", descriptor_.get()).c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
    });
    return direct_descriptor_.get();
  }

  // As IoRing::Write.
  int WriteDirect(uint64_t offset, const BufferList& pages, Durability durability) {
    const std::vector<iovec> vectors = MakeIoVectors(pages);
    const ssize_t count = pwritev2(GetDirectDescriptor(), vectors.data(), static_cast<int>(vectors.size()),
                                   static_cast<off_t>(offset), durability == Durability::kSynced ? RWF_DSYNC : 0);
    return count < 0 ? -errno : static_cast<int>(count);
  }

  // Linux reports a writeback error to only one of the fdatasync calls on a descriptor. So they run one at a time and
  // an error is permanent. One call serves every request that arrived before it began.
  Status Sync() {
    const uint64_t request_number = ++sync_request_count_;
    const std::lock_guard lock(sync_mutex_);
    if (sync_status_.ok() && synced_request_count_ < request_number) {
      synced_request_count_ = sync_request_count_;
      if (fdatasync(descriptor_.get()) != 0) sync_status_ = DescribeError(errno, "sync");
    }
    return sync_status_;
  }

  Status Truncate(uint64_t size) const {
    ROWAN_RETURN_IF_ERROR(GetSizeError());
    if (TEMP_FAILURE_RETRY(ftruncate(descriptor_.get(), static_cast<off_t>(size))) == 0) return {};
    return DescribeError(errno, "truncate");
  }

  Status DescribeError(int error_number, std::string_view operation) const {
    // The host's own quota is a full disk to the caller; kQuotaExceeded is for volumes.
    return MakeSystemError(error_number == EDQUOT ? ENOSPC : error_number,
                           fmt::format("cannot {} {:?}", operation, path_));
  }

 private:
  const FileDescriptor descriptor_;
  const std::string path_;
  const bool is_in_memory_;
  std::atomic<uint64_t> last_size_ = 0;
  std::atomic<int> size_error_number_ = 0;
  std::once_flag direct_open_flag_;
  FileDescriptor direct_descriptor_;
  std::atomic<uint64_t> sync_request_count_ = 0;
  std::mutex sync_mutex_;  // Guards the members below.
  uint64_t synced_request_count_ = 0;
  Status sync_status_;
};

// Tasks hold the OpenFile and not the PosixFile, which may be destroyed while they run.
class PosixFile final : public File {
 public:
  PosixFile(DiskWorkers& workers, std::shared_ptr<OpenFile> file) : workers_(workers), file_(std::move(file)) {}

  // The last close of a removed file frees its blocks, which waits for the device.
  ~PosixFile() override {
    if (file_->IsRemoved()) workers_.writers.Submit([file = std::move(file_)] {});
  }

  Task<Result<Buffer>> Read(uint64_t offset, size_t length) override {
    if (length > kMaxInlineReadSize) length = std::min(length, std::max(GetSize(), offset) - offset);
    return ReadRange(workers_, file_, offset, length);
  }

  Task<Result<Buffer>> ReadUncached(uint64_t offset, size_t length) override {
    return ReadPages(workers_, file_, offset, length);
  }

  Task<Status> Write(uint64_t offset, BufferList data, Durability durability) override {
    return WriteCached(workers_, file_, offset, std::move(data), durability);
  }

  Task<Status> WriteUncached(uint64_t offset, BufferList data, Durability durability) override {
    return WritePages(workers_, file_, offset, std::move(data), durability);
  }

  Task<Status> WriteUncachedOnWorker(uint64_t offset, BufferList data) override {
    return workers_.writers.Run([file = file_, offset, pages = workers_.staging_pool.Stage(data)] {
      ROWAN_RETURN_IF_ERROR(file->GetSizeError());
      // The cached write reports the error of a direct one, and completes a short one.
      if (std::cmp_not_equal(file->WriteDirect(offset, pages, Durability::kBuffered), pages.size())) {
        ROWAN_RETURN_IF_ERROR(file->Write(offset, pages));
      }
      return file->Sync();
    });
  }

  Task<Status> Sync() override {
    return workers_.writers.Run([file = file_] { return file->Sync(); });
  }

  Task<Status> Truncate(uint64_t size) override {
    return workers_.writers.Run([file = file_, size] { return file->Truncate(size); });
  }

  uint64_t GetSize() const override { return file_->ReadSize(); }

 private:
  static Task<Status> WriteCached(DiskWorkers& workers, std::shared_ptr<OpenFile> file, uint64_t offset,
                                  BufferList data, Durability durability) {
    return workers.writers.Run([file = std::move(file), offset, data = std::move(data), durability]() mutable {
      const Status written = file->Write(offset, std::move(data));
      return written.ok() && durability == Durability::kSynced ? file->Sync() : written;
    });
  }

  static Task<Status> WritePages(DiskWorkers& workers, std::shared_ptr<OpenFile> file, uint64_t offset, BufferList data,
                                 Durability durability) {
    ROWAN_CO_RETURN_IF_ERROR(file->GetSizeError());
    if (const int descriptor = file->GetDirectDescriptor(); descriptor >= 0) {
      const BufferList pages = workers.staging_pool.Stage(data);
      int result = 0;
      // A mount's disk cache writes with kBuffered, and a mount's ring must not write (IoRing::Write).
      IoRing* const ring = durability == Durability::kSynced ? workers.GetRing() : nullptr;
      if (ring != nullptr) result = co_await ring->Write(descriptor, offset, pages);
      if (result == 0) {
        result = co_await workers.writers.Run([=] { return file->WriteDirect(offset, pages, durability); });
      }
      if (std::cmp_equal(result, data.size())) co_return Status();
      // The kernel may report a failed flush only once, so a retry would prove nothing.
      if (result < 0 && result != -EINVAL && result != -EINTR && result != -EAGAIN && result != -ECANCELED) {
        co_return file->DescribeError(-result, "write");
      }
    }
    co_return co_await WriteCached(workers, std::move(file), offset, std::move(data), durability);
  }

  static Task<Result<Buffer>> ReadPages(DiskWorkers& workers, std::shared_ptr<OpenFile> file, uint64_t offset,
                                        size_t length) {
    if (const int descriptor = file->GetDirectDescriptor(); descriptor >= 0) {
      const size_t head_size = offset % kPageBytes;
      const size_t size = RoundUpToPage(head_size + length);
      const Buffer allocation = Buffer::Allocate(size + kPageBytes);
      Buffer pages = allocation.Slice(-reinterpret_cast<uintptr_t>(allocation.data()) % kPageBytes, size);
      ssize_t result = 0;
      if (IoRing* ring = workers.GetRing()) result = co_await ring->Read(descriptor, offset - head_size, pages);
      if (result == 0) {
        result = co_await workers.readers.Run([file, pages, position = offset - head_size]() mutable {
          return pread(file->GetDirectDescriptor(), pages.mutable_span().data(), pages.size(),
                       static_cast<off_t>(position));
        });
      }
      if (std::cmp_greater_equal(result, head_size + length)) co_return pages.Slice(head_size, length);
    }
    // The cached read reports the error of a direct one, and completes a short one.
    co_return co_await ReadRange(workers, std::move(file), offset, length);
  }

  static Task<Result<Buffer>> ReadRange(DiskWorkers& workers, std::shared_ptr<OpenFile> file, uint64_t offset,
                                        size_t length) {
    ROWAN_CO_RETURN_IF_ERROR(file->GetSizeError());
    Buffer buffer = Buffer::Allocate(length);
    size_t filled_size = 0;
    if (length <= kMaxInlineReadSize) {
      if (workers.loop.ChargeInlineIo(length)) co_await workers.loop.Yield();
      filled_size = file->ReadCached(offset, buffer.mutable_span());
      if (filled_size == length) co_return buffer;
      if (IoRing* ring = workers.GetRing()) {
        const Buffer rest = buffer.Slice(filled_size, length - filled_size);
        filled_size += std::max(co_await ring->Read(file->descriptor(), offset + filled_size, rest), 0);
        if (filled_size == length) co_return buffer;
      }
    }
    co_return co_await workers.readers.Run([=] { return file->Read(offset, buffer, filled_size); });
  }

  DiskWorkers& workers_;
  std::shared_ptr<OpenFile> file_;
};

}  // namespace

IoRing* DiskWorkers::GetRing() {
  if (!ring) ring = IoRing::Create(loop, write_lock.get());
  return ring->get();
}

std::unique_ptr<File> CreatePosixFile(DiskWorkers& workers, FileDescriptor descriptor, std::string path) {
  return std::make_unique<PosixFile>(workers, std::make_shared<OpenFile>(std::move(descriptor), std::move(path)));
}

}  // namespace rowan
