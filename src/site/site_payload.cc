#include "site/site_payload.h"

#include "base/log.h"
#include "payload/block_checksums.h"

namespace rowan {
namespace {

constexpr char kDirectory[] = "objects";
constexpr size_t kMaxConcurrentRepairs = 8;
// The rest of the file system is for the maps.
constexpr uint64_t kDefaultCapacityPercent = 80;

}  // namespace

SitePayload::SitePayload(NodeContext context, const SiteOptions& options, std::unique_ptr<ObjectLog> log)
    : metrics_(context.runtime.metrics()),
      log_(std::move(log)),
      reader_(context, options.payload),
      store_health_(context, options.staging_reads),
      stores_(context, options.staging_reads, store_health_) {
  reader_.SetLocalSource(std::bind_front(&SitePayload::ReadBlocksForHost, this));
}

Task<Result<std::unique_ptr<SitePayload>>> SitePayload::Open(NodeContext context, const SiteOptions& options) {
  ObjectLogOptions log_options = options.object_log;
  log_options.capacity_bytes = options.capacity_bytes;
  if (log_options.capacity_bytes == 0) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await context.runtime.disk().GetSpace());
    log_options.capacity_bytes = space.total_bytes / 100 * kDefaultCapacityPercent;
  }
  ROWAN_CO_ASSIGN_OR_RETURN(auto log, co_await ObjectLog::Open(context.runtime, kDirectory, log_options));
  co_return std::unique_ptr<SitePayload>(new SitePayload(context, options, std::move(log)));
}

bool SitePayload::HasPrefix(const ObjectId& object, uint32_t length) {
  const Result<uint32_t> size = log_->GetObjectSize(object);
  return size.ok() && *size >= length;
}

bool SitePayload::HasSpaceFor(uint32_t length) const {
  const ObjectLogUsage usage = log_->GetUsage();
  return usage.live_bytes + GetEncodedSize(length) <= usage.capacity_bytes;
}

Task<Result<Buffer>> SitePayload::ReadStagedPrefix(ObjectId object, uint32_t length) {
  return ReadStagedBlocks(object, 0, CountBlocks(length));
}

Task<Result<Buffer>> SitePayload::ReadStoredPrefix(ObjectId object, uint32_t length) {
  return stores_.ReadBlocks(object, 0, CountBlocks(length));
}

Task<Result<Buffer>> SitePayload::ReadStagedBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
  Result<Buffer> blocks = co_await log_->ReadBlocks(object, first_block, block_count);
  if (blocks.ok() && CountBlocks(GetDecodedSize(blocks->size())) == block_count) co_return blocks;
  if (blocks.code() == ErrorCode::kCorrupt || blocks.code() == ErrorCode::kIoError) {
    if (!repairing_objects_.contains(object)) LogWarning("staged object {} is damaged: {}", object, blocks.status());
    StartRepair(object);
  }
  co_return MakeError(ErrorCode::kNotFound, "no staged copy has the blocks {} to {} of object {}", first_block,
                      first_block + block_count - 1, object);
}

Task<Result<Buffer>> SitePayload::ReadBlocksForHost(ObjectId object, uint32_t first_block, uint32_t block_count) {
  Result<Buffer> blocks = co_await ReadStagedBlocks(object, first_block, block_count);
  if (blocks.ok()) co_return blocks;
  ++metrics_.GetValue("site_store_reads_total");
  if (HasSpaceFor(kMaxObjectBytes)) StartRepair(object);
  co_return blocks;
}

// After a refusal or a failure, the next read of the copy tries again.
void SitePayload::StartRepair(const ObjectId& object) {
  if (repairing_objects_.size() < kMaxConcurrentRepairs && repairing_objects_.insert(object).second) {
    repairs_.Spawn(RepairCopy(object));
  }
}

// Copies the whole object, so that it never shortens a prefix that staging writes meanwhile.
Task<> SitePayload::RepairCopy(ObjectId object) {
  const Result<Buffer> blocks = co_await ReadStoredPrefix(object, kMaxObjectBytes);
  if (blocks.ok() && (co_await log_->PutBlocks(object, *blocks, PutKind::kRepair)).ok()) {
    ++metrics_.GetValue("site_repaired_objects_total");
  }
  repairing_objects_.erase(object);
}

}  // namespace rowan
