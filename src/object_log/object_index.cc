#include "object_log/object_index.h"

#include <boost/endian/conversion.hpp>

#include "payload/placement.h"

namespace rowan {
namespace {

// A key is one of these bytes followed by big-endian 64-bit fields.
constexpr char kBucketTable = 'b';     // partition, generation, quotient -> ObjectDigest
constexpr char kPartitionTable = 'g';  // partition -> ObjectDigest
constexpr char kSummaryTable = 'm';    // -> Summary
constexpr char kObjectTable = 'o';     // partition, generation, sequence, volume, placement if coded -> ObjectLocation
constexpr char kRecordTable = 'r';     // segment, first offset -> LogRecords
constexpr char kSegmentTable = 's';    // segment -> live bytes

constexpr size_t kMaxRecordListSize = 512;
// The filters and block indexes of 50 million objects take 75 MiB. With them in memory, a lookup reads one block.
constexpr size_t kBlockCacheBytes = 128 * kMiB;
// After this many attempts a read blocks, so that it ends even if the cache is too small or the disk fails.
constexpr int kMaxAttemptCount = 4;
// A scan yields after this many entries.
constexpr size_t kMaxScanStepSize = 512;

std::string MakeKey(char table, std::initializer_list<uint64_t> fields = {}) {
  std::string key(1 + fields.size() * sizeof(uint64_t), table);
  auto* cursor = reinterpret_cast<unsigned char*>(key.data()) + 1;
  for (const uint64_t field : fields) {
    boost::endian::store_big_u64(std::exchange(cursor, cursor + sizeof(field)), field);
  }
  return key;
}

uint64_t GetKeyField(std::string_view key, size_t index) {
  const size_t offset = 1 + index * sizeof(uint64_t);
  if (offset + sizeof(uint64_t) > key.size()) return 0;
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()) + offset);
}

std::string MakeObjectKey(const ObjectId& id) {
  const Placement partition = id.placement.GetPartition();
  std::string key = MakeKey(
      kObjectTable, {partition.value(), id.generation.value(), id.sequence, id.volume.value(), id.placement.value()});
  if (id.placement == partition) key.resize(key.size() - sizeof(uint64_t));
  return key;
}

std::string MakeBucketKey(const BucketId& id) {
  return MakeKey(kBucketTable, {id.partition.value(), id.generation.value(), id.quotient});
}

ObjectId ParseObjectKey(std::string_view key) {
  const uint64_t coded_placement = GetKeyField(key, 4);
  return {VolumeId(GetKeyField(key, 3)), Generation(GetKeyField(key, 1)), GetKeyField(key, 2),
          Placement(coded_placement != 0 ? coded_placement : GetKeyField(key, 0))};
}

}  // namespace

template <typename T>
T ObjectIndex::DecodeEntry(std::string_view value) {
  const Result<T> decoded = Decode<T>(value);
  if (decoded.ok()) return *decoded;
  store_->SetError(decoded.status());
  return {};
}

Task<Status> ObjectIndex::Open() {
  ++open_count_;
  corruption_ = {};
  store_.reset();
  if (!backing_store_) {
    ROWAN_CO_ASSIGN_OR_RETURN(backing_store_, co_await runtime_.disk().OpenKeyValueStore(path_, {kBlockCacheBytes}));
  }
  store_ = std::make_unique<WriteBehindStore>(*backing_store_);
  location_cache_.Clear();
  bucket_cache_.Clear();
  is_dirty_ = true;
  summary_ = {.id = runtime_.GetRandom()};
  if (const auto value = store_->Get(MakeKey(kSummaryTable))) summary_ = DecodeEntry<Summary>(*value);
  if (summary_.format_version != kFormatVersion) {
    store_->SetError(MakeError(ErrorCode::kNotSupported, "object index {:?} has format version {}; expected {}", path_,
                               summary_.format_version, kFormatVersion));
  }
  LoadTotals();
  co_return status();
}

void ObjectIndex::LoadTotals() {
  for (const auto& [segment, live_bytes] : std::exchange(live_bytes_by_segment_, {})) changed_segments_.insert(segment);
  emptied_segments_.clear();
  partition_digests_.clear();
  unsaved_records_.clear();
  dirty_segments_.clear();
  dirty_partitions_.clear();
  store_->Scan(MakeKey(kSegmentTable), MakeKey(kSegmentTable + 1), [&](std::string_view key, std::string_view value) {
    live_bytes_by_segment_[GetKeyField(key, 0)] = DecodeEntry<uint64_t>(value);
    changed_segments_.insert(GetKeyField(key, 0));
    return true;
  });
  store_->Scan(MakeKey(kPartitionTable), MakeKey(kPartitionTable + 1),
               [&](std::string_view key, std::string_view value) {
                 partition_digests_[Placement(GetKeyField(key, 0))] = DecodeEntry<ObjectDigest>(value);
                 return true;
               });
}

