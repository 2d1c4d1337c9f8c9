#include "bench/io_target.h"

#include <fcntl.h>
#include <libnbd.h>

#include "bench/versioned_file.h"

namespace rowan {
namespace {

class FileTarget final : public IoTarget {
 public:
  FileTarget(std::string path, TimedFile file) : path_(std::move(path)), file_(std::move(file)) {}

  Status Reset(uint64_t size) override {
    if (ftruncate(file_.get(), 0) == 0 && ftruncate(file_.get(), size) == 0) return {};
    return MakeSystemError(errno, "truncate " + path_);
  }

  Result<size_t> Read(uint64_t offset, std::span<char> destination) override {
    return ConvertResult(pread(file_.get(), destination.data(), destination.size(), offset), "read ");
  }

  Result<size_t> Write(uint64_t offset, std::span<const char> source) override {
    return ConvertResult(pwrite(file_.get(), source.data(), source.size(), offset), "write ");
  }

 private:
  Result<size_t> ConvertResult(ssize_t size, const char* operation) const {
    if (size < 0) return MakeSystemError(errno, operation + path_);
    return size;
  }

  std::string path_;
  TimedFile file_;
};

class NbdTarget final : public IoTarget {
 public:
  explicit NbdTarget(std::string socket_path) : socket_path_(std::move(socket_path)) {}

  Status Connect() { return CheckResult(handle_ ? nbd_connect_unix(handle_.get(), socket_path_.c_str()) : -1); }
  Status Reset(uint64_t size) override { return CheckResult(nbd_zero(handle_.get(), size, 0, 0)); }

  Result<size_t> Read(uint64_t offset, std::span<char> destination) override {
    ROWAN_RETURN_IF_ERROR(CheckResult(nbd_pread(handle_.get(), destination.data(), destination.size(), offset, 0)));
    return destination.size();
  }

  Result<size_t> Write(uint64_t offset, std::span<const char> source) override {
    ROWAN_RETURN_IF_ERROR(CheckResult(nbd_pwrite(handle_.get(), source.data(), source.size(), offset, 0)));
    return source.size();
  }

 private:
  Status CheckResult(int result) const {
    return result == 0 ? Status() : MakeError(ErrorCode::kIoError, "{}: {}", socket_path_, nbd_get_error());
  }

  std::string socket_path_;
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_{nbd_create(), nbd_close};
};

}  // namespace

Result<std::unique_ptr<IoTarget>> OpenFileTarget(const std::string& path, bool should_create) {
  ROWAN_ASSIGN_OR_RETURN(TimedFile file, OpenFile(path, O_RDWR | (should_create ? O_CREAT : 0)));
  return {std::make_unique<FileTarget>(path, std::move(file))};
}

Result<std::unique_ptr<IoTarget>> OpenNbdTarget(const std::string& socket_path) {
  auto target = std::make_unique<NbdTarget>(socket_path);
  ROWAN_RETURN_IF_ERROR(target->Connect());
  return {std::move(target)};
}

}  // namespace rowan
