#include "runtime/posix/rocksdb_store.h"

#include <absl/container/flat_hash_set.h>
#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <map>
#include <mutex>

#include "base/log.h"
#include "runtime/posix/empty_ranges.h"
#include "runtime/posix/requested_compaction.h"
#include "runtime/posix/rocksdb_export.h"
#include "runtime/posix/rocksdb_table.h"
#include "runtime/posix/unreadable_pages.h"
#include "runtime/posix/worker_pool.h"

namespace rowan {
namespace {

constexpr Duration kFlushPollInterval = 2ms;
constexpr size_t kMaxReaderThreadCount = 16;
// A job costs two wake-ups, which are worth several reads from the page cache. Reads from the disk should overlap.
constexpr size_t kMinJobCountPerLoad = 4;
constexpr size_t kMaxKeysPerJob = 32;
// How far LoadIntoCache follows a scan.
constexpr size_t kScanReadAheadBytes = 32 * kKiB;
// ScanCached leaves a longer run of tombstones to LoadIntoCache (journal/group-loops.md).
constexpr uint64_t kMaxSkippedKeyCount = 16384;

// RocksDB keeps neither the file nor the error number, except in the message: "While pread ...: PATH: DESCRIPTION".
bool HasErrorNumber(const rocksdb::Status& status, int error_number) {
  return status.IsIOError() && status.ToString().find(std::strerror(error_number)) != std::string::npos;
}

bool IsFileUnreadable(const rocksdb::Status& status, std::string_view directory) {
  const std::string message = status.ToString();
  const size_t begin = message.find(directory);
  if (!HasErrorNumber(status, EIO) || begin == std::string::npos) return false;
  return HasUnreadablePage(message.substr(begin, message.find(':', begin + directory.size()) - begin));
}

Status ConvertStatus(const rocksdb::Status& status, std::string_view directory) {
  if (status.ok()) return {};
  ErrorCode code = ErrorCode::kIoError;
  if (status.IsIncomplete()) return MakeError(ErrorCode::kWouldBlock);
  if (status.IsCorruption() || status.IsPathNotFound() || IsFileUnreadable(status, directory)) {
    code = ErrorCode::kCorrupt;
  }
  if (status.IsNoSpace()) code = ErrorCode::kNoSpace;
  return MakeError(code, "key-value store {:?}: {}", directory, status.ToString());
}

// Replaces RocksDB's LOG file, which grows with every flush.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level != rocksdb::ERROR_LEVEL && level != rocksdb::FATAL_LEVEL) return;
    std::array<char, kKiB> line{};
    std::vsnprintf(line.data(), line.size(), format, arguments);
    LogWarning("RocksDB: {:?}", std::string_view(line.data()));
  }
};

std::shared_ptr<rocksdb::Cache> GetSharedBlockCache(size_t capacity_bytes) {
  static std::mutex mutex;
  static std::map<size_t, std::weak_ptr<rocksdb::Cache>> caches;
  const std::lock_guard lock(mutex);
  std::shared_ptr<rocksdb::Cache> cache = caches[capacity_bytes].lock();
  // It has up to 64 shards, each with its own mutex.
  if (cache == nullptr) caches[capacity_bytes] = cache = rocksdb::NewLRUCache(capacity_bytes);
  return cache;
}

rocksdb::BlockBasedTableOptions MakeTableOptions(const KeyValueStoreOptions& store_options) {
  rocksdb::BlockBasedTableOptions options;
  options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(/*bits_per_key=*/10));
  options.checksum = rocksdb::kXXH3;
  if (store_options.is_group_store) {
    options.block_cache = GetSharedBlockCache(store_options.cache_bytes);
    return options;
  }
  // One shard: only the loop and the background jobs use the cache.
  options.block_cache = rocksdb::NewLRUCache(store_options.cache_bytes, /*num_shard_bits=*/0);
  // Indexes and filters count against the cache, in small partitions, so memory does not grow with the store.
  options.cache_index_and_filter_blocks = true;
  options.pin_l0_filter_and_index_blocks_in_cache = true;
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.partition_filters = true;
  return options;
}

