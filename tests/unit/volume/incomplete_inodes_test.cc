// Records that every replica has lost give kIoError, never zeros or a missing name, and the others stay readable.
#include <gmock/gmock.h>

#include "unit/volume/test_mirror.h"
#include "volume/shard/map_checker.h"

namespace rowan::volume {
namespace {

using testing::ElementsAre;
using testing::Field;

constexpr ByteRange kKeptRange{0, 1000};
constexpr ByteRange kLostRange{kChunkBytes, 1000};

class IncompleteInodesTest : public testing::Test {
 protected:
  IncompleteInodesTest() {
    shard_.expects_whole_map = mirror_.shard.expects_whole_map = false;
    for (const InodeId file : {file_, whole_file_}) {
      for (const ByteRange& range : {kKeptRange, kLostRange}) shard_.Write(file, range.offset, range.length);
      EXPECT_TRUE(shard_.Mutate(SetAttributes{.inode = file, .size = kGiB}).ok());
    }
    EXPECT_TRUE(shard_.Mutate(SetXattr{.inode = file_, .name = "user.color", .value = "brown"}).ok());
  }

  void LoseRecord(const RecordKey& key) {
    shard_.Reopen();
    ASSERT_EQ(shard_.disk.values.erase(std::string(MakeVolumeKey(kVolume, VolumeTable::kLive, key))), 1U);
    shard_.Reopen();
  }
  // As a ReplicaComparer does. Returns the marked inodes.
  std::vector<InodeId> MarkInodes() {
    shard_.state->FlushCaches();
    MapChecker checker(shard_.disk.store->CreateSnapshot(), kVolume);
    while (!checker.is_finished()) EXPECT_EQ(checker.CheckNextPage(), Status());
    const MarkIncompleteInodesCommand command{kVolume, checker.TakeIncompleteInodes()};
    EXPECT_EQ(shard_.Apply(command).status(), Status());
    return command.inodes;
  }
  void UpdateMirror(const std::string& snapshot_name) {
    mirror_.round_version = shard_.CreateSnapshot(snapshot_name);
    ASSERT_TRUE(mirror_.CopyPages(shard_));
  }
  static ErrorCode ReadRange(const TestView& view, InodeId file, ByteRange range) {
    return view.RunQuery(GetExtentsQuery{file, range}).code();
  }

  TestShard shard_;
  TestMirror mirror_;
  const InodeId directory_ = shard_.Create("shots", S_IFDIR | 0755);
  const InodeId file_ = shard_.Create("image", S_IFREG | 0644, directory_);
  const InodeId whole_file_ = shard_.Create("whole", S_IFREG | 0644, directory_);
};

TEST_F(IncompleteInodesTest, LostChunkOfASparseFileIsAnErrorInEveryVersion) {
  const Version first = shard_.CreateSnapshot("first");
  shard_.Write(file_, 0, 10);
  const Version second = shard_.CreateSnapshot("second");
  LoseRecord({RecordKind::kChunk, file_, 1});
  ASSERT_EQ(ReadRange(shard_.GetView(first), file_, kLostRange), ErrorCode::kOk) << "it passes for a hole";
  EXPECT_THAT(MarkInodes(), ElementsAre(file_));
  for (const Version snapshot : {first, second, Version()}) {
    const TestView view = shard_.GetView(snapshot);
    EXPECT_EQ(ReadRange(view, file_, kLostRange), ErrorCode::kIoError);
    EXPECT_EQ(view.RunQuery(FindDataQuery{file_, {0, kMiB}}).code(), ErrorCode::kIoError);
    EXPECT_EQ(ReadRange(view, file_, kKeptRange), ErrorCode::kOk);
    EXPECT_EQ(ReadRange(view, whole_file_, {0, kMiB}), ErrorCode::kOk);
  }
}

TEST_F(IncompleteInodesTest, LostChunkIsNotCopiedAsAHole) {
  LoseRecord({RecordKind::kChunk, file_, 1});
  MarkInodes();
  EXPECT_EQ(shard_.Mutate(CopyRange{file_, kLostRange, whole_file_}).code(), ErrorCode::kIoError);
  EXPECT_EQ(shard_.Mutate(CopyRange{file_, kKeptRange, whole_file_}).code(), ErrorCode::kOk);
}

TEST_F(IncompleteInodesTest, LostXattrsAreAnError) {
  LoseRecord({RecordKind::kXattrs, file_});
  EXPECT_EQ(shard_.RunQuery(GetXattrQuery{file_, "user.color"}).code(), ErrorCode::kIoError);
  EXPECT_EQ(shard_.RunQuery(ListXattrsQuery{file_}).code(), ErrorCode::kIoError);
}

class IncompleteDirectoryTest : public IncompleteInodesTest, public testing::WithParamInterface<bool> {};

TEST_P(IncompleteDirectoryTest, ListsTheRemainingNamesAndThenFails) {
  const bool loses_inode = GetParam();
  LoseRecord(loses_inode ? RecordKey{RecordKind::kInode, file_}
                         : RecordKey{RecordKind::kEntry, directory_, ComputeCookie(directory_, "image")});
  EXPECT_THAT(MarkInodes(), ElementsAre(directory_, file_));
  EXPECT_EQ(shard_.RunQuery(LookupQuery{directory_, "image"}).code(), ErrorCode::kIoError);
  EXPECT_EQ(shard_.RunQuery(LookupQuery{directory_, "whole"}).code(), ErrorCode::kOk);
  EXPECT_EQ(shard_.RunQuery(LookupQuery{kRootInode, "absent"}).code(), ErrorCode::kNotFound);
  ReadDirectoryQuery query{.directory = directory_, .max_entry_count = 10};
  const DirectoryPage page = *shard_.RunQuery(query);
  ASSERT_THAT(page.entries, ElementsAre(Field(&DirectoryEntry::name, "whole")));
  EXPECT_FALSE(page.is_last);
  query.after_cookie = page.entries.back().cookie;
  EXPECT_EQ(shard_.RunQuery(query).code(), ErrorCode::kIoError);
}

INSTANTIATE_TEST_SUITE_P(LostRecords, IncompleteDirectoryTest, testing::Bool());

TEST_F(IncompleteInodesTest, MirrorThatHasCopiedALostChunkAsAHoleLearnsTheMark) {
  LoseRecord({RecordKind::kChunk, file_, 1});
  UpdateMirror("unmarked");
  ASSERT_EQ(ReadRange(mirror_.shard.GetView(), file_, kLostRange), ErrorCode::kOk) << "it passes for a hole";
  MarkInodes();
  UpdateMirror("marked");
  EXPECT_EQ(ReadRange(mirror_.shard.GetView(), file_, kLostRange), ErrorCode::kIoError);
  EXPECT_EQ(ReadRange(mirror_.shard.GetView(), file_, kKeptRange), ErrorCode::kOk);
}

TEST_F(IncompleteInodesTest, MirrorKeepsWhatItCopiedBeforeTheLoss) {
  UpdateMirror("whole");
  LoseRecord({RecordKind::kChunk, file_, 1});
  LoseRecord({RecordKind::kXattrs, file_});
  MarkInodes();
  UpdateMirror("marked");
  EXPECT_EQ(ReadRange(mirror_.shard.GetView(), file_, kLostRange), ErrorCode::kOk);
  EXPECT_EQ(mirror_.shard.RunQuery(GetXattrQuery{file_, "user.color"}).code(), ErrorCode::kOk);
}

}  // namespace
}  // namespace rowan::volume
