#include "transfer/temporary_files.h"

#include <algorithm>

#include "base/checksum.h"

namespace rowan {
namespace {

constexpr std::string_view kPrefix = ".rowan-";
constexpr size_t kNumberLength = 16;
constexpr Duration kMinAbandonedAge = 10min;

std::string MakeNamePrefix(std::string_view final_name) {
  return fmt::format("{}{:016x}", kPrefix, ComputeChecksum(final_name));
}

bool IsNumber(std::string_view text) {
  return text.size() == kNumberLength && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Task<Status> RemoveFiles(TreeInode& directory, std::vector<std::string> names) {
  for (const std::string& name : names) {
    const Status status = co_await directory.Remove(name, /*is_directory=*/false);
    if (status.code != ErrorCode::kNotFound) ROWAN_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace

std::string MakeTemporaryName(std::string_view final_name, uint64_t run_id) {
  return fmt::format("{}-{:016x}", MakeNamePrefix(final_name), run_id);
}

bool IsTemporaryName(std::string_view name) {
  if (!name.starts_with(kPrefix) || !IsNumber(name.substr(kPrefix.size(), kNumberLength))) return false;
  const std::string_view suffix = name.substr(kPrefix.size() + kNumberLength);
  return suffix.empty() || (suffix.starts_with('-') && IsNumber(suffix.substr(1)));
}

Task<Status> LeftoverFiles::Load(TreeInode& target, TreeInode* source) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, co_await target.ListNames(IsTemporaryName));
  for (const std::string& name : names) {
    if (source != nullptr && (co_await source->LookUp(name)).code() != ErrorCode::kNotFound) continue;
    const Result<TreeInode::Pointer> file = co_await target.LookUp(name);
    if (file.code() == ErrorCode::kNotFound) continue;
    ROWAN_CO_RETURN_IF_ERROR(file);
    if (!(*file)->is_directory()) change_times_[name] = (*file)->attributes().change_time;
  }
  co_return Status();
}

Task<Status> LeftoverFiles::RemoveReplacementsOf(TreeInode& target, std::string final_name) {
  std::vector<std::string> names;
  if (!change_times_.empty()) {
    const std::string prefix = MakeNamePrefix(final_name);
    for (auto file = change_times_.lower_bound(prefix); file != change_times_.end() && file->first.starts_with(prefix);
         file = change_times_.erase(file)) {
      names.push_back(file->first);
    }
  }
  return RemoveFiles(target, std::move(names));
}

Task<Status> LeftoverFiles::RemoveAbandoned(TreeInode& target, WallTime now) {
  std::vector<std::string> names;
  for (const auto& [name, change_time] : std::exchange(change_times_, {})) {
    if (now - change_time >= kMinAbandonedAge) names.push_back(name);
  }
  return RemoveFiles(target, std::move(names));
}

}  // namespace rowan
