#include "runtime/posix/requested_compaction.h"

#include <rocksdb/compaction_filter.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_manager.h>

#include <algorithm>
#include <filesystem>
#include <mutex>
#include <thread>
#include <utility>

#include "base/units.h"

namespace rowan {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Clock::duration kRequestLifetime = 2s;
constexpr Clock::duration kRequestPollInterval = 100ms;
constexpr Clock::duration kMinPause = 3s;
// A failing compaction fills the disk, which delays the owner's log.
constexpr int kFailurePauseFactor = 3;
// One compaction must fit into the headroom of SpaceReserve. The upper limit is RocksDB's default.
constexpr uint64_t kDiskBytesPerCompactionByte = 32;
constexpr uint64_t kMinCompactionBytes = 8 * kMiB;
constexpr uint64_t kMaxCompactionBytes = 100 * kMiB;
// Room for any ordinary compaction.
constexpr uint64_t kSufficientFreedBytes = 512 * kMiB;
constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 62;

}  // namespace

struct RequestedCompaction::SharedState {
  bool IsRequested() const { return is_running || Clock::now() < request_time.load() + kRequestLifetime; }
  // RocksDB starts a compaction only if its input, the tables and the buffer fit into the allowed space.
  void LimitCompactionInput(uint64_t max_bytes) const {
    if (const auto manager = file_manager.lock()) {
      manager->SetCompactionBufferSize(kUnlimitedBytes -
                                       std::min(kUnlimitedBytes, manager->GetTotalSize() + max_bytes));
    }
  }
  void SetCompactionsBlocked(bool is_blocked) const { LimitCompactionInput(is_blocked ? 0 : kUnlimitedBytes); }

  std::mutex block_mutex;  // Orders the listener's check of IsRequested and its block before the unblocking.
  std::weak_ptr<rocksdb::SstFileManager> file_manager;
  std::atomic<Clock::time_point> request_time = Clock::time_point::min();
  std::atomic<bool> is_running = false;
  std::atomic<bool> is_needed = true;  // The tables may have deletions from before the opening.
  std::atomic<bool> has_deletions_since_rewrite = true;
  std::atomic<rocksdb::DB*> rewritten_database = nullptr;  // Set during RewriteTables.
};

namespace {

using StatePointer = std::shared_ptr<RequestedCompaction::SharedState>;

class FreeSpaceOverride final : public rocksdb::FileSystemWrapper {
 public:
  explicit FreeSpaceOverride(StatePointer state)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), state_(std::move(state)) {}

  const char* Name() const override { return "FreeSpaceOverride"; }
  rocksdb::IOStatus GetFreeSpace(const std::string& path, const rocksdb::IOOptions& options, uint64_t* free_bytes,
                                 rocksdb::IODebugContext* context) override {
    if (!state_->IsRequested()) return FileSystemWrapper::GetFreeSpace(path, options, free_bytes, context);
    *free_bytes = kUnlimitedBytes;
    return rocksdb::IOStatus::OK();
  }

 private:
  const StatePointer state_;
};

class CompactionErrorListener final : public rocksdb::EventListener {
 public:
  explicit CompactionErrorListener(StatePointer state) : state_(std::move(state)) {}

  // Such a compaction has changed nothing. An error in the manifest has another reason.
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override {
    const std::lock_guard lock(state_->block_mutex);
    if (reason != rocksdb::BackgroundErrorReason::kCompaction || !error->IsNoSpace() || !state_->IsRequested()) return;
    *error = rocksdb::Status::OK();
    if (!state_->is_running) state_->SetCompactionsBlocked(true);
    state_->is_needed = true;
  }

 private:
  const StatePointer state_;
};

// Drops the values that a deletion in another table hides, which no read can then tell.
class DeletedValueFilter final : public rocksdb::CompactionFilter {
 public:
  explicit DeletedValueFilter(rocksdb::DB& database) : database_(database) {}

  const char* Name() const override { return "DeletedValueFilter"; }
  bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& /*value*/, std::string* /*new_value*/,
              bool* /*is_value_changed*/) const override {
    rocksdb::ReadOptions options;
    options.read_tier = rocksdb::kPersistedTier;  // A crash may undo a deletion that is not in a table.
    options.ignore_range_deletions = true;
    std::string value;
    // Only a snapshot that exists by now can be older than the deletion.
    uint64_t snapshot_count = 0;
    return database_.Get(options, key, &value).IsNotFound() &&
           database_.GetIntProperty(rocksdb::DB::Properties::kNumSnapshots, &snapshot_count) && snapshot_count == 0;
  }

 private:
  rocksdb::DB& database_;
};

class DeletedValueFilterFactory final : public rocksdb::CompactionFilterFactory {
 public:
  explicit DeletedValueFilterFactory(StatePointer state) : state_(std::move(state)) {}

  const char* Name() const override { return "DeletedValueFilterFactory"; }
  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& /*context*/) override {
    rocksdb::DB* const database = state_->rewritten_database;
    return database != nullptr ? std::make_unique<DeletedValueFilter>(*database) : nullptr;
  }

 private:
  const StatePointer state_;
};

rocksdb::ColumnFamilyMetaData ListTables(rocksdb::DB& database) {
  rocksdb::ColumnFamilyMetaData tables;
  database.GetColumnFamilyMetaData(&tables);
  return tables;
}

}  // namespace

