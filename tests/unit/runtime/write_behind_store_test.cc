#include "runtime/write_behind_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <atomic>
#include <map>
#include <random>
#include <thread>

#include "runtime/change_log/change_feed.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

using Map = std::map<std::string, std::string, std::less<>>;

// A store whose writes apply and complete when the test says so. It counts the keys that scans visit.
struct FakeStore final : KeyValueStore {
  struct Iterator final : KeyValueIterator {
    Iterator(FakeStore& owner, std::string_view begin, std::string_view end)
        : store(owner), position(owner.content.lower_bound(begin)), end_key(end) {}

    bool is_valid() const override {
      return store.read_status.ok() && position != store.content.end() && (end_key.empty() || key() < end_key);
    }
    std::string_view key() const override { return position->first; }
    std::string_view value() const override { return position->second; }
    void Next() override {
      ++position;
      ++store.step_count;
    }
    Status status() const override { return store.read_status; }

    FakeStore& store;
    Map::iterator position;
    std::string end_key;
  };

  Result<std::optional<std::string>> Get(std::string_view key) override {
    ROWAN_RETURN_IF_ERROR(read_status);
    const auto found = content.find(key);
    return found == content.end() ? std::nullopt : std::optional(found->second);
  }
  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    return std::make_unique<Iterator>(*this, begin, end);
  }
  Task<Status> Write(std::vector<KeyValueUpdate> updates) override {
    pending_updates = std::move(updates);
    write_result = {};
    return write_result.Get();
  }
  Task<Status> Sync() override { co_return {}; }

  void ApplyPendingUpdates() {
    for (const auto& [key, value] : std::exchange(pending_updates, {})) {
      content.erase(key);
      if (value) content[key] = *value;
    }
  }

  Map content;
  std::vector<KeyValueUpdate> pending_updates;
  Future<Status> write_result;
  Status read_status;
  size_t step_count = 0;
};

struct Harness {
  void StartCheckpoint() {
    group.Spawn(internal::StoreResult(store.Checkpoint(), checkpoint_status));
    RunReadyTasks();
  }

  void FinishCheckpoint(Status status = {}) {
    if (status.ok()) backing.ApplyPendingUpdates();
    backing.pending_updates.clear();
    backing.write_result.Set(std::move(status));
    RunReadyTasks();
  }

  std::vector<Map::value_type> Scan(std::string_view begin, std::string_view end, size_t limit) {
    std::vector<Map::value_type> visited;
    store.Scan(begin, end, [&](std::string_view key, std::string_view value) {
      visited.emplace_back(key, value);
      return visited.size() < limit;
    });
    return visited;
  }

  FakeStore backing;
  WriteBehindStore store{backing};
  std::optional<Status> checkpoint_status;
  TaskGroup group;
};

// Ten consecutive numbers share the prefix by which a ChangeIndex sorts on demand. Keys have three different lengths.
std::string FormatKey(uint64_t number) { return fmt::format("{:012}{}", number, std::string(number % 3 * 20, 'x')); }

Map ReadAll(WriteBehindStore& store) {
  Map content;
  store.Scan("", "", [&](std::string_view key, std::string_view value) {
    content.emplace(key, value);
    return true;
  });
  return content;
}

bool AcceptKey(std::string_view /*key*/) { return true; }

class ModelChecker : Harness {
 public:
  explicit ModelChecker(uint32_t seed) : random_(seed) {}

  void RunStep() {
    const auto choice = random_() % 20;
    if (choice < 4) return UpdateRun(/*is_deletion=*/choice < 2);
    if (choice == 4) return AdvanceCheckpoint();
    if (choice == 5) return CheckReplica();
    if (choice == 6) return CheckSnapshot();
    CheckReads();
  }

 private:
  static constexpr uint64_t kKeyCount = 200;

  // Runs of keys, so that shadowed ranges form.
  void UpdateRun(bool is_deletion) {
    const uint64_t first_number = random_() % kKeyCount;
    for (uint64_t index = random_() % 40 + 1; index > 0; --index) {
      const std::string key = FormatKey((first_number + index) % kKeyCount);
      if (is_deletion) {
        model_.erase(key);
        store.Delete(key);
      } else {
        store.Put(key, model_[key] = std::string(random_() % 3, static_cast<char>(random_())));
      }
    }
  }

