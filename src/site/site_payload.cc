#include "site/site_payload.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr char kDirectory[] = "objects";
constexpr size_t kMaxConcurrentRepairs = 32;
// A full site admits an object for a shorter read only if it is among the last kRecentMissCount that have missed.
constexpr size_t kMinAdmittedReadBytes = 128 * kKiB;
constexpr size_t kRecentMissCount = 16384;
// An upper bound on what the log adds to an object's blocks.
constexpr uint64_t kRecordOverheadBytes = 4 * kKiB;
// The rest of the file system is for the maps.
constexpr uint64_t kDefaultCapacityPercent = 80;
// A prefix is one read. From this share of needed blocks on, it also keeps the two roots within 3x the changed bytes.
constexpr uint32_t kMinPrefixPercent = 80;
// No attachment reaches this sequence number.
constexpr uint64_t kSparseSequenceFlag = uint64_t{1} << 63;

ObjectId GetSparseId(ObjectId object) {
  object.sequence |= kSparseSequenceFlag;
  return object;
}

bool HasBlockCount(const Result<Buffer>& blocks, uint32_t block_count) {
  return blocks.ok() && CountBlocks(GetDecodedSize(blocks->size())) == block_count;
}

Task<Result<Buffer>> ConcatenateReads(std::vector<Task<Result<Buffer>>> reads) {
  BufferList data;
  for (const Result<Buffer>& part : co_await RunAll(std::move(reads))) {
    ROWAN_CO_RETURN_IF_ERROR(part);
    data.Append(*part);
  }
  co_return data.Flatten();
}

}  // namespace

SitePayload::SitePayload(NodeContext context, const SiteOptions& options, std::unique_ptr<ObjectLog> log,
                         Callbacks callbacks)
    : runtime_(context.runtime),
      max_repair_wait_(options.payload.max_hedge_delay),
      metrics_(context.runtime.metrics()),
      log_(std::move(log)),
      callbacks_(std::move(callbacks)),
      store_health_(context, SiteOptions::kStagingReads),
      stores_(context, SiteOptions::kStagingReads, store_health_),
      recent_misses_(kRecentMissCount),
      replacement_limiter_(context.runtime, options.staging_bytes_per_second) {}

Task<Result<std::unique_ptr<SitePayload>>> SitePayload::Open(NodeContext context, const SiteOptions& options,
                                                             Callbacks callbacks) {
  ObjectLogOptions log_options = options.object_log;
  log_options.capacity_bytes = options.capacity_bytes;
  if (log_options.capacity_bytes == 0) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await context.runtime.disk().GetSpace());
    log_options.capacity_bytes = space.total_bytes / 100 * kDefaultCapacityPercent;
  }
  ROWAN_CO_ASSIGN_OR_RETURN(auto log, co_await ObjectLog::Open(context.runtime, kDirectory, log_options));
  co_return std::unique_ptr<SitePayload>(new SitePayload(context, options, std::move(log), std::move(callbacks)));
}

ObjectId SitePayload::GetCopiedObject(ObjectId log_object) {
  log_object.sequence &= ~kSparseSequenceFlag;
  return log_object;
}

bool SitePayload::HasPrefix(const ObjectId& object, const BlockSet& blocks) {
  const Result<uint32_t> size = log_->GetObjectSize(object);
  return size.ok() && CountBlocks(*size) >= blocks.GetEndIndex();
}

bool SitePayload::HasSpaceFor(uint64_t length) const {
  const ObjectLogUsage usage = log_->GetUsage();
  return usage.live_bytes + GetEncodedSize(length) <= usage.capacity_bytes;
}

Task<BlockSet> SitePayload::SelectBlocksToStage(ObjectId object, BlockSet needed_blocks) {
  if (HasPrefix(object, needed_blocks)) co_return BlockSet();
  BlockSet blocks = co_await ReadSparseBitmap(object);
  const uint32_t staged_count = blocks.GetCount();
  blocks.Add(needed_blocks);
  if (blocks.GetCount() == staged_count) co_return BlockSet();
  if (100 * blocks.GetCount() >= kMinPrefixPercent * blocks.GetEndIndex()) {
    blocks.Add(BlockRun{0, blocks.GetEndIndex()});
  }
  co_return blocks;
}

