#include "client/read/follow_up_policy.h"

#include <sys/stat.h>

#include <bit>

#include "lease/lease_keys.h"

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 1024;
constexpr size_t kMaxLogCount = 256;
constexpr uint32_t kRequestsPerForeignChange = 8;
constexpr uint32_t kMaxUnusedTargetCount = 2;
constexpr uint32_t kGuessesPerRename = 64;

}  // namespace

FollowUpPolicy::FollowUpPolicy() : directories_(kMaxDirectoryCount), logs_(kMaxLogCount) {}

void FollowUpPolicy::RequestLeases(Mutation& mutation) {
  const Operation& operation = mutation.operation;
  if (!HasFollowUpQueries(operation)) return;
  if (const auto* append = std::get_if<WriteData>(&operation)) {
    const bool* was_read = logs_.Find(append->inode);
    mutation.requests_leases = was_read != nullptr && *was_read;
    logs_.Insert(append->inode, false);
    return;
  }
  mutation.requests_leases = mutation.accepts_partial_files = true;
  mutation.requests_name_lease = ShouldRequestNameLease(operation);
  if (const auto* create = std::get_if<CreateInode>(&operation); create != nullptr && S_ISREG(create->mode)) {
    mutation.expected_rename_target = GuessRenameTarget(create->name);
  }
  if (const auto* rename = std::get_if<RenameEntry>(&operation)) {
    const Directory* directory = directories_.Find(rename->target_directory);
    mutation.accepts_partial_files =
        directory == nullptr || directory->renames_since_target_lookup < kMaxUnusedTargetCount;
  }
}

bool FollowUpPolicy::ShouldRequestNameLease(const Operation& operation) {
  Directory* directory = directories_.Find(FindDirectoryOfNewName(operation));
  if (directory == nullptr || directory->remaining_request_count == 0) return false;
  --directory->remaining_request_count;
  return std::has_single_bit(++directory->additions_since_hit);
}

std::string FollowUpPolicy::GuessRenameTarget(const std::string& name) {
  auto& [prefix, suffix_start, suffix_length, remaining_guess_count] = temporary_name_;
  if (remaining_guess_count == 0 || name.size() <= prefix.size() + suffix_length || !name.starts_with(prefix) ||
      (suffix_length > 0 && name[name.size() - suffix_length] != suffix_start)) {
    return {};
  }
  --remaining_guess_count;
  return name.substr(prefix.size(), name.size() - prefix.size() - suffix_length);
}

void FollowUpPolicy::RecordMutation(const Operation& operation, const MutationResult& result) {
  if (!result.previous_directory_version) return;
  const InodeId directory = GetProperties(operation).targets.begin()->inode;
  RecordChange(directory, result.previous_directory_version, result.version);
  const auto* rename = std::get_if<RenameEntry>(&operation);
  if (rename == nullptr) return;
  if (rename->target_directory != directory) {
    RecordChange(rename->target_directory, result.previous_target_directory_version, result.version);
  }
  RecordRename(*rename);
}

void FollowUpPolicy::RecordRename(const RenameEntry& rename) {
  Directory& directory = *directories_.Find(rename.target_directory);
  directory.last_rename_target = rename.target_name;
  ++directory.renames_since_target_lookup;
  const std::string& source = rename.source_name;
  const size_t prefix_length = source.find(rename.target_name);
  if (prefix_length == source.npos || rename.source_directory != rename.target_directory) return;
  const size_t suffix_index = prefix_length + rename.target_name.size();
  temporary_name_ = {source.substr(0, prefix_length), source[suffix_index], source.size() - suffix_index,
                     kGuessesPerRename};
}

void FollowUpPolicy::RecordChange(InodeId directory, Version previous_version, Version version) {
  Directory* known = directories_.Find(directory);
  if (known == nullptr) {
    directories_.Insert(directory, {version});
  } else if (std::exchange(known->version, version) != previous_version) {
    known->remaining_request_count = kRequestsPerForeignChange;
  }
}

void FollowUpPolicy::RecordQuery(const Query& query) {
  if (const auto* lookup = std::get_if<LookupQuery>(&query)) {
    Directory* directory = directories_.Find(lookup->directory);
    if (directory != nullptr && directory->last_rename_target == lookup->name) {
      directory->renames_since_target_lookup = 0;
    }
  } else if (const auto* get = std::get_if<GetAttributesQuery>(&query); get != nullptr && !get->is_for_traversal) {
    if (bool* was_read = logs_.Find(get->inode)) *was_read = true;
  }
}

void FollowUpPolicy::RecordNameLeaseHit(InodeId directory) {
  if (Directory* known = directories_.Find(directory)) known->additions_since_hit = 0;
}

}  // namespace rowan
