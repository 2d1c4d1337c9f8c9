#include "runtime/local_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "runtime/file_descriptor.h"

namespace rowan {

Result<std::string> ReadLocalFile(const std::string& path, size_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError(errno, fmt::format("cannot open {:?}", path));
  std::string content;
  std::array<char, 16384> chunk{};
  while (content.size() <= max_bytes) {
    const ssize_t length = read(file.get(), chunk.data(), chunk.size());
    if (length < 0) return MakeSystemError(errno, fmt::format("cannot read {:?}", path));
    if (length == 0) return content;
    content.append(chunk.data(), length);
  }
  return MakeError(ErrorCode::kTooLarge, "{:?} is larger than {} bytes", path, max_bytes);
}

Status WriteLocalFile(const std::string& path, std::string_view content, mode_t mode) {
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  const auto fail = [&] {
    const Status error = MakeSystemError(errno, fmt::format("cannot write {:?}", path));
    if (file.is_valid()) unlink(temporary_path.c_str());
    return error;
  };
  if (!file.is_valid() || fchmod(file.get(), mode) != 0) return fail();
  while (!content.empty()) {
    const ssize_t length = write(file.get(), content.data(), content.size());
    if (length < 0) return fail();
    content.remove_prefix(length);
  }
  return fdatasync(file.get()) == 0 && rename(temporary_path.c_str(), path.c_str()) == 0 ? Status() : fail();
}

Status CreateLocalDirectory(const std::string& path, mode_t mode) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(mode), error);
  }
  return error ? MakeSystemError(error.value(), fmt::format("cannot create directory {:?}", path)) : Status();
}

std::string MakeAbsolutePath(const std::string& path) {
  std::error_code error;
  std::string absolute = std::filesystem::absolute(path, error).lexically_normal();
  if (error) return path;
  if (absolute.size() > 1 && absolute.ends_with('/')) absolute.pop_back();
  return absolute;
}

}  // namespace rowan
