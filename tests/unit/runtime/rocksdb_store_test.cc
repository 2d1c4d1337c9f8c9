#include <fcntl.h>
#include <sys/mount.h>

#include "runtime/file_descriptor.h"
#include "unit/runtime/posix_fixture.h"

namespace rowan {
namespace {

using testing::ElementsAre;

std::vector<std::string> CollectKeys(const std::unique_ptr<KeyValueIterator>& iterator) {
  std::vector<std::string> keys;
  for (; iterator->is_valid(); iterator->Next()) keys.emplace_back(iterator->key());
  EXPECT_EQ(iterator->status(), Status());
  return keys;
}

class RocksDbStoreTest : public PosixFixture {
 protected:
  Result<std::unique_ptr<KeyValueStore>> OpenStore(std::string path = "store") {
    return RunTask(disk().OpenKeyValueStore(std::move(path), {}));
  }

  // Closes the store, and returns the path of its only table.
  std::string CreateTable() {
    EXPECT_EQ(RunTask(store_->Write({{"key", GenerateBytes(2000)}})), Status());
    store_.reset();
    const std::vector<std::string> names = *RunTask(disk().ListDirectory("store"));
    for (const std::string& name : names) {
      if (name.ends_with(".sst")) return "store/" + name;
    }
    return {};
  }

  std::unique_ptr<KeyValueStore> store_ = *OpenStore();
};

// Flushes of disjoint key ranges, which compactions move to one level.
class ManyTablesTest : public RocksDbStoreTest {
 protected:
  static constexpr size_t kTableCount = 40;
  static constexpr size_t kKeysPerTable = 100;

  ManyTablesTest() {
    for (size_t table_index = 0; table_index < kTableCount; ++table_index) {
      std::vector<KeyValueUpdate> updates;
      for (size_t index = table_index * kKeysPerTable; updates.size() < kKeysPerTable; ++index) {
        updates.push_back({GetKey(index), GenerateBytes(1000, index + 1)});
      }
      EXPECT_EQ(RunTask(store_->Write(std::move(updates))), Status());
      EXPECT_EQ(RunTask(store_->Sync()), Status());
    }
    store_.reset();
  }

