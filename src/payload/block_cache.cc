#include "payload/block_cache.h"

#include "payload/block_checksums.h"

namespace rowan {

BlockCache::Key BlockCache::MakeKey(const ObjectId& object, uint32_t end_offset) {
  return {object.sequence, object.generation.value(), object.volume.value(), end_offset};
}

size_t BlockCache::GetCost(const Run& run) { return run.data->size() + sizeof(Run) + 2 * sizeof(Key); }

std::pair<std::shared_ptr<BlockCache::Run>, bool> BlockCache::FindOrReserve(const ObjectRange& range) {
  const uint32_t begin = range.offset - range.offset % kChecksumBlockBytes;
  uint32_t end =
      std::min<uint32_t>(CountBlocks(range.offset + range.length) * kChecksumBlockBytes, begin + kMaxRunBytes);
  const auto next = runs_.upper_bound(MakeKey(range.object, range.offset));
  if (next != runs_.end() && next->first == MakeKey(range.object, next->first.end_offset)) {
    Run& run = *next->second;
    if (run.range.offset <= range.offset) {
      if (!run.is_pending) Protect(run);
      return {next->second, false};
    }
    end = std::min(end, run.range.offset);
  }
  auto run = std::make_shared<Run>();
  run->range = {range.object, begin, end - begin};
  runs_.emplace_hint(next, MakeKey(range.object, end), run);
  return {std::move(run), true};
}

void BlockCache::Complete(const std::shared_ptr<Run>& run, Result<Buffer> data) {
  run->data = std::move(data);
  run->is_pending = false;
  run->completed.NotifyAll();
  if (!run->data.ok()) return Erase(*run);
  unprotected_runs_.push_back(*run);
  size_bytes_ += GetCost(*run);
  while (size_bytes_ > capacity_bytes_) {
    Run& victim = unprotected_runs_.front();
    victim.unlink();
    size_bytes_ -= GetCost(victim);
    Erase(victim);
  }
}

void BlockCache::Protect(Run& run) {
  run.unlink();
  protected_runs_.push_back(run);
  if (std::exchange(run.is_protected, true)) return;
  protected_bytes_ += GetCost(run);
  while (protected_bytes_ > capacity_bytes_ / 4 * 3) {
    Run& demoted = protected_runs_.front();
    demoted.unlink();
    demoted.is_protected = false;
    protected_bytes_ -= GetCost(demoted);
    unprotected_runs_.push_back(demoted);
  }
}

void BlockCache::Erase(const Run& run) { runs_.erase(MakeKey(run.range.object, run.range.offset + run.range.length)); }

}  // namespace rowan
