// What a partial release refuses, and what it costs. clone_model_test.cc checks its content.
#include <gmock/gmock.h>

#include "unit/volume/test_branches.h"
#include "unit/volume/test_mirror.h"
#include "unit/volume/test_transactions.h"

namespace rowan {
namespace {

using testing::HasSubstr;

class CompositeSnapshotTest : public testing::Test, public TestShard {
 protected:
  void Rewrite(InodeId file) {
    Write(file, 0, 100);
    ASSERT_TRUE(Mutate(CloseFile{file}).ok());
  }
  // Replaces `release_`, or returns the refusal.
  std::string Publish(std::vector<std::string> paths) {
    const Result<Version> composite =
        ComposeSnapshot(*this, kVolume, std::to_string(++publish_count_), release_, std::move(paths));
    if (composite.ok()) release_ = *composite;
    return composite.status().message;
  }
  void RunTransaction(const std::function<void(const TestTransaction&)>& change) {
    const TestTransaction transaction = Begin(*this, {kRootInode});
    change(transaction);
    ASSERT_THAT(rowan::Commit(*this, transaction), testing::IsEmpty());
  }

  InodeId wood_ = Create("wood", S_IFDIR | 0755);
  InodeId steel_ = Create("steel", S_IFDIR | 0755);
  InodeId wood_tile_ = Create("tile", S_IFREG, wood_);
  InodeId steel_tile_ = Create("tile", S_IFREG, steel_);
  Version release_ = CreateReleaseSnapshot("full");
  int publish_count_ = 0;
};

TEST_F(CompositeSnapshotTest, TransactionIsPublishedWholeOrNotAtAll) {
  RunTransaction([&](const TestTransaction& transaction) {
    Rewrite(transaction.Map(wood_tile_));
    Rewrite(transaction.Map(steel_tile_));
  });
  Rewrite(wood_tile_);
  EXPECT_THAT(Publish({"wood"}), HasSubstr("also changed \"/steel/tile\""));
  EXPECT_THAT(Publish({"steel/tile"}), HasSubstr("also changed \"/wood/tile\""));
  Create("unrelated");
  EXPECT_EQ(Publish({"unrelated"}), "");
  EXPECT_EQ(Publish({"wood", "/steel/tile"}), "");
  Rewrite(wood_tile_);
  Rewrite(steel_tile_);
  EXPECT_EQ(Publish({"wood"}), "") << "the release already has all of the transaction";
}

TEST_F(CompositeSnapshotTest, TransactionAtTheRootThatChangesOneAssetIsNotSplit) {
  for (const InodeId directory : {wood_, steel_}) {
    RunTransaction([&](const TestTransaction& transaction) {
      const InodeId parent = transaction.Map(directory);
      Rewrite(Create("new", S_IFREG, parent));
      ASSERT_TRUE(Mutate(RenameEntry{parent, "new", parent, "tile"}).ok());
    });
  }
  EXPECT_EQ(Publish({"wood/tile"}), "");
  EXPECT_EQ(GetView(release_).RunQuery(LookupQuery{wood_, "tile"})->size, 100);
  EXPECT_EQ(GetView(release_).RunQuery(LookupQuery{steel_, "tile"})->size, 0);
}

TEST_F(CompositeSnapshotTest, RenamesRemovalsCreationsAndPermissionsOfATransactionCount) {
  const auto expect_split = [&](const std::string& path, const std::function<void(const TestTransaction&)>& change) {
    RunTransaction([&](const TestTransaction& transaction) {
      Rewrite(Create(std::to_string(publish_count_), S_IFREG, transaction.Map(wood_)));
      change(transaction);
    });
    EXPECT_THAT(Publish({"wood"}), HasSubstr("also changed \"" + path + "\""));
    EXPECT_EQ(Publish({"/"}), "");
  };
  expect_split("/steel", [&](const TestTransaction& transaction) {
    EXPECT_TRUE(Mutate(SetAttributes{.inode = transaction.Map(steel_), .mode = 0775}).ok());
  });
  expect_split("/steel/moved", [&](const TestTransaction& transaction) {
    EXPECT_TRUE(Mutate(RenameEntry{transaction.Map(wood_), "tile", transaction.Map(steel_), "moved"}).ok());
  });
  expect_split("/steel/moved", [&](const TestTransaction& transaction) {
    EXPECT_TRUE(Mutate(RenameEntry{transaction.Map(steel_), "moved", transaction.Map(wood_), "tile"}).ok());
  });
  expect_split("/steel/tile", [&](const TestTransaction& transaction) {
    EXPECT_TRUE(Mutate(RemoveEntry{transaction.Map(steel_), "tile"}).ok());
  });
  expect_split("/empty", [&](const TestTransaction& transaction) { Create("empty", S_IFDIR, transaction.root); });
}

TEST_F(CompositeSnapshotTest, TransactionIsNotSplitAfterItsFilesAndDirectoriesWereReplaced) {
  const auto replace_file = [&](InodeId directory, const std::string& name) {
    Create("temporary", S_IFREG, directory);
    ASSERT_TRUE(Mutate(RenameEntry{directory, "temporary", directory, name}).ok());
  };
  RunTransaction([&](const TestTransaction& transaction) {
    Rewrite(transaction.Map(wood_tile_));
    Create("new", S_IFREG, transaction.Map(steel_));
  });
  replace_file(steel_, "new");
  EXPECT_THAT(Publish({"wood"}), HasSubstr("also changed \"/steel/new\""));
  EXPECT_THAT(Publish({"steel/new"}), HasSubstr("also changed \"/wood/tile\""));
  for (const char* name : {"new", "tile"}) ASSERT_TRUE(Mutate(RemoveEntry{steel_, name}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "steel", /*is_directory=*/true}).ok());
  steel_ = Create("steel", S_IFDIR);
  Create("new", S_IFREG, steel_);
  EXPECT_THAT(Publish({"wood"}), HasSubstr("also changed \"/steel/new\""));
  EXPECT_THAT(Publish({"steel/new"}), HasSubstr("also changed \"/wood/tile\""));
  EXPECT_EQ(Publish({"wood", "steel"}), "");
  replace_file(wood_, "tile");
  replace_file(steel_, "new");
  EXPECT_EQ(Publish({"wood"}), "") << "the release already has all of the transaction";

