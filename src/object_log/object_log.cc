#include "object_log/object_log.h"

#include "base/log.h"
#include "object_log/log_compactor.h"
#include "object_log/read_watchdog.h"
#include "object_log/recent_puts.h"

namespace rowan {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kMaxCompactionPause = 50ms;
// How long a put waits for the writer's queue or for compaction.
constexpr Duration kAdmissionTimeout = 1500ms;
constexpr Duration kLookupTimeout = 1s;
constexpr size_t kMaxQueuedBatches = 16;
// A checkpoint blocks the loop for about 4 ms per MiB.
constexpr size_t kMaxDirtyIndexBytes = 2 * kMiB;

}  // namespace

struct ObjectLog::State {
  State(Runtime& runtime, const std::string& directory, ObjectLogOptions log_options)
      : runtime(runtime),
        directory(directory),
        options(log_options),
        segments(runtime, directory + "/segments"),
        index(runtime, directory + "/index", options.index_cache_entries),
        writer(runtime, options, segments, index),
        budget(runtime, options, segments, index),
        compactor(runtime, options, segments, index, writer, budget) {}

  Status GetStatus() {
    if (!is_recovering && index.status().ok()) return {};
    if (!is_recovering) RequestMaintenance();
    return MakeError(ErrorCode::kUnavailable, "the index of {:?} is being recovered", directory);
  }

  void RequestMaintenance() {
    is_maintenance_requested = true;
    maintenance_requested.NotifyAll();
  }

  Task<Status> Recover() {
    const bool is_corrupt = index.status().code == ErrorCode::kCorrupt;
    is_recovering = true;
    const Semaphore::Permit suspension = co_await writer.Suspend();
    compactor.AbandonRound();
    segments.ClearSpares();
    Status status = is_corrupt ? index.status() : co_await LoadIndex();
    if (status.code == ErrorCode::kCorrupt) {
      LogWarning("rebuilding the index of {:?} from its segments: {}", directory, status);
      ++runtime.metrics().GetValue("object_log_index_rebuilds_total");
      ROWAN_CO_RETURN_IF_ERROR(co_await index.Destroy());
      status = co_await LoadIndex();
    }
    is_recovering = !status.ok();
    co_return status;
  }

  Task<Status> LoadIndex() {
    ROWAN_CO_RETURN_IF_ERROR(co_await index.Open());
    for (const auto& [number, live_bytes] : index.live_bytes_by_segment()) {
      if (!segments.segments().contains(number)) {
        co_return MakeError(ErrorCode::kCorrupt, "segment {} is missing", number);
      }
    }
    const ReplayStart start = index.replay_start();
    segments.RaiseNextNumber(start.first_new_segment);
    for (const auto& [number, offset] : start.active_positions) {
      if (segments.segments().contains(number)) ROWAN_CO_RETURN_IF_ERROR(co_await ReplaySegment(number, offset));
    }
    index.SetReplayStart({start.first_new_segment});
    for (auto next = segments.segments().lower_bound(start.first_new_segment); next != segments.segments().end();
         ++next) {
      ROWAN_CO_RETURN_IF_ERROR(co_await ReplaySegment(next->first, 0));
      index.SetReplayStart({next->first + 1});
      if (IsCheckpointDue()) std::ignore = co_await Checkpoint();
    }
    co_return index.status();
  }

