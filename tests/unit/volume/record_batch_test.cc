// Merged reads of versioned records, and the cost of the differences that use them.
#include "volume/map/record_batch.h"

#include <random>

#include "runtime/store_decorator.h"
#include "unit/volume/test_shard.h"
#include "volume/map/chunk.h"
#include "volume/map/difference.h"

namespace rowan::volume {
namespace {

class SeekCountingStore final : public StoreDecorator {
 public:
  using StoreDecorator::StoreDecorator;

  Result<std::optional<std::string>> Get(std::string_view key) override {
    ++seek_count;
    return store_.Get(key);
  }
  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    ++seek_count;
    return store_.Scan(begin, end);
  }

  size_t seek_count = 0;
};

class RecordBatchTest : public testing::Test, public TestShard {
 protected:
  // Reads the shard's present records through `counting_store_`.
  RecordHistory OpenHistory(Version snapshot) {
    Reopen();
    history_state_ = **state->queries().FindDifferenceHistory({kGroup, kVolume, {}, snapshot});
    return {store_, kVolume, history_state_};
  }

  SeekCountingStore counting_store_{disk};
  WriteBehindStore store_{counting_store_};
  HistoryState history_state_;
};

TEST_F(RecordBatchTest, ValuesEqualThoseOfPointReadsAtEveryDensity) {
  std::mt19937_64 random(1);
  std::vector<InodeId> files;
  std::vector<Version> snapshots;
  for (int round = 0; round < 6; ++round) {
    for (int index = 0; index < 200; ++index) {
      files.push_back(Create(std::to_string(files.size())));
      Write(files[random() % files.size()], random() % 4 * kChunkBytes, 10);
      std::ignore = Mutate(RemoveEntry{kRootInode, std::to_string(random() % (10 * files.size()))});
    }
    snapshots.push_back(CreateSnapshot(std::to_string(round)));
  }
  RecordHistory history = OpenHistory(snapshots.back());
  std::vector<RecordKey> all_keys;
  for (const Version snapshot : snapshots) {
    for (const Record& record : history.List({}, kEndRecordKey, snapshot, SIZE_MAX).records) {
      all_keys.push_back(record.key);
    }
  }
  for (const size_t key_count : {1, 10, 100, 1000, 10000}) {
    std::vector<RecordKey> keys;
    while (keys.size() < key_count) keys.push_back(all_keys[random() % all_keys.size()]);
    RecordBatch batch(history, keys);
    for (const Version snapshot : snapshots) {
      const std::vector<std::optional<std::string>> values = batch.ReadValues(snapshot);
      for (const RecordKey& key : keys) ASSERT_EQ(values[batch.FindIndex(key)], history.Read(key, snapshot));
    }
  }
}

TEST_F(RecordBatchTest, DifferenceOfNewFilesSeeksOncePerManyRecords) {
  constexpr size_t kFileCount = 3000;
  const Version base = CreateSnapshot("base");
  for (size_t index = 0; index < kFileCount; ++index) Write(Create(std::to_string(index)), 0, 10);
  const Version target = CreateSnapshot("target");
  RecordHistory history = OpenHistory(target);
  const DifferencePage page = *ReadDifferencePage(history, base, target, {}, 4 * kFileCount);
  EXPECT_GT(page.changes.size(), 3 * kFileCount);
  EXPECT_LT(counting_store_.seek_count, page.changes.size() / 50);
}

}  // namespace
}  // namespace rowan::volume