  static std::string GetKey(size_t index) { return fmt::format("{:05}", index); }
};

TEST_F(ManyTablesTest, GetManyReturnsEachKeysValue) {
  store_ = *OpenStore();
  std::vector<std::string> keys;
  for (size_t index = 0; index < 2 * kTableCount * kKeysPerTable; index += 7) keys.push_back(GetKey(index));
  const auto values = RunTask(store_->GetMany(keys));
  ASSERT_EQ(values.size(), keys.size());
  for (size_t index = 0; index < keys.size(); ++index) EXPECT_EQ(*values[index], *store_->Get(keys[index]));
}

TEST_F(ManyTablesTest, ExportedFilesOpenAsTheStoreOfThatTime) {
  store_ = *OpenStore();
  const std::unique_ptr<KeyValueExport> exported = *RunTask(store_->ExportFiles());
  ASSERT_EQ(RunTask(store_->Write({{"later", "value"}})), Status());
  ASSERT_EQ(RunTask(store_->Sync()), Status());
  for (size_t index = 0; index < exported->files().size(); ++index) {
    const auto& [name, size] = exported->files()[index];
    const auto copy = *RunTask(disk().OpenFile("copy/" + name, Disk::OpenMode::kCreateIfMissing));
    ASSERT_EQ(RunTask(copy->Write(0, *RunTask(exported->Read(index, 0, size)), Durability::kBuffered)), Status());
  }
  EXPECT_EQ(CollectKeys((*OpenStore("copy"))->Scan("", "")).size(), kTableCount * kKeysPerTable);
}

TEST_F(RocksDbStoreTest, ExportRefusesADamagedTable) {
  const std::string path = CreateTable();
  const auto table = *RunTask(disk().OpenFile(path, Disk::OpenMode::kExisting));
  ASSERT_EQ(RunTask(table->Write(100, Buffer::Copy("damage"), Durability::kSynced)), Status());
  store_ = *OpenStore();
  const std::unique_ptr<KeyValueExport> exported = *RunTask(store_->ExportFiles());
  for (size_t index = 0; index < exported->files().size(); ++index) {
    const auto& [name, size] = exported->files()[index];
    EXPECT_EQ(RunTask(exported->Read(index, 0, size)).code() == ErrorCode::kCorrupt, path.ends_with(name)) << name;
  }
}

TEST_F(ManyTablesTest, CachedScanIsCompleteOrFails) {
  store_ = *OpenStore();
  // The cache has whole tables, but not those in between.
  for (size_t table_index = 0; table_index < kTableCount; ++table_index) {
    if (table_index != 2) {
      CollectKeys(store_->Scan(GetKey(table_index * kKeysPerTable), GetKey((table_index + 1) * kKeysPerTable - 1)));
    }
  }
  const auto iterator = store_->ScanCached("", "");
  size_t key_count = 0;
  for (; iterator->is_valid(); iterator->Next()) ASSERT_EQ(iterator->key(), GetKey(key_count++));
  EXPECT_EQ(key_count, 2 * kKeysPerTable);
  EXPECT_EQ(iterator->status().code, ErrorCode::kWouldBlock);
}

TEST_F(ManyTablesTest, ScanReportsDamageInTheFirstBlockOfEachTable) {
  size_t table_count = 0;
  const std::vector<std::string> names = *RunTask(disk().ListDirectory("store"));
  for (const std::string& name : names) {
    if (!name.ends_with(".sst")) continue;
    const std::string copy = fmt::format("copy-{}", ++table_count);
    std::filesystem::copy(GetPath("store"), GetPath(copy));
    const std::string path = fmt::format("{}/{}", copy, name);
    std::string content = ReadHostFile(path);
    content[100] ^= 1;
    WriteHostFile(path, content);
    const auto store = *OpenStore(copy);
    const auto iterator = store->Scan("", "");
    for (size_t index = 0; iterator->is_valid(); iterator->Next()) ASSERT_EQ(iterator->key(), GetKey(index++)) << name;
    EXPECT_EQ(iterator->status().code, ErrorCode::kCorrupt) << name;
  }
  EXPECT_GT(table_count, 2);
}

TEST_F(RocksDbStoreTest, ScansABoundedSnapshot) {
  ASSERT_EQ(RunTask(store_->Write({{"a", "1"}, {"b", ""}, {"c", "3"}, {"\xff", "4"}})), Status());
  const auto snapshot = store_->Scan("b", "");
  ASSERT_EQ(RunTask(store_->Write({{"c", std::nullopt}})), Status());
  EXPECT_THAT(CollectKeys(snapshot), ElementsAre("b", "c", "\xff"));
  EXPECT_THAT(CollectKeys(store_->Scan("", "\xff")), ElementsAre("a", "b"));
  EXPECT_EQ(*store_->Get("b"), "");
  EXPECT_EQ(*store_->Get("c"), std::nullopt);
}

TEST_F(RocksDbStoreTest, CachedReadsFailUntilTheirBlocksAreLoaded) {
  CreateTable();
  for (const KeyValueRead& read : {KeyValueRead{"key"}, KeyValueRead{"a", "z"}}) {
    store_.reset();
    store_ = *OpenStore();
    EXPECT_EQ(store_->GetCached("key").code(), ErrorCode::kWouldBlock);
    EXPECT_FALSE(store_->ScanCached("a", "z")->is_valid());
    EXPECT_EQ(store_->ScanCached("a", "z")->status().code, ErrorCode::kWouldBlock);
    RunTask(store_->LoadIntoCache({read}));
    EXPECT_EQ(*store_->GetCached("key"), GenerateBytes(2000));
    EXPECT_THAT(CollectKeys(store_->ScanCached("a", "z")), ElementsAre("key"));
  }
}

TEST_F(RocksDbStoreTest, CachedReadsNeverSkipANewerTableThatIsNotCached) {
  const auto get_key = [](int index) { return fmt::format("{:05}", index); };
  for (const int step : {1, 3}) {
    std::vector<KeyValueUpdate> updates;
    for (int index = 0; index < 3000; index += step) updates.push_back({get_key(index), std::string(100 + step, 'x')});
    ASSERT_EQ(RunTask(store_->Write(std::move(updates))), Status());
    ASSERT_EQ(RunTask(store_->Sync()), Status());
    // All of the older table is cached, and only the start of the newer.
    CollectKeys(store_->Scan("", step == 1 ? "" : get_key(500)));
  }
  int miss_count = 0;
  for (int index = 0; index < 3000; index += 3) {
    const auto value = store_->GetCached(get_key(index));
    miss_count += value.code() == ErrorCode::kWouldBlock ? 1 : 0;
    ASSERT_TRUE(!value.ok() || *value == std::string(103, 'x')) << index;
  }
  EXPECT_GT(miss_count, 0);
  const auto iterator = store_->ScanCached("", "");
  for (int index = 0; iterator->is_valid(); iterator->Next(), ++index) {
    ASSERT_EQ(iterator->key(), get_key(index));
    ASSERT_EQ(iterator->value().size(), index % 3 == 0 ? 103 : 101);
  }
  EXPECT_EQ(iterator->status().code, ErrorCode::kWouldBlock);
}

TEST_F(RocksDbStoreTest, CachedScansSeekPastLongRunsOfTombstones) {
  std::vector<KeyValueUpdate> updates;
  for (int index = 0; index < 50'000; ++index) {
    updates.push_back({fmt::format("k{:05}", index), "value"});
  }
  ASSERT_EQ(RunTask(store_->Write(updates)), Status());
  for (KeyValueUpdate& update : updates) {
    update.value.reset();
  }
  ASSERT_EQ(RunTask(store_->Write(updates)), Status());
  EXPECT_EQ(store_->ScanCached("", "")->status().code, ErrorCode::kWouldBlock);
  RunTask(store_->LoadIntoCache({{"", ""}}));
  EXPECT_EQ(store_->ScanCached("", "")->status(), Status());

  // Each key lands in a range that is known to be empty.
  std::set<std::string> expected_keys;
  for (const char* key : {"z", "k25000", "a", ""}) {
    ASSERT_EQ(RunTask(store_->Write({{key, "value"}})), Status());
    expected_keys.insert(key);
    for (int run = 0; run < 2; ++run) {
      RunTask(store_->LoadIntoCache({{"", ""}}));
    }
    EXPECT_THAT(CollectKeys(store_->ScanCached("", "")), testing::ElementsAreArray(expected_keys));
  }
}

TEST_F(RocksDbStoreTest, DeletesKeysOfUncachedTablesAndOfTheSameWrite) {
  std::vector<KeyValueUpdate> updates;
  for (int index = 0; index < 50'000; ++index) updates.push_back({std::to_string(index), GenerateBytes(100)});
  ASSERT_EQ(RunTask(store_->Write(updates)), Status());
  store_.reset();
  store_ = *OpenStore();
  for (KeyValueUpdate& update : updates) update.value.reset();
  updates.insert(updates.end(), {{"new", "1"}, {"new", std::nullopt}});
  ASSERT_EQ(RunTask(store_->Write(updates)), Status());
  EXPECT_THAT(CollectKeys(store_->Scan("", "")), ElementsAre());
}

TEST_F(RocksDbStoreTest, AppliesCancelledWritesInOrderBeforeClosing) {
  for (int index = 1; index <= 200; ++index) StartAndCancel(store_->Write({{"key", std::to_string(index)}}));
  store_.reset();
  EXPECT_EQ(*(*OpenStore())->Get("key"), "200");
}

TEST_F(RocksDbStoreTest, SyncedWritesAreInTheFilesOfAnOpenStore) {
  ASSERT_EQ(RunTask(store_->Write({{"key", "value"}})), Status());
  ASSERT_EQ(RunTask(store_->Sync()), Status());
  std::filesystem::copy(GetPath("store"), GetPath("crash-image"));
  EXPECT_EQ(*(*OpenStore("crash-image"))->Get("key"), "value");
}

// With a tmpfs of 32 MiB at "small".
class SmallDiskTest : public RocksDbStoreTest {
 protected:
  void SetUp() override {
    const std::string mount_point = GetPath("mount");
    std::filesystem::create_directory(mount_point);
    if (mount("tmpfs", mount_point.c_str(), "tmpfs", 0, "size=32m") != 0) {
      GTEST_SKIP() << "mounting tmpfs requires root";
    }
    // Detached at once, so that the mount ends with this process.
    root_ = FileDescriptor(open(mount_point.c_str(), O_RDONLY | O_DIRECTORY));
    ASSERT_EQ(umount2(mount_point.c_str(), MNT_DETACH), 0);
    std::filesystem::create_symlink(fmt::format("/proc/self/fd/{}", root_.get()), GetPath("small"));
  }

  FileDescriptor root_;
};

TEST_F(SmallDiskTest, WritesContinueWhenRequestsEndAfterAFailedCompaction) {
  const auto store = *OpenStore("small/store");
  for (const uint64_t seed : {1, 2}) {
    ASSERT_EQ(RunTask(store->Write({{"a", GenerateBytes(4 * kMiB, seed)}, {"z", "1"}})), Status());
    ASSERT_EQ(RunTask(store->Sync()), Status());
  }
  const auto filler = *RunTask(disk().OpenFile("small/filler", Disk::OpenMode::kCreateIfMissing));
  const uint64_t filler_bytes = std::filesystem::space(GetPath("small")).available - kMiB;
  ASSERT_EQ(RunTask(filler->Write(0, Buffer::AllocateZeroed(filler_bytes), Durability::kSynced)), Status());
  const auto wait_for_failed_compaction = [&] {
    while (store->RequestCompaction().code != ErrorCode::kNoSpace) RunTask(runtime_->Sleep(10ms));
  };
  // RocksDB stops writes at 44 tables in level 0.
  int table_count = 0;
  const auto write_tables = [&]() -> Task<> {
    while (table_count < 60) {
      const bool is_written = (co_await store->Write({{"key", std::to_string(table_count)}})).ok();
      if (is_written && (co_await store->Sync()).ok()) ++table_count;
    }
  };
  wait_for_failed_compaction();
  TaskGroup writer;
  writer.Spawn(write_tables());
  // This one is exclusive, and RocksDB schedules no automatic compaction after its failure.
  wait_for_failed_compaction();
  ASSERT_EQ(RunTask(filler->Truncate(0)), Status());
  RunTask(JoinWithTimeout(*runtime_, writer, 30s));
  EXPECT_EQ(table_count, 60);
}

TEST_F(SmallDiskTest, SyncIsDurableAfterRecoveryFromAFullDisk) {
  const auto store = *OpenStore("small/store");
  const auto filler = *RunTask(disk().OpenFile("small/filler", Disk::OpenMode::kCreateIfMissing));
  ASSERT_EQ(RunTask(filler->Write(0, Buffer::AllocateZeroed(32 * kMiB), Durability::kSynced)).code,
            ErrorCode::kNoSpace);
  ASSERT_EQ(RunTask(store->Write({{"before", "1"}})), Status());
  ASSERT_EQ(RunTask(store->Sync()).code, ErrorCode::kNoSpace);
  ASSERT_EQ(RunTask(filler->Truncate(0)), Status());
  while (RunTask(store->Sync()).code == ErrorCode::kNoSpace) RunTask(runtime_->Sleep(50ms));

  ASSERT_EQ(RunTask(store->Write({{"after", GenerateBytes(4 * kMiB)}})), Status());
  ASSERT_EQ(RunTask(store->Sync()), Status());
  std::filesystem::copy(GetPath("small/store"), GetPath("crash-image"));
  const auto image = *OpenStore("crash-image");
  EXPECT_THAT(CollectKeys(image->Scan("", "")), ElementsAre("after", "before"));
}

TEST_F(RocksDbStoreTest, ReportsDamagedBlock) {
  const std::string table_path = CreateTable();
  std::string content = ReadHostFile(table_path);
  content[100] ^= 1;
  WriteHostFile(table_path, content);
  store_ = *OpenStore();
  EXPECT_EQ(store_->Get("key").code(), ErrorCode::kCorrupt);
  EXPECT_EQ(store_->Scan("", "")->status().code, ErrorCode::kCorrupt);
}

TEST_F(RocksDbStoreTest, VerificationFindsDamageBehindACachedBlock) {
  const std::string table_path = CreateTable();
  store_ = *OpenStore();
  ASSERT_TRUE(store_->Get("key").ok());
  EXPECT_TRUE(*RunTask(store_->VerifyNextPart()));
  std::string content = ReadHostFile(table_path);
  content[100] ^= 1;
  WriteHostFile(table_path, content);
  EXPECT_EQ(RunTask(store_->VerifyNextPart()).code(), ErrorCode::kCorrupt);
}

TEST_F(RocksDbStoreTest, ReportsDamagedPropertiesInsteadOfAborting) {
  const std::string table_path = CreateTable();
  const std::string original = ReadHostFile(table_path);
  // The properties block ends with its restart count, whose top bit announces a hash index.
  const size_t count_offset = original.rfind(std::string("\0\0\0\0\1\0\0\0", 8), original.rfind("rocksdb.properties"));
  ASSERT_NE(count_offset, std::string::npos);
  std::string damaged = original;
  damaged[count_offset + 7] = '\x80';
  WriteHostFile(table_path, damaged);
  EXPECT_EQ(OpenStore().code(), ErrorCode::kCorrupt);
}

// The owners rebuild a store after kCorrupt, and retry for ever after any other error. They also detect a store that
// has lost its last flushes, which is how RocksDB treats a manifest whose last record looks incomplete.
TEST_F(RocksDbStoreTest, FlippedBitIsHarmlessOrReportedAsCorruption) {
  ASSERT_EQ(RunTask(store_->Write({{"key", "value"}})), Status());
  store_.reset();
  std::map<std::string, std::string> files;
  for (const std::string& name : std::vector(*RunTask(disk().ListDirectory("store")))) {
    files[name] = ReadHostFile("store/" + name);
  }
  for (const auto& [damaged_name, original] : files) {
    if (damaged_name.starts_with("OPTIONS")) continue;  // Never read.
    for (size_t bit = 0; bit < original.size() * 8; bit += 37) {
      std::filesystem::remove_all(GetPath("store"));
      std::filesystem::create_directory(GetPath("store"));
      std::string damaged = original;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
      for (const auto& [name, content] : files) {
        WriteHostFile("store/" + name, name == damaged_name ? damaged : content);
      }
      const Result<std::unique_ptr<KeyValueStore>> store = OpenStore();
      const Result<std::optional<std::string>> value = store.ok() ? (*store)->Get("key") : store.status();
      SCOPED_TRACE(fmt::format("bit {} of {}: {}", bit, damaged_name, value.status()));
      if (!value.ok()) {
        EXPECT_EQ(value.code(), ErrorCode::kCorrupt);
      } else if (value->has_value() || !damaged_name.starts_with("MANIFEST")) {
        EXPECT_EQ(*value, "value");
      }
    }
  }
}

TEST_F(RocksDbStoreTest, ReportsMissingOrTruncatedFiles) {
  const std::string table_path = CreateTable();
  std::string manifest_path = "store/" + ReadHostFile("store/CURRENT");
  manifest_path.pop_back();
  for (const std::string& path : {table_path, manifest_path, std::string("store/CURRENT")}) {
    const std::string content = ReadHostFile(path);
    WriteHostFile(path, "");
    EXPECT_EQ(OpenStore().code(), ErrorCode::kCorrupt) << path;
    std::filesystem::remove(GetPath(path));
    EXPECT_EQ(OpenStore().code(), ErrorCode::kCorrupt) << path;
    WriteHostFile(path, content);
  }
  EXPECT_EQ(*(*OpenStore())->Get("key"), GenerateBytes(2000));
}

}  // namespace
}  // namespace rowan