  // A record with a damaged block is skipped. Nearly always it is from a torn batch, which was not acknowledged.
  Task<Status> ReplaySegment(SegmentNumber number, uint64_t offset) {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await segments.Open(number));
    // After the death of a process, its last batch may be only in the page cache.
    if (const Status status = co_await file->Sync(); !status.ok()) {
      segments.Close(number);
      co_return status;
    }
    SegmentScanner scanner(file, number, segments.segments().at(number).salt, offset);
    while (true) {
      ROWAN_CO_ASSIGN_OR_RETURN(const std::optional<LogRecord> record, co_await scanner.FindNextRecord());
      if (!record) co_return index.status();
      ROWAN_CO_ASSIGN_OR_RETURN(const Buffer blocks, co_await scanner.ReadBlocks(record->location));
      ROWAN_CO_RETURN_IF_ERROR(co_await index.Preload([&] { index.TouchEntries(record->object); }));
      if (VerifyBlocks(record->object, 0, blocks.view()).ok()) index.Insert(*record);
      bytes_since_checkpoint += blocks.size();
      runtime.metrics().GetValue("object_log_replayed_bytes_total") += blocks.size();
    }
  }

  bool IsCheckpointDue() const {
    return bytes_since_checkpoint >= options.checkpoint_bytes || index.GetDirtyBytes() >= kMaxDirtyIndexBytes;
  }

  Task<Status> Checkpoint() {
    bytes_since_checkpoint = 0;
    last_checkpoint_time = runtime.Now();
    return index.Checkpoint();
  }

  Task<> RefreshBudget() {
    co_await budget.Refresh();
    writer.set_segment_bytes(budget.GetSegmentBytes());
  }

  // Returns true if there may be more to do at once.
  Task<Result<bool>> RunMaintenanceStep(bool is_urgent) {
    const Semaphore::Permit permit = co_await maintenance_mutex.Acquire();
    if (is_recovering || !index.status().ok()) ROWAN_CO_RETURN_IF_ERROR(co_await Recover());
    co_await RefreshBudget();
    const Result<bool> has_compacted = co_await compactor.RunStep(is_urgent);
    if (is_urgent && has_compacted.ok() && !*has_compacted) ++exhausted_compaction_count;
    writer.batch_completed().NotifyAll();
    if (index.is_dirty() && ((is_urgent && !compactor.is_in_round()) || IsCheckpointDue() ||
                             runtime.Now() >= last_checkpoint_time + options.checkpoint_interval)) {
      ROWAN_CO_RETURN_IF_ERROR(co_await Checkpoint());
    }
    co_return has_compacted;
  }

  // Leaves the disk and the loop to requests for as long as the debt allows.
  Task<> PauseCompaction(Duration step_duration) {
    const auto pause = std::chrono::duration_cast<Duration>(step_duration * (1 / budget.GetDutyCycle() - 1));
    if (!is_put_blocked && pause > Duration::zero()) co_await runtime.Sleep(std::min(pause, kMaxCompactionPause));
  }

  Task<> RunMaintenance() {
    Backoff backoff(runtime, 20ms, kMaintenanceInterval);
    Status last_status;
    while (true) {
      is_maintenance_requested = false;
      const TimePoint start_time = runtime.Now();
      const Result<bool> has_more_work = co_await RunMaintenanceStep(std::exchange(is_put_blocked, false));
      if (!has_more_work.ok() && has_more_work.code() != last_status.code) {
        LogWarning("cannot maintain {:?}: {}", directory, has_more_work.status());
      }
      last_status = has_more_work.status();
      if (!has_more_work.ok()) {
        co_await backoff.Wait();
        continue;
      }
      backoff.Reset();
      if (compactor.is_in_round()) co_await PauseCompaction(runtime.Now() - start_time);
      if (*has_more_work) continue;
      co_await runtime.Sleep(10ms);  // Bounds the rate of requests that find nothing to do.
      if (!is_maintenance_requested) {
        co_await WaitUntil(runtime, maintenance_requested, runtime.Now() + kMaintenanceInterval);
      }
    }
  }

  // Returns kWouldBlock if the put must wait.
  Status CheckAdmission(uint64_t size, PutKind kind) {
    ROWAN_RETURN_IF_ERROR(GetStatus());
    const uint64_t limit = budget.GetLiveBytesLimit(kind);
    if (index.live_bytes() + size > limit) {
      return MakeError(ErrorCode::kNoSpace, "no space for {} bytes: {} of {} are in use", size, index.live_bytes(),
                       limit);
    }
    if (!compactor.HasCapacity(size)) {
      is_put_blocked = true;
      RequestMaintenance();
      return MakeError(ErrorCode::kWouldBlock);
    }
    const bool must_wait = index.live_bytes() + writer.queued_bytes() + size > limit ||
                           writer.queued_bytes() >= kMaxQueuedBatches * options.max_batch_bytes;
    return must_wait ? MakeError(ErrorCode::kWouldBlock) : Status();
  }

  Task<Status> Append(ObjectId object, Buffer blocks, PutKind kind) {
    if (blocks.empty() || blocks.size() > GetEncodedSize(kMaxObjectBytes)) {
      co_return MakeError(ErrorCode::kInvalidArgument, "object {} has {} bytes; expected 1 to {}", object,
                          GetDecodedSize(blocks.size()), kMaxObjectBytes);
    }
    const uint64_t size = kRecordHeaderBytes + blocks.size();
    const TimePoint deadline = runtime.Now() + kAdmissionTimeout;
    Status admission = CheckAdmission(size, kind);
    // A relocation frees more than it takes.
    if ((admission.ok() || admission.code == ErrorCode::kWouldBlock) && kind != PutKind::kRelocation) {
      if (const Duration delay = budget.ReservePutDelay(size, compactor.GetQueuedPutBytes());
          delay > Duration::zero()) {
        co_await runtime.Sleep(delay);
        admission = CheckAdmission(size, kind);
      }
    }
    const uint64_t initial_exhausted_count = exhausted_compaction_count;
    while (admission.code == ErrorCode::kWouldBlock) {
      // Padding, and garbage that is too sparse to compact, can fill the log while its live bytes are below the limit.
      if (exhausted_compaction_count > initial_exhausted_count && writer.queued_bytes() == 0) {
        co_return MakeError(ErrorCode::kNoSpace, "no space for {} bytes: the segments have {}", size,
                            segments.total_bytes());
      }
      if (!co_await WaitUntil(runtime, writer.batch_completed(), deadline)) {
        co_return MakeOverloadError();
      }
      admission = CheckAdmission(size, kind);
    }
    ROWAN_CO_RETURN_IF_ERROR(admission);
    budget.RecordPut(size);
    // Free space is measured, and a checkpoint considered, for each segment and several times per checkpoint_bytes.
    const uint64_t step = std::min(options.checkpoint_bytes / 16 + 1, budget.GetSegmentBytes());
    if (bytes_since_checkpoint % step + size >= step) RequestMaintenance();
    bytes_since_checkpoint += size;
    const bool is_retained =
        options.retains_recent_puts && kind == PutKind::kNew && IsBulkObject(object, GetDecodedSize(blocks.size()));
    const bool bypasses_page_cache = kind == PutKind::kStandby || (is_retained && recent_puts.HasHighHitRate());
    const CachePolicy policy = bypasses_page_cache ? CachePolicy::kUncached : CachePolicy::kCached;
    const Status status =
        co_await writer.Append(object, blocks, std::nullopt, policy, /*is_survivor=*/kind == PutKind::kRelocation)
            .Take();
    if (status.ok() && is_retained) {
      recent_puts.Insert(object, std::move(blocks));
    }
    if (status.ok()) co_return status;
    RequestMaintenance();
    ROWAN_CO_RETURN_IF_ERROR(GetStatus());
    co_return status;
  }

  Result<ObjectLocation> Locate(const ObjectId& object) {
    ROWAN_RETURN_IF_ERROR(GetStatus());
    const std::optional<ObjectLocation> location = index.Find(object);
    ROWAN_RETURN_IF_ERROR(GetStatus());
    if (!location) return MakeError(ErrorCode::kNotFound, "object {} does not exist", object);
    return *location;
  }

  // Runs `task`, a coroutine of the index, unless that is being recovered. Any failure of the index is kUnavailable.
  template <typename T>
  Task<T> RunOnIndex(Task<T> task) {
    ROWAN_CO_RETURN_IF_ERROR(GetStatus());
    T result = co_await std::move(task);
    ROWAN_CO_RETURN_IF_ERROR(GetStatus());
    co_return result;
  }

  // The loop keeps answering while the disk is stalled, so without a timeout no reader would take it for failed.
  Task<Status> PreloadLocation(ObjectId object) {
    return RunUntilFirstCompletes(RunOnIndex(index.Preload([this, object] { index.Find(object); })),
                                  FailAfterTimeout());
  }

  Task<Status> FailAfterTimeout() {
    co_await runtime.Sleep(kLookupTimeout);
    co_return MakeOverloadError();
  }

  Status MakeOverloadError() const {
    return MakeError(ErrorCode::kUnavailable, "the disk of {:?} is overloaded", directory);
  }

  Task<Result<Buffer>> ReadBlocksAt(ObjectId object, ObjectLocation location, uint32_t first_block,
                                    uint32_t block_count) {
    const uint64_t offset = uint64_t{first_block} * kEncodedBlockBytes;
    const uint64_t encoded_size = GetEncodedSize(location.size);
    if (offset >= encoded_size || block_count == 0) {
      co_return MakeError(ErrorCode::kOutOfRange, "object {} of {} bytes has no {} blocks from block {} on", object,
                          location.size, block_count, first_block);
    }
    const size_t length = std::min(uint64_t{block_count} * kEncodedBlockBytes, encoded_size - offset);
    ROWAN_CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await segments.Open(location.segment));
    ROWAN_CO_ASSIGN_OR_RETURN(Buffer blocks,
                              co_await watchdog.WatchRead(file->Read(location.GetBlocksOffset() + offset, length)));
    if (blocks.size() < length) co_return MakeError(ErrorCode::kCorrupt, "object {} is truncated", object);
    ROWAN_CO_RETURN_IF_ERROR(VerifyBlocks(object, first_block, blocks.view()));
    co_return blocks;
  }

  Runtime& runtime;
  const std::string directory;
  const ObjectLogOptions options;
  SegmentSet segments;
  ObjectIndex index;
  LogWriter writer;
  SpaceBudget budget;
  LogCompactor compactor;
  RecentPuts recent_puts{runtime};
  ReadWatchdog watchdog{runtime};

  bool is_recovering = true;
  bool is_put_blocked = false;
  bool is_maintenance_requested = false;
  // Counts the urgent compactions that found nothing to reclaim.
  uint64_t exhausted_compaction_count = 0;
  uint64_t bytes_since_checkpoint = 0;
  TimePoint last_checkpoint_time;
  WaitQueue maintenance_requested;
  // Held for recovery, checkpoints and compaction.
  Semaphore maintenance_mutex{1};
  TaskGroup tasks;
};