rocksdb::Options MakeOptions(const KeyValueStoreOptions& store_options) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(MakeTableOptions(store_options)));
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.write_buffer_size = 16 * kMiB;
  // A flushed table spans all keys, so each compaction of level 0 rewrites the whole next level. With the default of
  // 256 MiB for that level, the cost of a change grows with the store up to that size (journal/transfer.md).
  options.max_bytes_for_level_base = 16 * kMiB;
  // Each checkpoint flushes a table, however small, so the default of 4 tables would rewrite that level every 20 s for
  // one change per second. Large tables start a compaction sooner, by their size. The other two keep their distance.
  options.level0_file_num_compaction_trigger = 12;
  options.level0_slowdown_writes_trigger = 28;
  options.level0_stop_writes_trigger = 44;
  options.target_file_size_base = 4 * kMiB;
  options.target_file_size_multiplier = 2;
  // RocksDB's threads serve all stores of the process. Subcompactions would start threads later, and abort if they
  // cannot.
  if (store_options.is_group_store) {
    options.max_background_compactions = 4;
    options.max_background_flushes = 2;
  }
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  // Scans step over deletions until a compaction drops them.
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(/*sliding_window_size=*/4096, /*deletion_trigger=*/3072));
  // Spreads writeback, so that a large table does not delay the log syncs on the same disk.
  options.bytes_per_sync = kMiB;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * kMiB;
  options.max_file_opening_threads = 1;
  options.info_log = std::make_shared<ErrorLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// Every read must use these options. Unless it ignores range deletions, an iterator of RocksDB 7.8.3 drops an error at
// the first block of a table, skips the rest of that level, and reports success. No store has range deletions.
rocksdb::ReadOptions MakeReadOptions(rocksdb::ReadTier tier, const rocksdb::Snapshot* snapshot = nullptr) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.read_tier = tier;
  options.ignore_range_deletions = true;
  return options;
}

class RocksDbIterator final : public KeyValueIterator {
 public:
  // With `empty_ranges`, it fails with kWouldBlock at a long run of tombstones that they do not cover.
  RocksDbIterator(rocksdb::DB& database, std::string_view begin, std::string_view end, rocksdb::ReadTier tier,
                  const EmptyRanges* empty_ranges = nullptr, const rocksdb::Snapshot* snapshot = nullptr)
      : database_(database),
        end_(end),
        upper_bound_(end_),
        empty_ranges_(empty_ranges),
        max_range_id_(empty_ranges != nullptr ? empty_ranges->last_id() : 0),
        position_(begin) {
    rocksdb::ReadOptions options = MakeReadOptions(tier, snapshot);
    // A snapshot is scanned once and whole, which would evict the records in use.
    options.fill_cache = snapshot == nullptr;
    options.max_skippable_internal_keys = empty_ranges != nullptr ? kMaxSkippedKeyCount : 0;
    if (!end_.empty()) {
      options.iterate_upper_bound = &upper_bound_;
    }
    iterator_.reset(database.NewIterator(options));
    iterator_->Seek(begin);
    SkipEmptyRanges();
  }

  // The key from which the last step searched. Requires `empty_ranges`.
  const std::string& position() const { return position_; }

  bool is_valid() const override { return iterator_->Valid(); }
  std::string_view key() const override { return iterator_->key().ToStringView(); }
  std::string_view value() const override { return iterator_->value().ToStringView(); }
  void Next() override {
    if (empty_ranges_ != nullptr) {
      position_.assign(key()).push_back('\0');
    }
    iterator_->Next();
    SkipEmptyRanges();
  }
  Status status() const override {
    return has_skipped_to_end_ ? Status() : ConvertStatus(iterator_->status(), database_.GetName());
  }

 private:
  void SkipEmptyRanges() {
    while (empty_ranges_ != nullptr && !iterator_->Valid() && iterator_->status().IsIncomplete()) {
      std::optional<std::string> range_end = empty_ranges_->FindRangeEnd(position_, max_range_id_);
      has_skipped_to_end_ = range_end && (range_end->empty() || (!end_.empty() && *range_end >= end_));
      if (!range_end || has_skipped_to_end_) {
        return;
      }
      position_ = *std::move(range_end);
      iterator_->Seek(position_);
    }
  }

  rocksdb::DB& database_;
  const std::string end_;
  const rocksdb::Slice upper_bound_;
  const EmptyRanges* const empty_ranges_;
  const uint64_t max_range_id_;
  std::string position_;
  bool has_skipped_to_end_ = false;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

Result<std::optional<std::string>> GetValue(rocksdb::DB& database, const rocksdb::ReadOptions& options,
                                            std::string_view key) {
  std::optional<std::string> value(std::in_place);
  const rocksdb::Status status = database.Get(options, key, &*value);
  if (status.IsNotFound()) return std::optional<std::string>();
  ROWAN_RETURN_IF_ERROR(ConvertStatus(status, database.GetName()));
  return value;
}

// With a cache of its own, so that no cached block hides the file's. A missing table is no error.
Status VerifyTable(const std::string& path) {
  ROWAN_RETURN_IF_ERROR(CheckTableProperties(path));
  const rocksdb::Status status = rocksdb::VerifySstFileChecksum(MakeOptions({.cache_bytes = kMiB}), {}, path);
  return status.IsPathNotFound() ? Status() : ConvertStatus(status, path.substr(0, path.rfind('/')));
}

class RocksDbSnapshot final : public ReadOnlyStore {
 public:
  explicit RocksDbSnapshot(rocksdb::DB& database) : database_(database), snapshot_(&database) {}

