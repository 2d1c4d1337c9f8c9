#include "runtime/posix/posix_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdlib>

namespace rowan {
namespace {

// A longer copy would delay the loop by more than the hop to a worker costs.
constexpr size_t kMaxInlineReadSize = 2 * kMiB;
// Several device requests in parallel, from a buffer that the allocator reuses.
constexpr size_t kMaxDirectWriteSize = 6 * kMiB;

// The blocking calls on one descriptor, shared with the jobs that may outlive the File. Thread-safe.
class OpenFile {
 public:
  OpenFile(FileDescriptor descriptor, std::string path) : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  int descriptor() const { return descriptor_.get(); }

  struct stat GetAttributes() const {
    struct stat attributes{};
    ROWAN_CHECK(fstat(descriptor_.get(), &attributes) == 0);
    return attributes;
  }

  // Returns the length of the prefix that was cached. It does not block, and leaves errors to Read.
  size_t ReadCached(uint64_t offset, std::span<char> destination) const {
    const iovec vector{destination.data(), destination.size()};
    return std::max<ssize_t>(preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT), 0);
  }

  // The first `filled_size` bytes of `buffer` have been read already.
  Result<Buffer> Read(uint64_t offset, Buffer buffer, size_t filled_size) const {
    while (filled_size < buffer.size()) {
      const std::span<char> rest = buffer.mutable_span().subspan(filled_size);
      const ssize_t count =
          pread(descriptor_.get(), rest.data(), rest.size(), static_cast<off_t>(offset + filled_size));
      if (count == 0) break;
      if (count < 0 && errno != EINTR) return DescribeError(errno, "read");
      if (count > 0) filled_size += count;
    }
    return buffer.Slice(0, filled_size);
  }

  Status Write(uint64_t offset, BufferList data) const {
    std::vector<iovec> vectors;
    while (!data.empty()) {
      vectors.clear();
      for (const Buffer& buffer : data.buffers().first(std::min<size_t>(data.buffers().size(), IOV_MAX))) {
        vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
      }
      const ssize_t count =
          pwritev(descriptor_.get(), vectors.data(), static_cast<int>(vectors.size()), static_cast<off_t>(offset));
      if (count < 0 && errno != EINTR) return DescribeError(errno, "write");
      if (count <= 0) continue;
      offset += count;
      data = data.Slice(count, data.size() - count);
    }
    return {};
  }

  // Whatever direct I/O does not write, for any reason, is left to Write, which reports the errors.
  Status WriteUncached(uint64_t offset, BufferList data) const {
    const FileDescriptor direct(
        open(fmt::format("/proc/self/fd/{}", descriptor_.get()).c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC));
    const size_t capacity = std::min(data.size() / kPageBytes * kPageBytes, kMaxDirectWriteSize);
    const std::unique_ptr<char, decltype(&std::free)> pages(
        static_cast<char*>(std::aligned_alloc(kPageBytes, capacity)), std::free);
    while (direct.is_valid() && pages != nullptr && !data.empty()) {
      const size_t size = std::min(data.size(), capacity);
      data.Slice(0, size).CopyTo({pages.get(), size});
      const ssize_t count = pwrite(direct.get(), pages.get(), size, static_cast<off_t>(offset));
      if (count <= 0) break;
      offset += count;
      data = data.Slice(count, data.size() - count);
    }
    return Write(offset, std::move(data));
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
    if (TEMP_FAILURE_RETRY(ftruncate(descriptor_.get(), static_cast<off_t>(size))) == 0) return {};
    return DescribeError(errno, "truncate");
  }

 private:
  Status DescribeError(int error_number, std::string_view operation) const {
    // The host's own quota is a full disk to the caller; kQuotaExceeded is for volumes.
    return MakeSystemError(error_number == EDQUOT ? ENOSPC : error_number,
                           fmt::format("cannot {} {:?}", operation, path_));
  }

  const FileDescriptor descriptor_;
  const std::string path_;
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
    if (file_->GetAttributes().st_nlink == 0) workers_.writers.Submit([file = std::move(file_)] {});
  }

  Task<Result<Buffer>> Read(uint64_t offset, size_t length) override {
    if (length > kMaxInlineReadSize) length = std::min(length, std::max(GetSize(), offset) - offset);
    return ReadRange(workers_, file_, offset, length);
  }

  Task<Status> Write(uint64_t offset, BufferList data, Durability durability) override {
    return RunWrite(&OpenFile::Write, offset, std::move(data), durability);
  }

  Task<Status> WriteUncached(uint64_t offset, BufferList data, Durability durability) override {
    return RunWrite(&OpenFile::WriteUncached, offset, std::move(data), durability);
  }

  Task<Status> Sync() override {
    return workers_.writers.Run([file = file_] { return file->Sync(); });
  }

  Task<Status> Truncate(uint64_t size) override {
    return workers_.writers.Run([file = file_, size] { return file->Truncate(size); });
  }

  uint64_t GetSize() const override { return file_->GetAttributes().st_size; }

 private:
  Task<Status> RunWrite(Status (OpenFile::*write)(uint64_t, BufferList) const, uint64_t offset, BufferList data,
                        Durability durability) {
    return workers_.writers.Run([file = file_, write, offset, data = std::move(data), durability]() mutable {
      const Status written = std::invoke(write, file, offset, std::move(data));
      return written.ok() && durability == Durability::kSynced ? file->Sync() : written;
    });
  }

  static Task<Result<Buffer>> ReadRange(DiskWorkers& workers, std::shared_ptr<OpenFile> file, uint64_t offset,
                                        size_t length) {
    Buffer buffer = Buffer::Allocate(length);
    size_t filled_size = 0;
    if (length <= kMaxInlineReadSize) {
      if (workers.loop.ChargeInlineIo(length)) co_await workers.loop.Yield();
      filled_size = file->ReadCached(offset, buffer.mutable_span());
      if (filled_size == length) co_return buffer;
      if (UringReader* reader = workers.GetUringReader()) {
        const Buffer rest = buffer.Slice(filled_size, length - filled_size);
        filled_size += co_await reader->Read(file->descriptor(), offset + filled_size, rest);
        if (filled_size == length) co_return buffer;
      }
    }
    co_return co_await workers.readers.Run([=] { return file->Read(offset, buffer, filled_size); });
  }

  DiskWorkers& workers_;
  std::shared_ptr<OpenFile> file_;
};

}  // namespace

UringReader* DiskWorkers::GetUringReader() {
  if (!uring_reader) uring_reader = UringReader::Create(loop);
  return uring_reader->get();
}

std::unique_ptr<File> CreatePosixFile(DiskWorkers& workers, FileDescriptor descriptor, std::string path) {
  return std::make_unique<PosixFile>(workers, std::make_shared<OpenFile>(std::move(descriptor), std::move(path)));
}

}  // namespace rowan