Task<Status> SitePayload::PutCopy(ObjectId object, BlockSet blocks, Buffer data) {
  if (blocks.IsPrefix()) co_return co_await log_->PutBlocks(object, std::move(data), PutKind::kNew);
  std::string_view remaining = data.view();
  for (const BlockRun run : blocks.ListRuns()) {
    const std::string_view run_data = remaining.substr(0, run.block_count * kEncodedBlockBytes);
    ROWAN_CO_RETURN_IF_ERROR(VerifyBlocks(object, run.first_block, run_data));
    remaining.remove_prefix(run_data.size());
  }
  blocks.bitmap.resize(BlockSet::kMaxBitmapBytes);
  BufferList copy(Buffer::Copy(blocks.bitmap));
  copy.Append(std::move(data));
  co_return co_await log_->Put(GetSparseId(object), copy);
}

Status SitePayload::DeleteCopy(const ObjectId& object) {
  ROWAN_RETURN_IF_ERROR(log_->Delete(object));
  return log_->Delete(GetSparseId(object));
}

Task<Result<Buffer>> SitePayload::ReadStagedBlocks(ObjectId object, BlockSet blocks) {
  std::vector<Task<Result<Buffer>>> reads;
  for (const BlockRun run : blocks.ListRuns()) reads.push_back(ReadStagedRun(object, run));
  return ConcatenateReads(std::move(reads));
}

Task<Result<Buffer>> SitePayload::ReadStoredBlocks(ObjectId object, BlockSet blocks) {
  std::vector<Task<Result<Buffer>>> reads;
  for (const BlockRun run : blocks.ListRuns()) {
    reads.push_back(stores_.ReadBlocks(object, run.first_block, run.block_count));
  }
  return ConcatenateReads(std::move(reads));
}

Task<BlockSet> SitePayload::ReadSparseBitmap(ObjectId object) {
  const Result<BufferList> bitmap = co_await log_->ReadRange({GetSparseId(object), 0, BlockSet::kMaxBitmapBytes});
  co_return bitmap.ok() ? BlockSet{std::string(bitmap->Flatten().view())} : BlockSet();
}

// If the copy is replaced between the two reads, the writer's checksums show it.
Task<Result<Buffer>> SitePayload::ReadSparseRun(ObjectId object, BlockRun run) {
  const BlockSet blocks = co_await ReadSparseBitmap(object);
  ROWAN_CO_ASSIGN_OR_RETURN(const uint32_t size, log_->GetObjectSize(GetSparseId(object)));
  const uint32_t offset = BlockSet::kMaxBitmapBytes + blocks.CountBelow(run.first_block) * kEncodedBlockBytes;
  if (!blocks.Contains(run) || offset >= size) co_return MakeError(ErrorCode::kNotFound);
  const uint32_t length = std::min<uint32_t>(run.block_count * kEncodedBlockBytes, size - offset);
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList parts, co_await log_->ReadRange({GetSparseId(object), offset, length}));
  const Buffer data = parts.Flatten();
  ROWAN_CO_RETURN_IF_ERROR(VerifyBlocks(object, run.first_block, data.view()));
  co_return data;
}

Task<Result<Buffer>> SitePayload::ReadStagedRun(ObjectId object, BlockRun run) {
  const auto is_damaged = [](const Result<Buffer>& result) {
    return result.code() == ErrorCode::kCorrupt || result.code() == ErrorCode::kIoError;
  };
  Result<Buffer> blocks = co_await log_->ReadBlocks(object, run.first_block, run.block_count);
  if (!HasBlockCount(blocks, run.block_count) && !is_damaged(blocks)) blocks = co_await ReadSparseRun(object, run);
  if (HasBlockCount(blocks, run.block_count)) co_return blocks;
  if (is_damaged(blocks)) {
    if (!repairing_objects_.contains(object)) LogWarning("staged object {} is damaged: {}", object, blocks.status());
    StartRepair(object);
  }
  co_return MakeError(ErrorCode::kNotFound, "no staged copy has the blocks {} to {} of object {}", run.first_block,
                      run.first_block + run.block_count - 1, object);
}

