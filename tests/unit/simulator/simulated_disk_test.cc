#include <gmock/gmock.h>

#include <bit>

#include "runtime/disk.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using Entries = std::map<std::string, std::string>;

class SimulatedDiskTest : public testing::Test {
 protected:
  std::unique_ptr<File> OpenFile(const std::string& path) {
    return *simulator_.Run(disk_.OpenFile(path, Disk::OpenMode::kCreateIfMissing));
  }
  std::unique_ptr<KeyValueStore> OpenStore() { return *simulator_.Run(disk_.OpenKeyValueStore("store", {})); }
  Status WriteFile(const std::string& path, uint64_t offset, std::string_view bytes,
                   Durability durability = Durability::kSynced) {
    return simulator_.Run(OpenFile(path)->Write(offset, Buffer::Copy(bytes), durability));
  }
  std::string ReadFile(const std::string& path) {
    return std::string(simulator_.Run(OpenFile(path)->Read(0, kMiB))->view());
  }
  static Entries ReadEntries(KeyValueIterator& iterator) {
    Entries entries;
    for (; iterator.is_valid(); iterator.Next()) {
      EXPECT_TRUE(entries.empty() || entries.rbegin()->first < iterator.key());
      entries.emplace(iterator.key(), iterator.value());
    }
    return entries;
  }

  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.AddHost("host");
  Runtime& random_ = host_.runtime();
  Disk& disk_ = host_.runtime().disk();
};

TEST_F(SimulatedDiskTest, AFileBehavesLikeAString) {
  std::string expected;
  for (int step = 0; step < 2000; ++step) {
    const size_t offset = random_.GetRandomBelow(3000);
    if (step % 20 == 0) {
      ASSERT_TRUE(simulator_.Run(OpenFile("file")->Truncate(offset)).ok());
      expected.resize(offset);
    }
    const std::string bytes(1 + random_.GetRandomBelow(300), static_cast<char>('a' + step % 26));
    ASSERT_TRUE(WriteFile("file", offset, bytes).ok());
    expected.resize(std::max(expected.size(), offset + bytes.size()));
    expected.replace(offset, bytes.size(), bytes);
    if (step % 7 == 0) host_.CutPower();
    const size_t read_offset = random_.GetRandomBelow(expected.size());
    ASSERT_EQ(simulator_.Run(OpenFile("file")->Read(read_offset, 999))->view(), expected.substr(read_offset, 999));
  }
}

TEST_F(SimulatedDiskTest, PowerLossLosesKeepsOrTearsUnsyncedWritesAtSectors) {
  std::set<std::string> outcomes;
  for (int trial = 0; trial < 200; ++trial) {
    ASSERT_TRUE(WriteFile("file", 0, std::string(1024, 'o')).ok());
    ASSERT_TRUE(WriteFile("file", 510, "nnnn", Durability::kBuffered).ok());
    host_.Kill();
    ASSERT_EQ(ReadFile("file").substr(509, 6), "onnnno");
    host_.CutPower();
    outcomes.insert(ReadFile("file").substr(509, 6));
  }
  EXPECT_THAT(outcomes, ElementsAre("onnnno", "onnooo", "ooonno", "oooooo"));
}

TEST_F(SimulatedDiskTest, ARetriedSyncProvesNothing) {
  std::set<std::string> outcomes;
  for (int trial = 0; trial < 50; ++trial) {
    ASSERT_TRUE(WriteFile("file", 0, "old").ok() && WriteFile("file", 0, "new", Durability::kBuffered).ok());
    const auto file = OpenFile("file");
    host_.SetDiskErrorProbability(1);
    EXPECT_EQ(simulator_.Run(file->Sync()).code, ErrorCode::kIoError);
    host_.SetDiskErrorProbability(0);
    EXPECT_TRUE(simulator_.Run(file->Sync()).ok());
    host_.CutPower();
    outcomes.insert(ReadFile("file"));
  }
  EXPECT_THAT(outcomes, ElementsAre("new", "old"));
}