  // The file that this one removes is in neither snapshot, but its name is.
  RunTransaction([&](const TestTransaction& transaction) {
    Create("added", S_IFREG, transaction.Map(wood_));
    EXPECT_TRUE(Mutate(RemoveEntry{transaction.Map(steel_), "new"}).ok());
  });
  EXPECT_THAT(Publish({"wood"}), HasSubstr("also changed \"/steel/new\""));
}

TEST_F(CompositeSnapshotTest, MoveOfADirectoryAboveThePathsIsNotSplit) {
  const auto rename = [&](const TestTransaction& transaction, const char* source, const char* target) {
    EXPECT_TRUE(Mutate(RenameEntry{transaction.root, source, transaction.root, target}).ok());
  };
  const InodeId staged = Create("next", S_IFDIR);
  for (const char* name : {"tile", "other"}) Create(name, S_IFREG, staged);
  RunTransaction([&](const TestTransaction& transaction) {
    rename(transaction, "wood", "old");
    rename(transaction, "next", "wood");
  });
  EXPECT_THAT(Publish({"wood/tile"}), HasSubstr("moved a directory above the paths"));
  EXPECT_EQ(Publish({"wood", "old"}), "");
  Rewrite(RunQuery(LookupQuery{staged, "tile"})->inode);
  EXPECT_EQ(Publish({"wood/tile"}), "") << "the release already has the move";
  RunTransaction([&](const TestTransaction& transaction) { rename(transaction, "steel", "iron"); });
  EXPECT_THAT(Publish({"steel/tile"}), HasSubstr("moved a directory above the paths to \"/iron\""));
}

TEST_F(CompositeSnapshotTest, CommitChangesADirectoryBelowOneThatItHasMovedIntoANewOne) {
  const InodeId textures = Create("textures", S_IFDIR, wood_);
  Create("old", S_IFREG, textures);
  for (const FeatureVersion version : {kFeatureVersion5, kFeatureVersion6}) {
    feature_version = version;
    const std::string name = std::to_string(version.value());
    release_ = CreateReleaseSnapshot(name + ".full");
    const Version old_version = GetAttributes(textures).content_version;
    const std::string old_name = GetView().ListDirectory(textures).at(0).name;
    const InodeId old_parent = RunQuery(LookupQuery{wood_, ".."})->inode;
    RunTransaction([&](const TestTransaction& transaction) {
      const InodeId parent = Create(name, S_IFDIR, transaction.root);
      ASSERT_TRUE(Mutate(RenameEntry{transaction.Map(old_parent), "wood", parent, "wood"}).ok());
      ASSERT_TRUE(Mutate(RenameEntry{transaction.Map(textures), old_name, transaction.Map(textures), name}).ok());
    });
    // An entry of feature version 5 keeps its meaning, and a partial release must be right after it too.
    EXPECT_EQ(GetAttributes(textures).content_version > old_version, version >= kFeatureVersion6);
    ASSERT_EQ(Publish({"/"}), "");
    EXPECT_EQ(GetView(release_).ListDirectory(textures).at(0).name, name);
    EXPECT_GT(GetView(release_).RunQuery(GetAttributesQuery{textures})->content_version, old_version);
  }
}

TEST_F(CompositeSnapshotTest, RenameOfAFileWithALinkInsideThePathsIsNotSplit) {
  ASSERT_TRUE(Mutate(CreateLink{wood_tile_, steel_, "link"}).ok());
  release_ = CreateReleaseSnapshot("second");
  RunTransaction([&](const TestTransaction& transaction) {
    ASSERT_TRUE(Mutate(RenameEntry{transaction.Map(wood_), "tile", transaction.Map(wood_), "previous"}).ok());
    Rewrite(transaction.Map(steel_tile_));
  });
  EXPECT_THAT(Publish({"steel"}), HasSubstr("also changed \"/wood/previous\""));
}

TEST_F(CompositeSnapshotTest, XattrOfADirectoryThatAnEarlierPartialReleaseHasChangedIsNotSplit) {
  ASSERT_TRUE(Mutate(SetXattr{steel_, "user.a", "old"}).ok());
  release_ = CreateReleaseSnapshot("second");
  RunTransaction([&](const TestTransaction& transaction) {
    ASSERT_TRUE(Mutate(SetXattr{transaction.Map(steel_), "user.a", "new"}).ok());
    Rewrite(transaction.Map(wood_tile_));
  });
  Create("unrelated", S_IFREG, steel_);
  EXPECT_EQ(Publish({"steel/unrelated"}), "");
  EXPECT_THAT(Publish({"wood"}), HasSubstr("also changed \"/steel\""));
  EXPECT_THAT(Publish({"steel"}), HasSubstr("also changed \"/wood/tile\""));
}

TEST_F(CompositeSnapshotTest, PromotedMirrorThatHasNotRecordedItsLastRoundNeedsAFullRelease) {
  TestShard source;
  source.Create("tile");
  TestMirror mirror;
  const auto update_mirror = [&](const std::string& name) {
    mirror.round_version = source.CreateSnapshot(name);
    ASSERT_TRUE(mirror.CopyPages(source));
  };
  mirror.shard.feature_version = kFeatureVersion4;
  update_mirror("first");
  const Version base = mirror.shard.CreateReleaseSnapshot("first");
  source.Create("new");
  update_mirror("second");
  ASSERT_TRUE(mirror.shard.Apply(PromoteMirrorCommand{kGroup, kVolume}).ok());
  mirror.shard.feature_version = kFeatureVersion6;
  for (const char* name : {"partial", "again"}) {
    EXPECT_THAT(ComposeSnapshot(mirror.shard, kVolume, name, base, {"new"}).status().message, HasSubstr("a mirror"));
  }
  const Version full = mirror.shard.CreateReleaseSnapshot("full");
  EXPECT_EQ(ComposeSnapshot(mirror.shard, kVolume, "partial", full, {"new"}).status(), Status());
}

TEST_F(CompositeSnapshotTest, AncestorThatTheBaseHasUnlinkedIsCountedOnce) {
  CreateSnapshot("before");
  ASSERT_TRUE(Mutate(RemoveEntry{wood_, "tile"}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "wood", /*is_directory=*/true}).ok());
  const Version base = release_ = CreateReleaseSnapshot("second");
  ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "before", "backup"}).ok());
  while (const auto revert = state->backups().FindState(kVolume)->revert) {
    ASSERT_TRUE(Apply(AdvanceRevertCommand{kVolume, revert->phase}).ok());
  }
  ASSERT_EQ(Publish({"wood/tile"}), "");
  TestReplica site;
  site.Stage(GetDifferenceSource(), Version(), base);
  site.Stage(GetDifferenceSource(), base, release_);
  EXPECT_TRUE(site.replica->HasSnapshot({kVolume, release_}));
}

