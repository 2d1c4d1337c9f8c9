#include "runtime/posix/unreadable_pages.h"

#include <fcntl.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "runtime/disk.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

ssize_t ReadPage(int descriptor, uint64_t offset) {
  std::array<char, kPageBytes> page{};
  return TEMP_FAILURE_RETRY(pread(descriptor, page.data(), page.size(), static_cast<off_t>(offset)));
}

bool IsDiskWorking(const std::filesystem::path& directory) {
  const FileDescriptor probe(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  const std::string page(kPageBytes, 'x');
  return probe.is_valid() && write(probe.get(), page.data(), page.size()) == std::ssize(page) &&
         fdatasync(probe.get()) == 0 && posix_fadvise(probe.get(), 0, 0, POSIX_FADV_DONTNEED) == 0 &&
         ReadPage(probe.get(), 0) == std::ssize(page);
}

}  // namespace

bool IsPageUnreadable(int descriptor, uint64_t offset, const std::string& path) {
  const auto has_read_error = [&] {
    return ReadPage(descriptor, offset / kPageBytes * kPageBytes) < 0 && errno == EIO;
  };
  return has_read_error() && IsDiskWorking(std::filesystem::path(path).parent_path()) && has_read_error();
}

bool HasUnreadablePage(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  for (uint64_t offset = 0; file.is_valid(); offset += kPageBytes) {
    if (const ssize_t count = ReadPage(file.get(), offset); count <= 0) {
      return count < 0 && IsPageUnreadable(file.get(), offset, path);
    }
  }
  return false;
}

}  // namespace rowan
