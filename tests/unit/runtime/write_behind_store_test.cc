#include "runtime/write_behind_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>
#include <random>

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

std::string FormatKey(uint64_t number) { return fmt::format("{:05}", number); }

class ModelChecker : Harness {
 public:
  explicit ModelChecker(uint32_t seed) : random_(seed) {}

  void RunStep() {
    const auto choice = random_() % 20;
    if (choice < 4) return UpdateRun(/*is_deletion=*/choice < 2);
    if (choice == 4) return AdvanceCheckpoint();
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
      checkpointed_model_ = model_;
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
