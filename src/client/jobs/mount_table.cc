#include "client/jobs/mount_table.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr size_t kFirstOptionalField = 6;

std::string UnescapePath(absl::string_view text) {
  if (text.find('\\') == absl::string_view::npos) return std::string(text);
  return absl::StrReplaceAll(text, {{"\\040", " "}, {"\\011", "\t"}, {"\\012", "\n"}, {"\\134", "\\"}});
}

}  // namespace

std::vector<MountEntry> ParseMountTable(std::string_view text) {
  std::vector<MountEntry> table;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ');
    if (fields.size() <= kFirstOptionalField) continue;
    MountEntry entry{std::string(fields[0]), std::string(fields[2]), UnescapePath(fields[3]), UnescapePath(fields[4])};
    entry.parent_id = std::string(fields[1]);
    for (size_t index = kFirstOptionalField; index < fields.size() && fields[index] != "-"; ++index) {
      entry.is_shared |= fields[index].find("shared:") == 0;
      entry.is_slave |= fields[index].find("master:") == 0;
    }
    table.push_back(std::move(entry));
  }
  return table;
}

uint64_t FindMountNamespaceId() {
  struct stat status{};
  return stat("/proc/self/ns/mnt", &status) == 0 ? status.st_ino : 0;
}

const MountEntry* FindMount(const std::vector<MountEntry>& table, std::string_view id) {
  const auto found = std::ranges::find(table, id, &MountEntry::id);
  return found != table.end() ? &*found : nullptr;
}

std::string ReadMountId(int descriptor) {
  const std::vector<uint64_t> id =
      ParseStatusField(ReadProcessFile(getpid(), fmt::format("fdinfo/{}", descriptor)), "mnt_id", 10);
  return id.empty() ? "" : std::to_string(id.front());
}

FileDescriptor OpenPath(const std::string& path) { return FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC)); }

std::string FormatDescriptorPath(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

}  // namespace rowan