  Result<std::optional<std::string>> Get(std::string_view key) override {
    return GetValue(database_, MakeReadOptions(rocksdb::kReadAllTier, snapshot_.snapshot()), key);
  }
  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    return std::make_unique<RocksDbIterator>(database_, begin, end, rocksdb::kReadAllTier, nullptr,
                                             snapshot_.snapshot());
  }

 private:
  rocksdb::DB& database_;
  rocksdb::ManagedSnapshot snapshot_;
};

struct OpenDatabase {
  std::unique_ptr<rocksdb::DB> database;
  std::unique_ptr<RequestedCompaction> compaction;  // Null if it is read-only.
};

Result<OpenDatabase> OpenWritable(EventLoop& loop, const std::string& directory, const KeyValueStoreOptions& options) {
  rocksdb::Options database_options = MakeOptions(options);
  auto compaction = std::make_unique<RequestedCompaction>(loop, directory, database_options);
  rocksdb::DB* database = nullptr;
  ROWAN_RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(database_options, directory, &database), directory));
  return OpenDatabase{std::unique_ptr<rocksdb::DB>(database), std::move(compaction)};
}

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(EventLoop& loop, const KeyValueStoreOptions& options, OpenDatabase opened)
      : loop_(loop),
        options_(options),
        database_(opened.database.get()),
        writer_(loop, "rocksdb-write", 1),
        readers_(loop, "rocksdb-read", kMaxReaderThreadCount) {
    (opened.compaction ? writable_ : read_only_) = std::move(opened);
  }

  Result<std::optional<std::string>> Get(std::string_view key) override {
    return ReadValue(key, rocksdb::kReadAllTier);
  }
  Result<std::optional<std::string>> GetCached(std::string_view key) override {
    return ReadValue(key, rocksdb::kBlockCacheTier);
  }

  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    return std::make_unique<RocksDbIterator>(GetDatabase(), begin, end, rocksdb::kReadAllTier);
  }
  std::unique_ptr<KeyValueIterator> ScanCached(std::string_view begin, std::string_view end) override {
    return std::make_unique<RocksDbIterator>(GetDatabase(), begin, end, rocksdb::kBlockCacheTier, &empty_ranges_);
  }

  std::unique_ptr<KeyValueStore> CreateSnapshot() override { return std::make_unique<RocksDbSnapshot>(GetDatabase()); }

  Task<> LoadIntoCache(std::vector<KeyValueRead> reads) override {
    std::vector<Future<bool>> completions;
    for (KeyValueRead& read : reads) {
      readers_.Submit([this, read = std::move(read)] { LoadBlocks(read); },
                      [completion = completions.emplace_back()] { completion.Set(true); });
    }
    for (const Future<bool>& completion : completions) co_await completion.Get();
  }

  Task<std::vector<Result<std::optional<std::string>>>> GetMany(std::vector<std::string> keys) override {
    struct Load {
      std::vector<std::string> keys;
      std::vector<Result<std::optional<std::string>>> values;
    };
    const size_t key_count = keys.size();
    const auto load = std::make_shared<Load>(std::move(keys));
    load->values.resize(key_count);
    const size_t job_size = std::clamp<size_t>(key_count / kMinJobCountPerLoad, 1, kMaxKeysPerJob);
    std::vector<Future<bool>> completions;
    for (size_t begin = 0; begin < key_count; begin += job_size) {
      readers_.Submit(
          [this, load, begin, end = std::min(begin + job_size, key_count)] {
            for (size_t index = begin; index < end; ++index) load->values[index] = Get(load->keys[index]);
          },
          [completion = completions.emplace_back()] { completion.Set(true); });
    }
    for (const Future<bool>& completion : completions) co_await completion.Get();
    co_return std::move(load->values);
  }

  Task<Status> RunWithReads(std::function<Status()> work) override { return readers_.Run(std::move(work)); }

  Task<Result<std::unique_ptr<KeyValueExport>>> ExportFiles() override {
    ROWAN_CO_ASSIGN_OR_RETURN(RocksDbFiles files, co_await writer_.Run([this, export_id = ++export_count_] {
      return LinkRocksDbFiles(GetDatabase(), export_id);
    }));
    co_return MakeRocksDbExport(std::move(files), readers_, VerifyTable);
  }

  uint64_t EstimateFileBytes() override {
    uint64_t byte_count = 0;
    return GetDatabase().GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &byte_count) ? byte_count : 0;
  }

  Task<Status> Write(std::vector<KeyValueUpdate> updates) override {
    return writer_.Run([this, updates = std::move(updates)] { return WriteUpdates(updates); });
  }

  Task<Status> RunWithWrites(std::function<Status()> work) override { return writer_.Run(std::move(work)); }

  Task<Status> Sync() override {
    return writer_.Run([this] { return FlushMemtables(); });
  }

  Task<Result<bool>> VerifyNextPart() override {
    return writer_.Run([this] { return VerifyNextTable(); });
  }

  Status RequestCompaction() override {
    if (database_ == read_only_.database.get()) return MakeError(ErrorCode::kNoSpace, "the store is open read-only");
    return ConvertStatus(writable_.compaction->Request(GetDatabase()), GetDatabase().GetName());
  }

 private:
  rocksdb::DB& GetDatabase() const { return *database_; }

  // Only on `writer_`.
  Status EnsureWritable() {
    if (writable_.database) return {};
    ROWAN_ASSIGN_OR_RETURN(writable_, OpenWritable(loop_, GetDatabase().GetName(), options_));
    database_ = writable_.database.get();
    return {};
  }

  Result<std::optional<std::string>> ReadValue(std::string_view key, rocksdb::ReadTier tier) {
    ROWAN_ASSIGN_OR_RETURN(std::optional<std::string> value, GetValue(GetDatabase(), MakeReadOptions(tier), key));
    // This tier also reports a table that is not open as a success with an empty value.
    return value == "" && tier != rocksdb::kReadAllTier ? ReadValue(key, rocksdb::kReadAllTier) : std::move(value);
  }

  void LoadBlocks(const KeyValueRead& read) {
    if (!read.scan_end) {
      std::ignore = ReadValue(read.key, rocksdb::kReadAllTier);
      return;
    }
    RocksDbIterator iterator(GetDatabase(), read.key, *read.scan_end, rocksdb::kReadAllTier, &empty_ranges_);
    for (size_t byte_count = 0; iterator.is_valid() && byte_count < kScanReadAheadBytes; iterator.Next()) {
      byte_count += iterator.key().size() + iterator.value().size();
    }
    if (iterator.status().code == ErrorCode::kWouldBlock) {
      FindEmptyRange(iterator.position(), *read.scan_end);
    }
  }

  void FindEmptyRange(const std::string& begin, const std::string& end) {
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options = MakeReadOptions(rocksdb::kReadAllTier);
    options.iterate_upper_bound = end.empty() ? nullptr : &upper_bound;
    options.fill_cache = false;
    // The iterator's snapshot must be the state at the announcement.
    std::unique_lock lock(write_mutex_);
    const uint64_t id = empty_ranges_.AnnounceRange(begin, end);
    const std::unique_ptr<rocksdb::Iterator> iterator(GetDatabase().NewIterator(options));
    lock.unlock();
    iterator->Seek(begin);
    if (iterator->status().ok()) {
      empty_ranges_.CompleteRange(id, iterator->Valid() ? std::optional(iterator->key().ToStringView()) : std::nullopt);
    }
  }

  // Reads only cached blocks. Unlike DB::KeyMayExist, it does not take an error for absence.
  bool IsKnownAbsent(std::string_view key) const {
    std::string value;
    return GetDatabase().Get(MakeReadOptions(rocksdb::kBlockCacheTier), key, &value).IsNotFound();
  }

  Status WriteUpdates(const std::vector<KeyValueUpdate>& updates) {
    ROWAN_RETURN_IF_ERROR(EnsureWritable());
    rocksdb::WriteBatch batch;
    absl::flat_hash_set<std::string_view> written_keys;
    // As a checkpoint's are. No key is then repeated.
    const bool is_ascending =
        std::ranges::adjacent_find(updates, std::greater_equal(), &KeyValueUpdate::key) == updates.end();
    for (const auto& [key, value] : updates) {
      // Many keys, such as temporary names, are created and deleted between two writes. Their tombstones would slow
      // scans and trigger compactions.
      if (!value && !written_keys.contains(key) && IsKnownAbsent(key)) continue;
      if (value && !is_ascending) written_keys.insert(key);
      ROWAN_RETURN_IF_ERROR(ConvertStatus(value ? batch.Put(key, *value) : batch.Delete(key), GetDatabase().GetName()));
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    const std::lock_guard lock(write_mutex_);
    empty_ranges_.RecordUpdates(updates);
    const rocksdb::Status status = GetDatabase().Write(options, &batch);
    writable_.compaction->RecordWrite(batch.HasDelete());
    return ConvertStatus(status, GetDatabase().GetName());
  }

  // RocksDB recovers from a full disk by itself. But in version 7.8, Flush from then on returns success without
  // waiting, so only the memtable count proves durability. No write can add a memtable meanwhile.
  Status FlushMemtables() {
    ROWAN_RETURN_IF_ERROR(EnsureWritable());
    while (true) {
      ROWAN_RETURN_IF_ERROR(ConvertStatus(GetDatabase().Flush({}), GetDatabase().GetName()));
      uint64_t unflushed_count = 0;
      ROWAN_CHECK(GetDatabase().GetIntProperty(rocksdb::DB::Properties::kNumImmutableMemTable, &unflushed_count));
      if (unflushed_count == 0) return {};
      std::this_thread::sleep_for(kFlushPollInterval);
    }
  }

  // One table at a time, because DB::VerifyChecksum cannot be interrupted and would delay closing the store.
  Result<bool> VerifyNextTable() {
    if (unverified_tables_.empty()) GetDatabase().GetLiveFilesMetaData(&unverified_tables_);
    if (unverified_tables_.empty()) return true;
    const std::string path = unverified_tables_.back().db_path + unverified_tables_.back().name;
    unverified_tables_.pop_back();
    // A compaction may have replaced the table.
    ROWAN_RETURN_IF_ERROR(VerifyTable(path));
    return unverified_tables_.empty();
  }

  EventLoop& loop_;
  const KeyValueStoreOptions options_;
  OpenDatabase read_only_;  // It stays open for the reads that have begun before EnsureWritable.
  OpenDatabase writable_;
  std::atomic<rocksdb::DB*> database_;
  std::vector<rocksdb::LiveFileMetaData> unverified_tables_;  // Of the current pass. Only `writer_` uses it.
  uint64_t export_count_ = 0;
  std::mutex write_mutex_;
  EmptyRanges empty_ranges_;
  WorkerPool writer_;
  WorkerPool readers_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> OpenRocksDbStore(EventLoop& loop, const std::string& directory,
                                                        std::span<const std::string> file_names,
                                                        const KeyValueStoreOptions& options) {
  // RocksDB would take this for a new store, and delete the tables.
  if (std::ranges::any_of(file_names, [](const std::string& name) { return name.ends_with(".sst"); }) &&
      std::ranges::find(file_names, "CURRENT") == file_names.end()) {
    return MakeError(ErrorCode::kCorrupt, "key-value store {:?} has tables but no CURRENT file", directory);
  }
  for (const std::string& name : file_names) {
    if (name.ends_with(".sst")) ROWAN_RETURN_IF_ERROR(CheckTableProperties(fmt::format("{}/{}", directory, name)));
  }
  RemoveRocksDbExports(directory, file_names);
  Result<OpenDatabase> opened = OpenWritable(loop, directory, options);
  // Opening writes a manifest. Without room for that, reads work, and each Write and Sync tries again. A member of a
  // Raft group could not apply entries that way.
  if (rocksdb::DB* database = nullptr; opened.code() == ErrorCode::kNoSpace && !options.is_group_store &&
                                       rocksdb::DB::OpenForReadOnly(MakeOptions(options), directory, &database).ok()) {
    opened = OpenDatabase{std::unique_ptr<rocksdb::DB>(database)};
  }
  ROWAN_RETURN_IF_ERROR(opened);
  return std::unique_ptr<KeyValueStore>(std::make_unique<RocksDbStore>(loop, options, *std::move(opened)));
}

}  // namespace rowan

#ifdef __has_feature
#if __has_feature(thread_sanitizer)
// The library is not instrumented, so ThreadSanitizer sees its allocations but not the atomic reference counts that
// order them. It also takes all threads to share one descriptor table, which RunWithPrivateDescriptors unshares.
extern "C" const char* __tsan_default_suppressions() { return "race:librocksdb.so\nrace:RunWithPrivateDescriptors\n"; }
#endif
#endif