Task<Status> ObjectIndex::Destroy() {
  store_.reset();
  backing_store_.reset();
  return runtime_.disk().Remove(path_);
}

Task<Status> ObjectIndex::Checkpoint() {
  ROWAN_CO_RETURN_IF_ERROR(status());
  while (!emptied_segments_.empty()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await DeleteRecordLists(emptied_segments_.extract(emptied_segments_.begin()).value()));
  }
  while (!unsaved_records_.empty()) SaveRecordList(unsaved_records_.begin()->first);
  for (const SegmentNumber segment : std::exchange(dirty_segments_, {})) {
    const std::string key = MakeKey(kSegmentTable, {segment});
    const uint64_t live_bytes = GetLiveBytes(segment);
    live_bytes == 0 ? store_->Delete(key) : store_->Put(key, EncodeToString(live_bytes));
  }
  for (const Placement partition : std::exchange(dirty_partitions_, {})) {
    store_->Put(MakeKey(kPartitionTable, {partition.value()}), EncodeToString(GetPartitionDigest(partition)));
  }
  store_->Put(MakeKey(kSummaryTable), EncodeToString(summary_));
  ROWAN_CO_RETURN_IF_ERROR(status());
  is_dirty_ = false;
  Status result = co_await store_->Checkpoint();
  if (result.ok()) result = co_await backing_store_->Sync();
  if (result.ok()) co_return result;
  is_dirty_ = true;
  if (result.code == ErrorCode::kCorrupt) corruption_ = result;
  if (result.code != ErrorCode::kNoSpace) {
    // RocksDB refuses all writes after a failed flush, until it is opened again.
    store_.reset();
    backing_store_.reset();
  }
  co_return result;
}

Status ObjectIndex::status() const {
  ROWAN_RETURN_IF_ERROR(corruption_);
  return store_ ? store_->status() : MakeError(ErrorCode::kUnavailable, "object index {:?} is closed", path_);
}

Status ObjectIndex::CheckOpenCount(uint64_t expected_open_count) const {
  if (open_count_ == expected_open_count) return status();
  return MakeError(ErrorCode::kUnavailable, "object index {:?} was reopened", path_);
}

std::optional<std::string> ObjectIndex::ReadEntry(std::string_view key) {
  if (!is_preloading_) {
    std::optional<std::string> value;
    if (store_->RunWithoutDisk([&] { value = store_->Get(key); }).empty()) return value;
    ++blocking_read_count_;
  }
  return store_->Get(key);
}

std::vector<KeyValueRead> ObjectIndex::ListMisses(const std::function<void()>& read) {
  is_preloading_ = true;
  std::vector<KeyValueRead> misses = store_->RunWithoutDisk(read);
  is_preloading_ = false;
  return misses;
}

bool ObjectIndex::IsInMemory(const ObjectId& object) {
  return !store_ || location_cache_.Find(object) != nullptr || ListMisses([&] { Find(object); }).empty();
}

Task<Status> ObjectIndex::LoadEntries(std::vector<KeyValueRead> reads) {
  const uint64_t open_count = open_count_;
  background_read_count_ += reads.size();
  co_await backing_store_->LoadIntoCache(std::move(reads));
  co_return CheckOpenCount(open_count);
}

Task<Status> ObjectIndex::Preload(std::function<void()> read) {
  for (int attempt = 0; attempt < kMaxAttemptCount && store_; ++attempt) {
    std::vector<KeyValueRead> misses = ListMisses(read);
    if (misses.empty()) break;
    // Neighbours in a bucket usually share a block, so the first attempt loads one of them. A key of any table is
    // compared without the low byte of its third field.
    const size_t prefix_size = attempt == 0 ? 3 * sizeof(uint64_t) : std::string::npos;
    const auto get_prefix = [=](const KeyValueRead& miss) { return std::string_view(miss.key).substr(0, prefix_size); };
    std::ranges::sort(misses, {}, &KeyValueRead::key);
    misses.erase(std::ranges::unique(misses, {}, get_prefix).begin(), misses.end());
    ROWAN_CO_RETURN_IF_ERROR(co_await LoadEntries(std::move(misses)));
  }
  co_return status();
}

