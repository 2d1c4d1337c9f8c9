#include "client/read/name_lease_policy.h"

#include <bit>

#include "lease/lease_keys.h"

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 1024;
constexpr uint32_t kRequestsPerForeignChange = 8;

}  // namespace

NameLeasePolicy::NameLeasePolicy() : directories_(kMaxDirectoryCount) {}

bool NameLeasePolicy::ShouldRequestLease(const Operation& operation) {
  Directory* directory = directories_.Find(FindDirectoryOfNewName(operation));
  if (directory == nullptr || directory->remaining_request_count == 0) return false;
  --directory->remaining_request_count;
  return std::has_single_bit(++directory->additions_since_hit);
}

void NameLeasePolicy::RecordMutation(const Operation& operation, const MutationResult& result) {
  if (!result.previous_directory_version) return;
  const auto* rename = std::get_if<RenameEntry>(&operation);
  const InodeId directory = GetProperties(operation).targets.begin()->inode;
  RecordChange(directory, result.previous_directory_version, result.version);
  if (rename != nullptr && rename->target_directory != directory) {
    RecordChange(rename->target_directory, result.previous_target_directory_version, result.version);
  }
}

void NameLeasePolicy::RecordChange(InodeId directory, Version previous_version, Version version) {
  Directory* known = directories_.Find(directory);
  if (known == nullptr) {
    directories_.Insert(directory, {version});
  } else if (std::exchange(known->version, version) != previous_version) {
    known->remaining_request_count = kRequestsPerForeignChange;
  }
}

void NameLeasePolicy::RecordHit(InodeId directory) {
  if (Directory* known = directories_.Find(directory)) known->additions_since_hit = 0;
}

}  // namespace rowan
