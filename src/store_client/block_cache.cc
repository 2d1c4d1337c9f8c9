#include "store_client/block_cache.h"

#include <algorithm>

#include "payload/block_checksums.h"

namespace rowan {
namespace {

// A miss is remembered for about as many misses as half of the cache has blocks.
constexpr size_t kBytesPerRecentMiss = 2 * kChecksumBlockBytes;
constexpr size_t kMaxRecentMissCount = 1 << 20;
// Of one gateway; about half a second of writes under the peak load.
constexpr uint64_t kRecentObjectCount = 128;
constexpr ptrdiff_t kMaxRunCountPerLongRun = 16;

}  // namespace

bool BlockCache::IsRecentlyWritten(const ObjectId& object) {
  // A coded object has large writes, whose blocks are rarely hot.
  if (object.placement.is_coded()) return false;
  NewestObject& newest = newest_objects_[object.generation.value() % newest_objects_.size()];
  if (newest.generation != object.generation || newest.sequence < object.sequence) {
    newest = {object.generation, object.sequence};
  }
  return newest.sequence - object.sequence < kRecentObjectCount;
}

bool BlockCache::Admit(const ObjectRange& range) {
  if (size_bytes() + 2 * kMaxRunBytes < capacity_bytes_) return true;
  if (IsRecentlyWritten(range.object)) return true;
  recent_misses_.resize(std::clamp<size_t>(capacity_bytes_ / kBytesPerRecentMiss, 1, kMaxRecentMissCount));
  const uint64_t hash = HashObjectId(range.object) + range.offset / kChecksumBlockBytes;
  const auto fingerprint = static_cast<uint16_t>(hash >> 48);
  return std::exchange(recent_misses_[hash % recent_misses_.size()], fingerprint) == fingerprint;
}

size_t BlockCache::GetCost(const Run& run) { return run.data->size() + sizeof(Run) + 2 * sizeof(ObjectId); }

BlockCache::Lookup BlockCache::FindOrReserve(const ObjectRange& range, Admission admission) {
  const uint32_t begin = range.offset - range.offset % kChecksumBlockBytes;
  uint32_t end =
      std::min<uint32_t>(CountBlocks(range.offset + range.length) * kChecksumBlockBytes, begin + kMaxRunBytes);
  if (range.length >= kMinStreamedRunBytes) EvictIfFragmented({range.object, begin, end - begin});
  size_t index = 0;
  if (const auto object = runs_.find(range.object); object != runs_.end()) {
    const auto& runs = object->second;
    index = std::ranges::upper_bound(runs, range.offset, {}, &RunReference::end_offset) - runs.begin();
    if (index < runs.size() && runs[index].offset <= range.offset) {
      const std::shared_ptr<Run>& run = runs[index].run;
      if (!run->is_pending) Protect(*run);
      return {run->is_pending ? RunState::kPending : RunState::kComplete, run};
    }
    if (index < runs.size() && runs[index].offset < end) {
      end = runs[index].offset;
      admission = Admission::kAlways;
    }
  }
  if (admission == Admission::kIfRepeated && !Admit(range)) return {RunState::kNotAdmitted};
  auto run = std::make_shared<Run>();
  run->range = {range.object, begin, end - begin};
  auto& runs = runs_[range.object];
  runs.insert(runs.begin() + index, {begin, end, run});
  return {RunState::kReserved, std::move(run)};
}

void BlockCache::Complete(const std::shared_ptr<Run>& run, Result<Buffer> data, bool is_write) {
  run->data = std::move(data);
  run->is_pending = false;
  if (!run->data.ok()) return Erase(*run);
  MoveToSegment(*run,
                !is_write && run->data->size() >= kMinStreamedRunBytes ? Segment::kStreamed : Segment::kUnprotected);
  while (GetQueue(Segment::kStreamed).size_bytes > max_streamed_bytes_) {
    EvictOldest(Segment::kStreamed);
  }
  // The other two segments together never exceed the capacity.
  while (size_bytes() > capacity_bytes_) EvictOldest(Segment::kUnprotected);
}

void BlockCache::MoveToSegment(Run& run, Segment segment) {
  if (run.is_linked()) GetQueue(run.segment).size_bytes -= GetCost(run);
  run.unlink();
  run.segment = segment;
  GetQueue(segment).runs.push_back(run);
  GetQueue(segment).size_bytes += GetCost(run);
}

void BlockCache::Protect(Run& run) {
  MoveToSegment(run, Segment::kProtected);
  for (Queue& queue = GetQueue(Segment::kProtected); queue.size_bytes > capacity_bytes_ / 4 * 3;) {
    MoveToSegment(queue.runs.front(), Segment::kUnprotected);
  }
}

void BlockCache::EvictIfFragmented(const ObjectRange& range) {
  const auto object = runs_.find(range.object);
  if (object == runs_.end()) return;
  const auto first = std::ranges::lower_bound(object->second, range.offset, {}, &RunReference::offset);
  const auto last =
      std::ranges::upper_bound(object->second, range.offset + range.length, {}, &RunReference::end_offset);
  if (last - first <= kMaxRunCountPerLongRun) return;
  for (const RunReference& reference : std::vector(first, last)) {
    if (!reference.run->is_pending) Evict(*reference.run);
  }
}

void BlockCache::Evict(Run& victim) {
  victim.unlink();
  GetQueue(victim.segment).size_bytes -= GetCost(victim);
  Erase(victim);
}

void BlockCache::Erase(const Run& run) {
  const auto object = runs_.find(run.range.object);
  auto& runs = object->second;
  runs.erase(std::ranges::upper_bound(runs, run.range.offset, {}, &RunReference::end_offset));
  if (runs.empty()) runs_.erase(object);
}

}  // namespace rowan