RequestedCompaction::RequestedCompaction(EventLoop& loop, const std::string& directory, rocksdb::Options& options)
    : state_(std::make_shared<SharedState>()),
      worker_(loop, "rocksdb-compact", 1),
      unblocker_(loop, "rocksdb-unblock", 1) {
  std::error_code error;  // The capacity is then the largest integer.
  const uint64_t disk_bytes = std::filesystem::space(directory, error).capacity;
  options.max_compaction_bytes =
      std::clamp(disk_bytes / kDiskBytesPerCompactionByte, kMinCompactionBytes, kMaxCompactionBytes);
  options.sst_file_manager.reset(
      rocksdb::NewSstFileManager(options.env, std::make_shared<FreeSpaceOverride>(state_), options.info_log));
  options.sst_file_manager->SetMaxAllowedSpaceUsage(kUnlimitedBytes);
  state_->file_manager = options.sst_file_manager;
  options.listeners.push_back(std::make_shared<CompactionErrorListener>(state_));
  options.compaction_filter_factory = std::make_shared<DeletedValueFilterFactory>(state_);
  options.periodic_compaction_seconds = 0;  // A filter would enable them.
}

void RequestedCompaction::RecordWrite(bool has_deletions) {
  if (has_deletions) state_->is_needed = state_->has_deletions_since_rewrite = true;
}

void RequestedCompaction::UnblockAfterLastRequest(rocksdb::DB& database) {
  const auto unblock = [&] {
    std::unique_lock lock(state_->block_mutex);
    state_->SetCompactionsBlocked(false);
    lock.unlock();
    // After a failed exclusive compaction, only a flush would schedule the automatic ones, and it waits for them. This
    // range has no table, so the call only schedules what is due.
    const rocksdb::Slice empty_key;
    std::ignore = database.SuggestCompactRange(database.DefaultColumnFamily(), &empty_key, &empty_key);
  };
  is_unblocker_queued_ = false;
  while (!is_cancelled_ && state_->IsRequested()) {
    std::this_thread::sleep_for(kRequestPollInterval);
    // A requested compaction flushes, and so waits behind a stopped write.
    uint64_t is_write_stopped = 0;
    database.GetIntProperty(rocksdb::DB::Properties::kIsWriteStopped, &is_write_stopped);
    if (is_write_stopped != 0 && state_->is_running) unblock();
  }
  unblock();
}

rocksdb::Status RequestedCompaction::Request(rocksdb::DB& database) {
  state_->request_time = Clock::now();
  if (!is_unblocker_queued_.exchange(true)) unblocker_.Submit([this, &database] { UnblockAfterLastRequest(database); });
  if (state_->is_running) return {};
  if (!result_.ok()) return std::exchange(result_, {});
  if (Clock::now() < next_start_time_ || !state_->is_needed.exchange(false)) return {};
  state_->is_running = true;
  worker_.Submit([this, &database] { RunCompaction(database); });
  return {};
}

void RequestedCompaction::RunCompaction(rocksdb::DB& database) {
  const Clock::time_point start_time = Clock::now();
  rocksdb::CompactRangeOptions options;
  options.allow_write_stall = true;  // A stall may last until this compaction has run.
  options.canceled = &is_cancelled_;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kSkip;
  // After a failure, the automatic compactions would fill the disk again.
  options.exclusive_manual_compaction = has_failed_;
  if (has_failed_) RewriteTables(database);
  state_->SetCompactionsBlocked(false);
  result_ = database.CompactRange(options, nullptr, nullptr);
  has_failed_ = !result_.ok();
  if (has_failed_) state_->is_needed = true;
  if (result_.IsNoSpace()) state_->SetCompactionsBlocked(true);
  const Clock::time_point end_time = Clock::now();
  next_start_time_ = end_time + std::max(kMinPause, (has_failed_ ? kFailurePauseFactor : 1) * (end_time - start_time));
  state_->is_running = false;
}

void RequestedCompaction::RewriteTables(rocksdb::DB& database) {
  MergeNewestTables(database);
  if (!state_->has_deletions_since_rewrite.exchange(false)) return;
  // The filter sees only flushed deletions.
  rocksdb::FlushOptions flush_options;
  flush_options.allow_write_stall = true;
  bool is_complete = database.Flush(flush_options).ok();
  const rocksdb::ColumnFamilyMetaData tables = ListTables(database);
  state_->rewritten_database = &database;
  for (const rocksdb::LevelMetaData& level : tables.levels) {
    for (const rocksdb::SstFileMetaData& table : level.files) {
      const bool is_stopping = is_cancelled_ || ListTables(database).size + kSufficientFreedBytes < tables.size;
      is_complete &= !is_stopping && CompactTables(database, {&table, 1}, level.level).ok();
      if (is_stopping) break;
      MergeNewestTables(database);
    }
  }
  state_->rewritten_database = nullptr;
  if (!is_complete) state_->has_deletions_since_rewrite = true;
}

// Each flush adds a table to level 0, and too many stall the writes that bring further deletions.
void RequestedCompaction::MergeNewestTables(rocksdb::DB& database) {
  constexpr size_t kMinTableCount = 3;
  const std::vector<rocksdb::SstFileMetaData> tables = ListTables(database).levels.front().files;  // Newest first.
  size_t table_count = 0;
  for (uint64_t byte_count = 0; table_count < tables.size(); ++table_count) {
    byte_count += tables[table_count].size;
    if (byte_count > kMinCompactionBytes) break;
  }
  if (table_count >= kMinTableCount) std::ignore = CompactTables(database, std::span(tables).first(table_count), 0);
}

// The output stays in `level`.
rocksdb::Status RequestedCompaction::CompactTables(rocksdb::DB& database,
                                                   std::span<const rocksdb::SstFileMetaData> tables, int level) {
  std::vector<std::string> names;
  uint64_t byte_count = 0;
  for (const rocksdb::SstFileMetaData& table : tables) {
    names.push_back(table.name);
    byte_count += table.size;
  }
  state_->LimitCompactionInput(byte_count + kMinCompactionBytes);
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // As for other tables.
  return database.CompactFiles(options, names, level);
}

}  // namespace rowan