TEST_F(SimulatedDiskTest, RenamesListsAndRemovesTrees) {
  for (const char* path : {"a/x", "a/b/y", "a/b/z", "a.txt"}) ASSERT_TRUE(WriteFile(path, 0, path).ok());
  EXPECT_THAT(*simulator_.Run(disk_.ListDirectory("a")), ElementsAre("b", "x"));
  ASSERT_TRUE(simulator_.Run(disk_.Rename("a/b", "c")).ok());
  EXPECT_EQ(ReadFile("c/y"), "a/b/y");
  ASSERT_TRUE(simulator_.Run(disk_.Remove("a")).ok());
  EXPECT_THAT(*simulator_.Run(disk_.ListDirectory(".")), ElementsAre("a.txt", "c"));
  EXPECT_EQ(simulator_.Run(disk_.OpenFile("a/x", Disk::OpenMode::kExisting)).code(), ErrorCode::kNotFound);
}

TEST_F(SimulatedDiskTest, EnforcesTheCapacity) {
  host_.SetDiskCapacity(10);
  ASSERT_TRUE(WriteFile("first", 0, "12345678").ok());
  EXPECT_EQ(simulator_.Run(disk_.GetSpace())->available_bytes, 2);
  EXPECT_EQ(WriteFile("second", kGiB, "123").code, ErrorCode::kNoSpace);
  EXPECT_TRUE(WriteFile("first", 0, "overwrite").ok());
  ASSERT_TRUE(simulator_.Run(disk_.Remove("first")).ok());
  EXPECT_TRUE(WriteFile("second", kGiB, "123").ok());
}

TEST_F(SimulatedDiskTest, RestoresAnImageAndWipes) {
  ASSERT_TRUE(WriteFile("file", 0, "old").ok());
  host_.SaveDiskImage();
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(WriteFile("file", 0, "new").ok());
    host_.RestoreDiskImage();
    EXPECT_EQ(ReadFile("file"), "old");
  }
  host_.WipeDisk();
  EXPECT_EQ(ReadFile("file"), "");
}

TEST_F(SimulatedDiskTest, CorruptsOneBitOrOneEntry) {
  ASSERT_TRUE(WriteFile("file", 0, std::string(100, '\0')).ok());
  const auto store = OpenStore();
  EXPECT_FALSE(host_.CorruptDisk("store"));
  ASSERT_TRUE(simulator_.Run(store->Write({{"key", "value"}})).ok() && simulator_.Run(store->Sync()).ok());
  ASSERT_TRUE(host_.CorruptDisk("file") && host_.CorruptDisk("store"));
  host_.CutPower();
  int bit_count = 0;
  for (const char byte : ReadFile("file")) bit_count += std::popcount(static_cast<uint8_t>(byte));
  EXPECT_EQ(bit_count, 1);
  EXPECT_EQ(store->Get("key").code(), ErrorCode::kCorrupt);
  EXPECT_EQ(store->Scan("", "")->status().code, ErrorCode::kCorrupt);
}

TEST_F(SimulatedDiskTest, AStoreHasSnapshotIteratorsAndRecoversAPrefixOfBatches) {
  // The states since the last Sync.
  std::vector<Entries> states(1);
  int loss_count = 0;
  for (int step = 0; step < 3000; ++step) {
    const auto store = OpenStore();
    const auto iterator = store->Scan("3", "7");
    const Entries before = states.back();
    Entries& after = states.emplace_back(before);
    std::vector<KeyValueUpdate> updates(5);
    for (KeyValueUpdate& update : updates) {
      update.key = std::to_string(random_.GetRandomBelow(100));
      after.erase(update.key);
      if (random_.GetRandomBelow(3) != 0) update.value = after[update.key] = std::to_string(step);
    }
    ASSERT_TRUE(simulator_.Run(store->Write(updates)).ok());
    ASSERT_EQ(ReadEntries(*iterator), Entries(before.lower_bound("3"), before.lower_bound("7")));
    ASSERT_EQ(ReadEntries(*store->Scan("", "")), after);
    ASSERT_EQ(*store->Get(updates.back().key), updates.back().value);
    if (random_.GetRandomBelow(40) == 0) {
      ASSERT_TRUE(simulator_.Run(store->Sync()).ok());
      states.erase(states.begin(), states.end() - 1);
    }
    if (random_.GetRandomBelow(40) == 0) {
      host_.CutPower();
      const Entries recovered = ReadEntries(*OpenStore()->Scan("", ""));
      ASSERT_THAT(states, testing::Contains(recovered));
      loss_count += recovered == states.back() ? 0 : 1;
      states = {recovered};
    }
  }
  EXPECT_GT(loss_count, 10);
}

}  // namespace
}  // namespace rowan