TEST_F(CompositeSnapshotTest, InconsistentMapIsNamedByTheCheckAndIsNoBase) {
  CreateReleaseSnapshot("corrupt");
  release_ = *Apply(BeginCompositeCommand{kVolume, "corrupt", release_});
  const volume::Key key(volume::RecordKey{volume::RecordKind::kInode, wood_tile_});
  ASSERT_TRUE(Apply(ExtendCompositeCommand{kVolume, release_, {{std::string(key), std::nullopt}}, true}).ok());
  EXPECT_THAT(CheckMap(kVolume).damaged_files, testing::ElementsAre(HasSubstr("partial release")));
  Rewrite(steel_tile_);
  EXPECT_THAT(Publish({"steel"}), HasSubstr("would be inconsistent"));
  DeleteSnapshot("corrupt");
  EXPECT_THAT(CheckMap(kVolume).damaged_files, testing::IsEmpty());
}

TEST_F(CompositeSnapshotTest, CommitLogHasEachDirectoryOfADeepTreeOnce) {
  constexpr size_t kDepth = 200;
  RunTransaction([&](const TestTransaction& transaction) {
    InodeId directory = transaction.root;
    for (size_t index = 0; index < kDepth; ++index) directory = Create(std::string(255, 'd'), S_IFDIR, directory);
  });
  Reopen();
  size_t byte_count = 0;
  for (const auto& [key, value] : disk.values) {
    if (key.starts_with(volume::MakeVolumeKey(kVolume, volume::VolumeTable::kCommittedInodes).view())) {
      byte_count += value.size();
    }
  }
  EXPECT_GT(byte_count, kDepth * 255);
  EXPECT_LT(byte_count, 8 * kDepth * 255);
}