ObjectLog::ObjectLog(std::unique_ptr<State> state) : state_(std::move(state)) {}
ObjectLog::~ObjectLog() = default;

Task<Result<std::unique_ptr<ObjectLog>>> ObjectLog::Open(Runtime& runtime, std::string directory,
                                                         ObjectLogOptions options, ObjectObserver observer) {
  auto state = std::make_unique<State>(runtime, directory, options);
  state->index.SetObserver(std::move(observer));
  ROWAN_CO_RETURN_IF_ERROR(co_await state->segments.Load());
  ROWAN_CO_RETURN_IF_ERROR(co_await state->Recover());
  // Saves a new index_id. A full disk must not prevent the start.
  Status saved = co_await state->Checkpoint();
  if (saved.code == ErrorCode::kCorrupt) {
    ROWAN_CO_RETURN_IF_ERROR(co_await state->Recover());
    saved = co_await state->Checkpoint();
  }
  if (!saved.ok() && saved.code != ErrorCode::kNoSpace) co_return saved;
  co_await state->RefreshBudget();
  state->tasks.Spawn(state->RunMaintenance());
  co_return std::unique_ptr<ObjectLog>(new ObjectLog(std::move(state)));
}

Task<Status> ObjectLog::Put(ObjectId object, const BufferList& data) {
  return state_->Append(object, EncodeBlocks(object, data), PutKind::kNew);
}