  void AdvanceCheckpoint() {
    if (group.size() == 0) {
      checkpointed_model_ = published_model_ = model_;
      StartCheckpoint();
      RC_ASSERT(store.GetDirtyBytes() == 0U);
    } else if (const auto choice = random_() % 6; choice == 0) {
      FinishCheckpoint(MakeError(ErrorCode::kNoSpace));
      RC_ASSERT(store.GetDirtyBytes() > 0U);
    } else if (choice == 1) {
      backing.ApplyPendingUpdates();
    } else if (choice == 2) {
      group.Cancel();
    } else {
      FinishCheckpoint();
      RC_ASSERT(backing.content == checkpointed_model_);
    }
  }

  void CheckReplica() {
    if (!replica_ || random_() % 20 == 0) {
      replica_ = store.CreateReplica();
      published_model_ = model_;
      replica_model_.reset();
    } else if (random_() % 2 == 0) {
      store.Publish();
      published_model_ = model_;
    }
    if (random_() % 2 == 0) return;
    // A cache that drops the reported keys must keep nothing outdated.
    const auto drop_key = [&](std::string_view key) {
      if (replica_model_) replica_model_->erase(std::string(key));
      return true;
    };
    Map content;
    RC_ASSERT(replica_->ReadReplica(drop_key, [&] { content = ReadAll(*replica_); }));
    RC_ASSERT(content == published_model_);
    RC_ASSERT(std::ranges::includes(content, replica_model_.value_or(Map())));
    replica_model_ = content;
  }

  void CheckSnapshot() {
    if (snapshot_) RC_ASSERT(ReadAll(*snapshot_) == snapshot_model_);
    snapshot_ = store.CreateSnapshot();
    snapshot_model_ = model_;
  }

  void CheckReads() {
    const std::string begin = random_() % 4 == 0 ? "" : FormatKey(random_() % kKeyCount);
    const std::string end = random_() % 4 == 0 ? "" : FormatKey(random_() % kKeyCount);
    const size_t limit = 1 << (random_() % 9);
    std::vector<Map::value_type> expected;
    for (const auto& entry : model_) {
      if (entry.first >= begin && (end.empty() || entry.first < end) && expected.size() < limit) {
        expected.push_back(entry);
      }
    }
    RC_ASSERT(Scan(begin, end, limit) == expected);
    RC_ASSERT(store.Get(begin) == (model_.contains(begin) ? std::optional(model_[begin]) : std::nullopt));
  }

  std::minstd_rand random_;
  Map model_;
  Map checkpointed_model_;
  std::unique_ptr<WriteBehindStore> snapshot_;
  Map snapshot_model_;
  std::unique_ptr<WriteBehindStore> replica_;
  Map published_model_;
  std::optional<Map> replica_model_;
};

TEST(WriteBehindStoreTest, MatchesMapModel) {
  EXPECT_TRUE(rc::check([](uint32_t seed) {
    ModelChecker checker(seed);
    for (int step = 0; step < 2000; ++step) checker.RunStep();
  }));
}

TEST(WriteBehindStoreTest, ConsumingAStoredQueueTakesLinearSteps) {
  constexpr size_t kKeyCount = 5000;
  Harness harness;
  for (size_t index = 0; index < kKeyCount; ++index) harness.backing.content[FormatKey(index)] = "";
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(harness.Scan("", "", 1).at(0).first, FormatKey(index));
    harness.store.Delete(FormatKey(index));
  }
  EXPECT_LT(harness.backing.step_count, 2 * kKeyCount);
}

TEST(WriteBehindStoreTest, AVisitorMayScanKeysThatAreNotSortedYet) {
  constexpr size_t kKeyCount = 1000;
  Harness harness;
  for (size_t index = 0; index < 2 * kKeyCount; ++index) harness.store.Put(FormatKey(index), "");
  size_t index = 0;
  harness.store.Scan(FormatKey(kKeyCount), "", [&](std::string_view key, std::string_view) {
    EXPECT_EQ(key, FormatKey(kKeyCount + index));
    EXPECT_EQ(harness.Scan(FormatKey(index), FormatKey(index + 1), 2).size(), 1);
    return ++index < 2 * kKeyCount;
  });
  EXPECT_EQ(index, kKeyCount);
}

TEST(WriteBehindStoreTest, RewritesOfOneKeyMakeACheckpointDue) {
  Harness harness;
  for (int count = 0; count < 1000; ++count) harness.store.Put("key", std::string(kKiB, 'v'));
  EXPECT_GT(harness.store.GetDirtyBytes(), 400 * kKiB);
}