TEST_F(CompositeSnapshotTest, RevertOfATransactionIsNotSplit) {
  RunTransaction([&](const TestTransaction& transaction) {
    Rewrite(transaction.Map(wood_tile_));
    Rewrite(transaction.Map(steel_tile_));
  });
  release_ = CreateReleaseSnapshot("second");
  ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, "full", "backup"}).ok());
  while (const auto revert = state->backups().FindState(kVolume)->revert) {
    ASSERT_TRUE(Apply(AdvanceRevertCommand{kVolume, revert->phase}).ok());
  }
  EXPECT_THAT(Publish({"wood"}), HasSubstr("reverted"));
  release_ = CreateReleaseSnapshot("third");
  EXPECT_EQ(Publish({"wood"}), "");
}

TEST_F(CompositeSnapshotTest, InodeThatIsAlsoOutsideThePathsDoesNotChange) {
  ASSERT_TRUE(Mutate(CreateLink{steel_tile_, wood_, "link"}).ok());
  EXPECT_EQ(Publish({"wood"}), "");
  EXPECT_EQ(GetView(release_).RunQuery(LookupQuery{wood_, "link"})->link_count, 2);
  EXPECT_EQ(GetView(release_).RunQuery(LookupQuery{wood_, "link"})->content_version, release_);
  Rewrite(steel_tile_);
  EXPECT_THAT(Publish({"wood"}), HasSubstr("has hard links"));
  EXPECT_EQ(Publish({"wood", "steel/tile"}), "");
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "steel", wood_, "steel"}).ok());
  EXPECT_THAT(Publish({"wood"}), HasSubstr("has it as \"/steel\""));
  EXPECT_THAT(Publish({"wood/steel/tile"}), HasSubstr("has it as \"/steel\""));
  EXPECT_EQ(Publish({"wood", "steel"}), "");
}

TEST_F(CompositeSnapshotTest, OnlyUnfinishedFilesAndImportsAtThePathsMatter) {
  Write(steel_tile_, 0, 100);
  EXPECT_EQ(Publish({"wood"}), "");
  EXPECT_THAT(Publish({"steel"}), HasSubstr("/steel/tile"));
  ASSERT_TRUE(Mutate(MarkImport{"/wood/oak"}).ok());
  EXPECT_THAT(Publish({"wood"}), HasSubstr("/wood/oak"));
  EXPECT_EQ(Publish({"wood/tile"}), "");
  EXPECT_THAT(Publish({"wood/tile/../.."}), HasSubstr("not a valid file name"));
  EXPECT_THAT(Publish({"oak"}), HasSubstr("neither the volume nor the current release"));
}

TEST_F(CompositeSnapshotTest, WorkAndDifferencesDoNotGrowWithTheOtherChanges) {
  TestReplica site;
  const Version full = release_;
  site.Stage(GetDifferenceSource(), Version(), full);
  for (int index = 0; index < 2000; ++index) Rewrite(Create(std::to_string(index), S_IFREG, steel_));
  Rewrite(wood_tile_);
  Reopen();
  disk.read_count = 0;
  ASSERT_EQ(Publish({"wood"}), "");
  EXPECT_EQ(site.Stage(GetDifferenceSource(), full, release_).size(), 1);
  EXPECT_LT(disk.read_count, 200);
  EXPECT_EQ(site.Stage(GetDifferenceSource(), release_, CreateReleaseSnapshot("next")).size(), 2000);
}

}  // namespace
}  // namespace rowan