Task<Status> ObjectLog::PutBlocks(ObjectId object, Buffer blocks, PutKind kind) {
  ROWAN_CO_RETURN_IF_ERROR(VerifyBlocks(object, 0, blocks.view()));
  co_return co_await state_->Append(object, std::move(blocks), kind);
}

Task<Result<Buffer>> ObjectLog::ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
  std::optional<ObjectLocation> failed_location;
  for (Status failure;;) {
    if (!state_->index.IsInMemory(object)) {
      ROWAN_CO_RETURN_IF_ERROR(co_await state_->PreloadLocation(object));
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const ObjectLocation location, state_->Locate(object));
    if (location == failed_location) co_return failure;
    Result<Buffer> blocks = co_await state_->ReadBlocksAt(object, location, first_block, block_count);
    if (blocks.ok()) co_return blocks;
    // Compaction may have moved the object and recycled its segment during the read.
    failed_location = location;
    failure = blocks.status();
  }
}

std::optional<Buffer> ObjectLog::FindRecentBlocks(const ObjectId& object, uint32_t first_block, uint32_t block_count) {
  std::optional<Buffer> blocks = state_->recent_puts.ReadBlocks(object, first_block, block_count);
  return blocks && state_->Locate(object).ok() ? std::move(blocks) : std::nullopt;
}

Task<Result<BufferList>> ObjectLog::ReadRange(ObjectRange range) {
  ROWAN_CO_RETURN_IF_ERROR(ValidateObjectRange(range));
  if (range.length == 0) co_return BufferList();
  const uint32_t first_block = range.offset / kChecksumBlockBytes;
  const uint32_t block_count = CountBlocks(range.offset + range.length) - first_block;
  std::optional<Buffer> blocks = FindRecentBlocks(range.object, first_block, block_count);
  if (!blocks) {
    ROWAN_CO_ASSIGN_OR_RETURN(blocks, co_await ReadBlocks(range.object, first_block, block_count));
  }
  const Buffer data = StripChecksums(blocks->view());
  const size_t skipped_size = range.offset % kChecksumBlockBytes;
  if (skipped_size + range.length > data.size()) {
    co_return MakeError(ErrorCode::kOutOfRange, "object {} ends before offset {}", range.object,
                        range.offset + range.length);
  }
  co_return BufferList(data.Slice(skipped_size, range.length));
}

Result<uint32_t> ObjectLog::GetObjectSize(const ObjectId& object) {
  ROWAN_ASSIGN_OR_RETURN(const ObjectLocation location, state_->Locate(object));
  return location.size;
}