Task<Status> ObjectIndex::ScanEntries(std::string begin, std::string end, WriteBehindStore::Visitor visitor) {
  const uint64_t open_count = open_count_;
  size_t step_size = 0;
  bool has_visitor_stopped = false;
  const auto run_step = [&] {
    step_size = 0;
    store_->Scan(std::string(begin), end, [&](std::string_view key, std::string_view value) {
      begin.assign(key).push_back('\0');
      has_visitor_stopped = !visitor(key, value);
      return ++step_size < kMaxScanStepSize && !has_visitor_stopped;
    });
  };
  for (int attempt = 0;; attempt = step_size > 0 ? 0 : attempt + 1) {
    ROWAN_CO_RETURN_IF_ERROR(CheckOpenCount(open_count));
    if (attempt == kMaxAttemptCount) {
      ++blocking_read_count_;
      run_step();
    } else if (!store_->RunWithoutDisk(run_step).empty()) {
      ROWAN_CO_RETURN_IF_ERROR(co_await LoadEntries({{begin, end}}));
      continue;
    }
    if (has_visitor_stopped || step_size < kMaxScanStepSize) co_return status();
    co_await runtime_.Yield();
  }
}

std::optional<ObjectLocation> ObjectIndex::Find(const ObjectId& object) {
  if (!store_) return std::nullopt;
  if (const ObjectLocation* location = location_cache_.Find(object)) return *location;
  const std::optional<std::string> value = ReadEntry(MakeObjectKey(object));
  if (!value) return std::nullopt;
  return location_cache_.Insert(object, DecodeEntry<ObjectLocation>(*value));
}

ObjectIndex::CachedBucket* ObjectIndex::LoadBucket(const BucketId& bucket) {
  if (!store_) return nullptr;
  const std::array<uint64_t, 3> cache_key{bucket.partition.value(), bucket.generation.value(), bucket.quotient};
  if (CachedBucket* cached = bucket_cache_.Find(cache_key)) return cached;
  CachedBucket loaded;
  if (const std::optional<std::string> value = ReadEntry(MakeBucketKey(bucket))) {
    loaded.digest = DecodeEntry<ObjectDigest>(*value);
    loaded.possible_sequences.set();
  } else if (!store_->status().ok()) {
    return nullptr;
  }
  return &bucket_cache_.Insert(cache_key, loaded);
}

std::optional<ObjectLocation> ObjectIndex::FindUnlessExcluded(const ObjectId& object) {
  const CachedBucket* bucket = LoadBucket(GetBucket(object));
  if (bucket != nullptr && !bucket->possible_sequences[object.sequence % BucketId::kSequencesPerBucket]) {
    return std::nullopt;
  }
  return Find(object);
}

void ObjectIndex::Insert(const LogRecord& record) {
  CachedBucket* bucket = LoadBucket(GetBucket(record.object));
  if (bucket == nullptr) return;
  auto is_possible = bucket->possible_sequences[record.object.sequence % BucketId::kSequencesPerBucket];
  const std::optional<ObjectLocation> old_location = is_possible ? Find(record.object) : std::nullopt;
  is_possible = true;
  old_location ? AddLiveBytes(*old_location, -1) : AddToDigests(record.object, 1);
  AddLiveBytes(record.location, 1);
  store_->Put(MakeObjectKey(record.object), EncodeToString(record.location));
  location_cache_.Insert(record.object, record.location);
  std::vector<LogRecord>& records = unsaved_records_[record.location.segment];
  records.push_back(record);
  if (records.size() == kMaxRecordListSize) SaveRecordList(record.location.segment);
}

void ObjectIndex::SaveRecordList(SegmentNumber segment) {
  if (const auto unsaved = unsaved_records_.extract(segment)) {
    const std::vector<LogRecord>& records = unsaved.mapped();
    store_->Put(MakeKey(kRecordTable, {segment, records.front().location.offset}), EncodeToString(records));
  }
}

Task<Status> ObjectIndex::DeleteRecordLists(SegmentNumber segment) {
  std::vector<std::string> keys;
  const auto collect_key = [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return GetLiveBytes(segment) == 0;
  };
  ROWAN_CO_RETURN_IF_ERROR(
      co_await ScanEntries(MakeKey(kRecordTable, {segment}), MakeKey(kRecordTable, {segment + 1}), collect_key));
  // An active segment may have received new records.
  if (GetLiveBytes(segment) > 0) co_return Status();
  unsaved_records_.erase(segment);
  for (const std::string& key : keys) store_->Delete(key);
  co_return Status();
}

Task<Result<std::vector<LogRecord>>> ObjectIndex::ListSegmentRecords(SegmentNumber segment, uint64_t min_offset) {
  ROWAN_CO_RETURN_IF_ERROR(status());
  SaveRecordList(segment);
  std::vector<LogRecord> records;
  const auto decode_list = [&](std::string_view, std::string_view value) {
    records = DecodeEntry<std::vector<LogRecord>>(value);
    return false;
  };
  ROWAN_CO_RETURN_IF_ERROR(co_await ScanEntries(MakeKey(kRecordTable, {segment, min_offset}),
                                                MakeKey(kRecordTable, {segment + 1}), decode_list));
  co_return records;
}

