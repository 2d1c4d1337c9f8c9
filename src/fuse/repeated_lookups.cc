#include "fuse/repeated_lookups.h"

#include <algorithm>

#include "fuse/kernel_stack.h"

namespace rowan {
namespace {

constexpr size_t kMaxNameCount = 4096;
constexpr size_t kMaxThreadCount = 1024;
// A thread that was killed between the two lookups leaves its answer behind, and its id can be reused.
constexpr Duration kAnswerLifetime = 100ms;

}  // namespace

RepeatedLookups::RepeatedLookups(PosixRuntime& runtime, ViewReader& reader, bool uses_kernel_cache)
    : runtime_(runtime),
      reader_(reader),
      uses_kernel_cache_(uses_kernel_cache),
      max_inodes_(kMaxNameCount),
      answers_(kMaxThreadCount) {}

std::optional<Result<Attributes>> RepeatedLookups::TakeAnswer(pid_t thread_id, const LookupQuery& lookup) {
  KeptAnswer* const found = answers_.Find(thread_id);
  if (found == nullptr) return std::nullopt;
  KeptAnswer kept = std::move(*found);
  answers_.Erase(thread_id);
  if (kept.name != Name(lookup.directory, lookup.name) || runtime_.Now() > kept.expiry_time) return std::nullopt;
  return std::move(kept.answer);
}

Task<Result<Attributes>> RepeatedLookups::RunLookup(pid_t thread_id, LookupQuery lookup) {
  Name name(lookup.directory, lookup.name);
  const InodeId* const known_inode = max_inodes_.Find(name);
  const InodeId max_inode = known_inode != nullptr ? *known_inode : InodeId();
  const Result<Attributes> answer = co_await reader_.RunQuery(std::move(lookup));
  if (answer.ok() ? answer->inode <= max_inode : answer.code() != ErrorCode::kNotFound) co_return answer;
  if (answer.ok()) RecordInode(name, answer->inode);
  if (!max_inode || thread_id == 0 || uses_kernel_cache_) co_return answer;
  // So that the later lookups of an absent name cost no inspection.
  if (!answer.ok()) max_inodes_.Erase(name);
  if ((co_await FindStackOfDirectoryRequest(runtime_, thread_id)).Contains("fuse_dentry_revalidate")) {
    answers_.Insert(thread_id, {std::move(name), answer, runtime_.Now() + kAnswerLifetime});
  }
  co_return answer;
}

void RepeatedLookups::RecordInode(const Name& name, InodeId inode) {
  const InodeId* const known_inode = max_inodes_.Find(name);
  max_inodes_.Insert(name, known_inode != nullptr ? std::max(*known_inode, inode) : inode);
}

void RepeatedLookups::RecordMutation(const Operation& operation, const MutationResult& result) {
  const auto* rename = std::get_if<RenameEntry>(&operation);
  // The result of an exchange names only one of its inodes.
  const bool is_inode_known = result.attributes && (rename == nullptr || rename->mode != RenameMode::kExchange);
  for (const OperationTarget& target : GetProperties(operation).targets) {
    if (target.kind != OperationTarget::kEntry) continue;
    RecordInode({target.inode, std::string(target.name)},
                is_inode_known ? result.attributes->inode : InodeId(UINT64_MAX));
  }
}

}  // namespace rowan