Status ObjectLog::Delete(const ObjectId& object) {
  ROWAN_RETURN_IF_ERROR(status());
  state_->index.Erase(object);
  return status();
}

Task<Status> ObjectLog::PreloadObjects(std::vector<ObjectId> objects) {
  ObjectIndex& index = state_->index;
  co_return co_await state_->RunOnIndex(
      index.VisitInChunks(objects, std::bind_front(&ObjectIndex::TouchEntries, &index), [](const ObjectId&) {}));
}

Task<Result<std::vector<uint32_t>>> ObjectLog::GetObjectSizes(std::vector<ObjectId> objects) {
  const auto find = std::bind_front(&ObjectIndex::Find, &state_->index);
  std::vector<uint32_t> sizes;
  const auto add_size = [&](const ObjectId& object) { sizes.push_back(find(object).value_or(ObjectLocation()).size); };
  ROWAN_CO_RETURN_IF_ERROR(co_await state_->RunOnIndex(state_->index.VisitInChunks(objects, find, add_size)));
  co_return sizes;
}

Task<Status> ObjectLog::DeleteObjects(std::vector<ObjectId> objects) {
  ObjectIndex& index = state_->index;
  ROWAN_CO_RETURN_IF_ERROR(co_await state_->RunOnIndex(index.VisitInChunks(
      objects, std::bind_front(&ObjectIndex::TouchEntries, &index), std::bind_front(&ObjectIndex::Erase, &index))));
  if (!objects.empty()) state_->budget.RecordDeletion();
  if (state_->IsCheckpointDue() || state_->budget.GetDebtBytes() > 0) state_->RequestMaintenance();
  co_return Status();
}

Task<Status> ObjectLog::Compact() {
  // The bound ends the loop when concurrent deletions keep making garbage.
  for (size_t round_count = state_->segments.segments().size() + 2; round_count > 0;) {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool has_more_work, co_await state_->RunMaintenanceStep(/*is_urgent=*/true));
    if (!has_more_work) break;
    round_count -= state_->compactor.is_in_round() ? 0 : 1;
  }
  co_return Status();
}

Task<Result<std::vector<StoredObject>>> ObjectLog::ListObjects(std::optional<ObjectId> after, size_t limit) {
  std::vector<StoredObject> objects;
  const auto add_object = [&](const LogRecord& record) {
    if (objects.size() < limit && record.object != after) objects.push_back({record.object, record.location.size});
    return objects.size() < limit;
  };
  ROWAN_CO_RETURN_IF_ERROR(
      co_await state_->RunOnIndex(state_->index.ScanObjects(after.value_or(ObjectId()), add_object)));
  co_return objects;
}

Task<Result<std::vector<ObjectId>>> ObjectLog::ListBucketObjects(BucketId bucket) {
  return state_->RunOnIndex(state_->index.ListBucketObjects(bucket));
}

Task<Result<std::vector<BucketDigest>>> ObjectLog::ListBuckets(BucketId first, size_t limit) {
  return state_->RunOnIndex(state_->index.ListBuckets(first, limit));
}

Task<Status> ObjectLog::VisitBucketDigests(std::vector<BucketId> buckets, std::function<void(BucketDigest)> visitor) {
  const auto get_digest = std::bind_front(&ObjectIndex::GetBucketDigest, &state_->index);
  co_return co_await state_->RunOnIndex(state_->index.VisitInChunks(
      buckets, get_digest, [&](const BucketId& bucket) { visitor({bucket, get_digest(bucket)}); }));
}

ObjectDigest ObjectLog::GetPartitionDigest(Placement partition) const {
  return state_->index.GetPartitionDigest(partition);
}

std::vector<Placement> ObjectLog::ListPartitions() const {
  std::vector<Placement> partitions;
  for (const auto& [partition, digest] : state_->index.partition_digests()) {
    if (digest.object_count > 0) partitions.push_back(partition);
  }
  return partitions;
}

Status ObjectLog::status() const { return state_->GetStatus(); }

ObjectLogUsage ObjectLog::GetUsage() const {
  return {state_->index.object_count(), state_->index.live_bytes(), state_->segments.total_bytes(),
          state_->budget.GetLiveBytesLimit(PutKind::kNew), state_->budget.nominal_capacity_bytes()};
}

bool ObjectLog::IsCompactionBehind() const { return state_->budget.IsCompactionBehind(); }

bool ObjectLog::HasDiskStalledRecently() const { return state_->watchdog.HasStalledRecently(); }

uint64_t ObjectLog::index_open_count() const { return state_->index.open_count(); }

uint64_t ObjectLog::index_id() const { return state_->index.id(); }

}  // namespace rowan
