#include "cli/common/pid_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/log.h"

namespace rowan {
namespace {

constexpr size_t kPaddedSize = 16;

}  // namespace

Result<std::unique_ptr<PidFile>> PidFile::Create(const std::string& path, bool tolerates_full_disk) {
  if (path.empty()) return std::unique_ptr<PidFile>();
  const std::string context = fmt::format("cannot write pid file {:?}", path);
  const auto check_error = [&](int error_number) {
    const Status error = MakeSystemError(error_number, context);
    if (!tolerates_full_disk || (error_number != ENOSPC && error_number != EDQUOT)) return Status(error);
    LogWarning("{}", error);
    return Status();
  };
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  struct stat attributes{};
  struct flock lock = {.l_type = F_WRLCK};
  if (!file.is_valid()) {
    ROWAN_RETURN_IF_ERROR(check_error(errno));
    return std::unique_ptr<PidFile>();
  }
  const bool is_locked = fcntl(file.get(), F_SETLK, &lock) == 0;
  if (fstat(file.get(), &attributes) != 0) return MakeSystemError(errno, context);
  if (!S_ISREG(attributes.st_mode)) return MakeError(ErrorCode::kInvalidArgument, "{}: not a regular file", context);
  // Without a link, the file is the one that the previous owner has just removed.
  if (!is_locked || attributes.st_nlink == 0) {
    return MakeError(ErrorCode::kBusy, "pid file {:?} belongs to running process {}", path,
                     FindOwner(path).value_or(0));
  }
  const std::string text = fmt::format("{}\n", getpid());
  // Overwriting needs no free block. Empty lines cover the end of a predecessor's longer id until the truncation.
  std::string padded_text = text;
  padded_text.resize(kPaddedSize, '\n');
  if (pwrite(file.get(), padded_text.data(), kPaddedSize, 0) < 0 || ftruncate(file.get(), std::ssize(text)) != 0) {
    ROWAN_RETURN_IF_ERROR(check_error(errno));
    // A predecessor's id would be worse than none.
    if (ftruncate(file.get(), 0) != 0) return MakeSystemError(errno, context);
  }
  return std::make_unique<PidFile>(path, std::move(file));
}

std::optional<pid_t> PidFile::FindOwner(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK};
  if (!file.is_valid() || fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

PidFile::~PidFile() { unlink(path_.c_str()); }

}  // namespace rowan