void ObjectIndex::MarkCorrupt(std::string_view reason) {
  if (store_) store_->SetError(MakeError(ErrorCode::kCorrupt, "object index {:?} is corrupt: {}", path_, reason));
}

void ObjectIndex::Erase(const ObjectId& object) {
  const std::optional<ObjectLocation> location = FindUnlessExcluded(object);
  if (!location) return;
  AddLiveBytes(*location, -1);
  AddToDigests(object, -1);
  store_->Delete(MakeObjectKey(object));
  location_cache_.Erase(object);
}

void ObjectIndex::AddLiveBytes(const ObjectLocation& location, int sign) {
  const uint64_t change = sign * location.GetRecordBytes();
  summary_.live_bytes += change;
  if ((live_bytes_by_segment_[location.segment] += change) == 0) {
    live_bytes_by_segment_.erase(location.segment);
    emptied_segments_.insert(location.segment);
  }
  changed_segments_.insert(location.segment);
  dirty_segments_.insert(location.segment);
  is_dirty_ = true;
}

void ObjectIndex::AddToDigests(const ObjectId& object, int sign) {
  const std::string key = MakeBucketKey(GetBucket(object));
  CachedBucket* bucket = LoadBucket(GetBucket(object));
  if (bucket == nullptr) return;
  const uint64_t hash = HashObjectId(GetWholeId(object));
  for (ObjectDigest* digest : {&bucket->digest, &partition_digests_[object.placement.GetPartition()]}) {
    digest->object_count += sign;
    digest->hash ^= hash;
  }
  bucket->digest.object_count == 0 ? store_->Delete(key) : store_->Put(key, EncodeToString(bucket->digest));
  summary_.object_count += sign;
  dirty_partitions_.insert(object.placement.GetPartition());
  if (observer_) observer_(object, sign);
}

Task<Status> ObjectIndex::ScanObjects(ObjectId first, std::function<bool(const LogRecord&)> visitor) {
  return ScanEntries(MakeObjectKey(first), MakeKey(kObjectTable + 1),
                     [this, visitor = std::move(visitor)](std::string_view key, std::string_view value) {
                       return visitor({ParseObjectKey(key), DecodeEntry<ObjectLocation>(value)});
                     });
}

Task<Result<std::vector<ObjectId>>> ObjectIndex::ListBucketObjects(BucketId bucket) {
  const auto make_key = [&](uint64_t quotient) {
    return MakeKey(kObjectTable,
                   {bucket.partition.value(), bucket.generation.value(), quotient * BucketId::kSequencesPerBucket});
  };
  std::vector<ObjectId> objects;
  const auto collect_object = [&](std::string_view key, std::string_view) {
    objects.push_back(ParseObjectKey(key));
    return true;
  };
  ROWAN_CO_RETURN_IF_ERROR(
      co_await ScanEntries(make_key(bucket.quotient), make_key(bucket.quotient + 1), collect_object));
  co_return objects;
}

Task<Result<std::vector<BucketDigest>>> ObjectIndex::ListBuckets(BucketId first, size_t limit) {
  std::vector<BucketDigest> buckets;
  const auto collect_bucket = [&](std::string_view key, std::string_view value) {
    const BucketId bucket{first.partition, Generation(GetKeyField(key, 1)), GetKeyField(key, 2)};
    buckets.push_back({bucket, DecodeEntry<ObjectDigest>(value)});
    return buckets.size() < limit;
  };
  ROWAN_CO_RETURN_IF_ERROR(
      co_await ScanEntries(MakeBucketKey(first), MakeKey(kBucketTable, {first.partition.value() + 1}), collect_bucket));
  co_return buckets;
}

ObjectDigest ObjectIndex::GetBucketDigest(const BucketId& bucket) {
  const CachedBucket* cached = LoadBucket(bucket);
  return cached != nullptr ? cached->digest : ObjectDigest();
}

ObjectDigest ObjectIndex::GetPartitionDigest(Placement partition) const {
  const auto found = partition_digests_.find(partition);
  return found == partition_digests_.end() ? ObjectDigest() : found->second;
}

uint64_t ObjectIndex::GetLiveBytes(SegmentNumber segment) const {
  const auto found = live_bytes_by_segment_.find(segment);
  return found == live_bytes_by_segment_.end() ? 0 : found->second;
}

}  // namespace rowan