Task<Result<Buffer>> SitePayload::ReadBlocksForHost(ObjectId object, uint32_t first_block, uint32_t block_count) {
  eviction_clock_.RecordRead(object);
  eviction_clock_.RecordRead(GetSparseId(object));
  Result<Buffer> staged = co_await ReadStagedRun(object, {first_block, block_count});
  if (staged.ok()) co_return staged;
  ++metrics_.GetValue("site_store_reads_total");
  if (AdmitMiss(object, block_count)) StartRepair(object);
  const auto repair = repairing_objects_.find(object);
  if (repair == repairing_objects_.end()) co_return staged;
  ROWAN_CO_ASSIGN_OR_RETURN(const Buffer blocks,
                            co_await RunWithTimeout(runtime_, max_repair_wait_, repair->second.Get()));
  if (CountBlocks(GetDecodedSize(blocks.size())) < first_block + block_count) co_return staged;
  const size_t offset = first_block * kEncodedBlockBytes;
  co_return blocks.Slice(offset, std::min(block_count * kEncodedBlockBytes, blocks.size() - offset));
}

bool SitePayload::AdmitMiss(const ObjectId& object, uint32_t block_count) {
  if (HasSpaceFor(kMaxObjectBytes) || block_count * kChecksumBlockBytes >= kMinAdmittedReadBytes ||
      recent_misses_.Find(object) != nullptr) {
    return true;
  }
  recent_misses_.Insert(object, {});
  return false;
}

// After a refusal or a failure, the next read of the copy tries again.
void SitePayload::StartRepair(const ObjectId& object) {
  if (repairing_objects_.size() >= kMaxConcurrentRepairs) return;
  if (const auto [repair, is_new] = repairing_objects_.try_emplace(object); is_new) {
    repairs_.Spawn(RepairCopy(object, repair->second));
  }
}

// Copies the whole object, so that it never shortens a prefix that staging writes meanwhile.
Task<> SitePayload::RepairCopy(ObjectId object, Future<Result<Buffer>> fetched_blocks) {
  const Result<Buffer> blocks = co_await stores_.ReadBlocks(object, 0, kMaxObjectBlocks);
  fetched_blocks.Set(blocks);
  const bool is_replacement = blocks.ok() && !HasSpaceFor(reserved_bytes_ + blocks->size());
  if (blocks.ok() && (co_await EvictAndPut(object, *blocks)).ok()) {
    ++metrics_.GetValue("site_repaired_objects_total");
    callbacks_.record_presence(object, true);
  }
  // The object's last release may have been dropped meanwhile.
  if (!callbacks_.may_be_referenced(object)) std::ignore = DeleteCopy(object);
  // The wait counts towards kMaxConcurrentRepairs, which so bounds the traffic of a working set that does not fit.
  if (is_replacement) co_await replacement_limiter_.Acquire(blocks->size());
  repairing_objects_.erase(object);
}

Task<Status> SitePayload::EvictAndPut(ObjectId object, Buffer blocks) {
  const uint64_t record_bytes = blocks.size() + kRecordOverheadBytes;
  if (reserved_bytes_ + record_bytes > log_->GetUsage().capacity_bytes) {
    co_return MakeError(ErrorCode::kNoSpace, "no eviction can free {} bytes", record_bytes);
  }
  reserved_bytes_ += record_bytes;
  const absl::Cleanup release = [this, record_bytes] { reserved_bytes_ -= record_bytes; };
  while (true) {
    const Semaphore::Permit lock = co_await eviction_mutex_.Acquire();
    const ObjectLogUsage usage = log_->GetUsage();
    const uint64_t required_bytes = usage.live_bytes + reserved_bytes_;
    if (required_bytes <= usage.capacity_bytes) break;
    ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t freed_bytes,
                              co_await eviction_clock_.EvictCopies(required_bytes - usage.capacity_bytes));
    metrics_.GetValue("site_evicted_bytes_total") += freed_bytes;
    co_await runtime_.Yield();
  }
  co_return co_await log_->PutBlocks(object, std::move(blocks), PutKind::kRepair);
}

}  // namespace rowan