TEST(WriteBehindStoreTest, AnErrorOfTheSourceEndsItsReplica) {
  Harness harness;
  const std::unique_ptr<WriteBehindStore> replica = harness.store.CreateReplica();
  harness.store.Put("key", "computed from a failed read");
  harness.store.SetError(MakeError(ErrorCode::kCorrupt));
  harness.store.Publish();
  EXPECT_FALSE(replica->ReadReplica(AcceptKey, [] { FAIL(); }));
  EXPECT_FALSE(harness.store.HasReplicas());
}

TEST(WriteBehindStoreTest, AFeedEndsWhenItsReaderIsTooFarBehind) {
  ChangeFeed feed(FakeStore().CreateSnapshot(), /*max_backlog_bytes=*/kMiB);
  ChangeLog log;
  for (const size_t value_size : {kMiB / 2, kMiB / 2, kMiB}) {
    log.Append("key", std::string(value_size, 'v'));
    feed.Publish(log.TakeUnpublished());
    EXPECT_EQ(feed.Read([](const auto&, KeyValueStore&) {}), value_size < kMiB);
  }
}

// Publication number N stores N in "count" and in key N % kKeyCount, and deletes the next key.
TEST(WriteBehindStoreTest, ReplicasOnOtherThreadsSeeWholeAndFreshPublications) {
  constexpr uint64_t kKeyCount = 50;
  constexpr uint64_t kMinReadCount = 3000;
  auto harness = std::make_unique<Harness>();
  std::atomic<uint64_t> published_count = 0;
  const auto publish = [&] {
    const uint64_t number = published_count + 1;
    harness->store.Put(FormatKey(number % kKeyCount), std::to_string(number));
    harness->store.Delete(FormatKey((number + 1) % kKeyCount));
    harness->store.Put("count", std::to_string(number));
    harness->store.Publish();
    published_count = number;
  };
  while (published_count < kKeyCount) publish();

  std::array<std::atomic<uint64_t>, 3> read_counts{};
  std::vector<std::jthread> readers;
  readers.reserve(read_counts.size());
  for (std::atomic<uint64_t>& read_count : read_counts) {
    readers.emplace_back([&, replica = harness->store.CreateReplica()] {
      uint64_t min_number = published_count;
      const auto check = [&] {
        const uint64_t number = std::stoull(replica->Get("count").value_or("0"));
        EXPECT_GE(number, min_number);
        Map expected{{"count", std::to_string(number)}};
        for (uint64_t age = 0; age < kKeyCount - 1; ++age) {
          expected[FormatKey((number - age) % kKeyCount)] = std::to_string(number - age);
        }
        EXPECT_EQ(ReadAll(*replica), expected);
      };
      for (; replica->ReadReplica(AcceptKey, check); ++read_count) min_number = published_count;
      read_count = kMinReadCount;
    });
  }
  while (std::ranges::any_of(read_counts, [](const auto& count) { return count < kMinReadCount; })) {
    publish();
    if (published_count % 20 == 0) harness->StartCheckpoint();
    if (published_count % 20 == 10 && harness->group.size() > 0) {
      harness->FinishCheckpoint(published_count % 3 == 0 ? MakeError(ErrorCode::kNoSpace) : Status());
    }
  }
  harness.reset();  // The readers end with their source.
}

TEST(WriteBehindStoreTest, CheckpointIsCutAtTheCall) {
  Harness harness;
  harness.store.Put("before", "1");
  harness.group.Spawn(internal::StoreResult(harness.store.Checkpoint(), harness.checkpoint_status));
  harness.store.Put("after", "2");
  RunReadyTasks();
  harness.FinishCheckpoint();
  EXPECT_EQ(harness.backing.content, (Map{{"before", "1"}}));
  EXPECT_GT(harness.store.GetDirtyBytes(), 0);
}

TEST(WriteBehindStoreTest, ReadErrorIsPermanentAndBlocksCheckpoints) {
  for (const bool uses_scan : {false, true}) {
    Harness harness;
    harness.store.Put("dirty", "1");
    harness.backing.read_status = MakeError(ErrorCode::kCorrupt);
    EXPECT_TRUE(uses_scan ? harness.Scan("", "", 1).empty() : !harness.store.Get("key"));
    harness.backing.read_status = {};
    harness.StartCheckpoint();
    EXPECT_EQ(harness.store.status().code, ErrorCode::kCorrupt);
    EXPECT_EQ(harness.checkpoint_status, MakeError(ErrorCode::kCorrupt));
    EXPECT_TRUE(harness.backing.pending_updates.empty());
  }
}

}  // namespace
}  // namespace rowan
