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

}  // namespace

template <typename T>
T ObjectIndex::DecodeEntry(std::string_view value) {
  const Result<T> decoded = Decode<T>(value);
  if (decoded.ok()) return *decoded;
  store_->SetError(decoded.status());
  return {};
}

Task<Status> ObjectIndex::Open() {
  store_.reset();
  if (!backing_store_) {
    ROWAN_CO_ASSIGN_OR_RETURN(backing_store_, co_await runtime_.disk().OpenKeyValueStore(path_, {}));
  }
  store_ = std::make_unique<WriteBehindStore>(*backing_store_);
  location_cache_.Clear();
  new_buckets_.Clear();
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
  live_bytes_by_segment_.clear();
  partition_digests_.clear();
  unsaved_records_.clear();
  dirty_segments_.clear();
  dirty_partitions_.clear();
  store_->Scan(MakeKey(kSegmentTable), MakeKey(kSegmentTable + 1), [&](std::string_view key, std::string_view value) {
    live_bytes_by_segment_[GetKeyField(key, 0)] = DecodeEntry<uint64_t>(value);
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
  while (!unsaved_records_.empty()) SaveRecordList(unsaved_records_.begin()->first);
  for (const SegmentNumber segment : std::exchange(dirty_segments_, {})) {
    const std::string key = MakeKey(kSegmentTable, {segment});
    const uint64_t live_bytes = GetLiveBytes(segment);
    live_bytes == 0 ? store_->Delete(key) : store_->Put(key, EncodeToString(live_bytes));
    if (live_bytes == 0) DeleteRecordLists(segment);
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
  if (result.code != ErrorCode::kNoSpace) {
    // RocksDB refuses all writes after a failed flush, until it is opened again.
    store_.reset();
    backing_store_.reset();
  }
  co_return result;
}

Status ObjectIndex::status() const {
  return store_ ? store_->status() : MakeError(ErrorCode::kUnavailable, "object index {:?} is closed", path_);
}

std::optional<ObjectLocation> ObjectIndex::Find(const ObjectId& object) {
  if (!store_) return std::nullopt;
  if (const ObjectLocation* location = location_cache_.Find(object)) return *location;
  const std::optional<std::string> value = store_->Get(MakeObjectKey(object));
  if (!value) return std::nullopt;
  return location_cache_.Insert(object, DecodeEntry<ObjectLocation>(*value));
}

bool ObjectIndex::TestAndSetInserted(const ObjectId& object) {
  const BucketId bucket = GetBucket(object);
  const std::string key = MakeBucketKey(bucket);
  InsertedSequences* sequences = new_buckets_.Find(key);
  if (sequences == nullptr) {
    if (GetBucketDigest(bucket).object_count > 0) {
      return true;
    }
    sequences = &new_buckets_.Insert(key, {});
  }
  const size_t index = object.sequence % BucketId::kSequencesPerBucket;
  const bool was_inserted = sequences->test(index);
  sequences->set(index);
  return was_inserted;
}

void ObjectIndex::Insert(const LogRecord& record) {
  if (!store_) return;
  const std::optional<ObjectLocation> old_location =
      TestAndSetInserted(record.object) ? Find(record.object) : std::nullopt;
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

void ObjectIndex::DeleteRecordLists(SegmentNumber segment) {
  std::vector<std::string> keys;
  store_->Scan(MakeKey(kRecordTable, {segment}), MakeKey(kRecordTable, {segment + 1}),
               [&](std::string_view key, std::string_view) {
                 keys.emplace_back(key);
                 return true;
               });
  for (const std::string& key : keys) store_->Delete(key);
}

std::vector<LogRecord> ObjectIndex::ListSegmentRecords(SegmentNumber segment, uint64_t min_offset) {
  std::vector<LogRecord> records;
  if (!store_) return records;
  SaveRecordList(segment);
  store_->Scan(MakeKey(kRecordTable, {segment, min_offset}), MakeKey(kRecordTable, {segment + 1}),
               [&](std::string_view, std::string_view value) {
                 records = DecodeEntry<std::vector<LogRecord>>(value);
                 return false;
               });
  return records;
}

void ObjectIndex::MarkCorrupt(std::string_view reason) {
  if (store_) store_->SetError(MakeError(ErrorCode::kCorrupt, "object index {:?} is corrupt: {}", path_, reason));
}

void ObjectIndex::Erase(const ObjectId& object) {
  const std::optional<ObjectLocation> location = Find(object);
  if (!location) return;
  AddLiveBytes(*location, -1);
  AddToDigests(object, -1);
  store_->Delete(MakeObjectKey(object));
  location_cache_.Erase(object);
}

void ObjectIndex::AddLiveBytes(const ObjectLocation& location, int sign) {
  const uint64_t change = sign * location.GetRecordBytes();
  summary_.live_bytes += change;
  if ((live_bytes_by_segment_[location.segment] += change) == 0) live_bytes_by_segment_.erase(location.segment);
  dirty_segments_.insert(location.segment);
  is_dirty_ = true;
}

void ObjectIndex::AddToDigests(const ObjectId& object, int sign) {
  const std::string key = MakeBucketKey(GetBucket(object));
  ObjectDigest bucket_digest = GetBucketDigest(GetBucket(object));
  const uint64_t hash = HashObjectId(GetWholeId(object));
  for (ObjectDigest* digest : {&bucket_digest, &partition_digests_[object.placement.GetPartition()]}) {
    digest->object_count += sign;
    digest->hash ^= hash;
  }
  bucket_digest.object_count == 0 ? store_->Delete(key) : store_->Put(key, EncodeToString(bucket_digest));
  summary_.object_count += sign;
  dirty_partitions_.insert(object.placement.GetPartition());
}

void ObjectIndex::ScanObjects(const ObjectId& first, const std::function<bool(const LogRecord&)>& visitor) {
  if (!store_) return;
  store_->Scan(MakeObjectKey(first), MakeKey(kObjectTable + 1), [&](std::string_view key, std::string_view value) {
    const uint64_t coded_placement = GetKeyField(key, 4);
    const ObjectId object{VolumeId(GetKeyField(key, 3)), Generation(GetKeyField(key, 1)), GetKeyField(key, 2),
                          Placement(coded_placement != 0 ? coded_placement : GetKeyField(key, 0))};
    return visitor({object, DecodeEntry<ObjectLocation>(value)});
  });
}

std::vector<BucketDigest> ObjectIndex::ListBuckets(const BucketId& first, size_t limit) {
  std::vector<BucketDigest> buckets;
  if (!store_) return buckets;
  store_->Scan(MakeBucketKey(first), MakeKey(kBucketTable + 1), [&](std::string_view key, std::string_view value) {
    if (GetKeyField(key, 0) != first.partition.value() || buckets.size() == limit) return false;
    const BucketId bucket{first.partition, Generation(GetKeyField(key, 1)), GetKeyField(key, 2)};
    buckets.push_back({bucket, DecodeEntry<ObjectDigest>(value)});
    return true;
  });
  return buckets;
}

ObjectDigest ObjectIndex::GetBucketDigest(const BucketId& bucket) {
  const std::optional<std::string> value = store_ ? store_->Get(MakeBucketKey(bucket)) : std::nullopt;
  return value ? DecodeEntry<ObjectDigest>(*value) : ObjectDigest();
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
