#include "fuse/caller/shared_mappings.h"

#include <absl/strings/str_split.h>

#include <fstream>

#include "runtime/synchronization.h"

namespace rowan {
namespace {

// Reading the mappings needs a kernel lock, which the thread may hold while it waits for the reply.
constexpr Duration kReadTimeout = 1s;

Task<Result<bool>> SearchMappings(PosixRuntime& runtime, pid_t thread_id, InodeId inode) {
  const auto is_mapped = std::make_shared<bool>();
  co_await runtime.RunBlocking([is_mapped, thread_id, inode] {
    std::string text;
    std::getline(std::ifstream(fmt::format("/proc/{}/maps", thread_id)), text, '\0');
    *is_mapped = text.empty() || ListsSharedWritableMapping(text, inode);
  });
  co_return *is_mapped;
}

}  // namespace

bool ListsSharedWritableMapping(std::string_view maps_text, InodeId inode) {
  constexpr size_t kPermissionsIndex = 1;
  constexpr size_t kInodeIndex = 4;
  const std::string inode_text = std::to_string(inode.value());
  for (const absl::string_view line : absl::StrSplit(absl::string_view(maps_text.data(), maps_text.size()), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', kInodeIndex + 1));
    if (fields.size() <= kInodeIndex || fields[kInodeIndex] != inode_text) continue;
    const std::string& permissions = fields[kPermissionsIndex];
    if (permissions.ends_with('s') && permissions.find('w') != std::string::npos) return true;
  }
  return false;
}

Task<bool> MayHaveSharedWritableMapping(PosixRuntime& runtime, pid_t thread_id, InodeId inode) {
  const Result<bool> is_mapped =
      co_await RunWithTimeout(runtime, kReadTimeout, SearchMappings(runtime, thread_id, inode));
  co_return !is_mapped.ok() || *is_mapped;
}

}  // namespace rowan
