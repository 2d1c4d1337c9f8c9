// Lookups that a client answers from a prefetched directory.
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr size_t kFileCount = 700;

class DirectoryPrefetchTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster();
    writer_ = &MountVolume();
    reader_ = &MountVolume();
    for (size_t index = 0; index < kFileCount; ++index) ASSERT_THAT(Run(writer_->CreateFile(GetName(index))), IsOk());
    cluster_->simulator().RunFor(3s);
    // The first answer only offers a lease.
    std::ignore = LookUp("absent");
    cluster_->simulator().RunFor(1s);
  }

  static std::string GetName(size_t index) { return fmt::format("file-{}", index); }

  // As in a path walk, which checks the directory's permissions first.
  Result<Attributes> LookUp(const std::string& name) {
    EXPECT_THAT(Run(reader_->reader().RunQuery(GetAttributesQuery{kRootInode, asks_only_for_permissions_})), IsOk());
    return Run(reader_->reader().RunQuery(LookupQuery{kRootInode, name}));
  }

  // Returns how many of the lookups needed a server.
  size_t CountMisses(const std::string& suffix, ErrorCode expected_code) {
    const uint64_t& hit_count = reader_->runtime().metrics().GetValue("client_leased_answers_total");
    size_t miss_count = 0;
    for (size_t index = 0; index < kFileCount; ++index) {
      const TimePoint start_time = reader_->runtime().Now();
      EXPECT_EQ(LookUp(GetName(index) + suffix).code(), expected_code);
      miss_count += reader_->runtime().Now() != start_time;
    }
    EXPECT_GT(hit_count, kFileCount);
    return miss_count;
  }

  SimulatedClient* writer_ = nullptr;
  SimulatedClient* reader_ = nullptr;
  bool asks_only_for_permissions_ = false;  // As a mount does in a directory that has been changing.
};

TEST_F(DirectoryPrefetchTest, DirectoryThatIsOnlyTraversedIsPrefetchedToo) {
  asks_only_for_permissions_ = true;
  EXPECT_LT(CountMisses("", ErrorCode::kOk), kFileCount / 10);
  EXPECT_EQ(CountMisses(".absent", ErrorCode::kNotFound), 0);
}

TEST_F(DirectoryPrefetchTest, NameIsAbsentOnlyUntilAnotherHostCreatesIt) {
  EXPECT_LT(CountMisses(".absent", ErrorCode::kNotFound), kFileCount / 10);
  EXPECT_THAT(LookUp(GetName(kFileCount - 1)), IsOk());
  EXPECT_THAT(LookUp("."), IsOk());
  EXPECT_EQ(LookUp(std::string(kMaxNameBytes + 1, 'x')).code(), ErrorCode::kNameTooLong);
  ASSERT_THAT(Run(writer_->CreateFile("new")), IsOk());
  EXPECT_THAT(LookUp("new"), IsOk());
  cluster_->simulator().RunFor(3s);
  EXPECT_THAT(LookUp("new"), IsOk());
}

TEST_F(DirectoryPrefetchTest, CutOffHostDoesNotUseItsListing) {
  CountMisses(".absent", ErrorCode::kNotFound);
  SetLinksBlocked("client-1", NodeKind::kGateway, true);
  ASSERT_THAT(Run(writer_->CreateFile("new")), IsOk());
  EXPECT_THAT(Run(reader_->reader().RunQuery(LookupQuery{kRootInode, "new"})).code(),
              testing::Ne(ErrorCode::kNotFound));
}

TEST_F(DirectoryPrefetchTest, XattrsArePrefetchedWithTheAttributesAndRevoked) {
  const auto set_xattr = [&](InodeId file, const std::string& name) {
    ASSERT_THAT(Run(writer_->volume().Mutate(SetXattr{.inode = file, .name = name, .value = "red"})), IsOk());
  };
  for (size_t index = 0; index < kFileCount; ++index) {
    set_xattr(Run(writer_->reader().RunQuery(LookupQuery{kRootInode, GetName(index)}))->inode, "user.color");
  }
  cluster_->simulator().RunFor(3s);
  size_t miss_count = 0;
  InodeId file;
  for (size_t index = 0; index < kFileCount; ++index) {
    file = LookUp(GetName(index))->inode;
    const TimePoint start_time = reader_->runtime().Now();
    EXPECT_THAT(Run(reader_->reader().RunQuery(GetXattrQuery{file, "user.color"})), IsOkAndHolds("red"));
    EXPECT_EQ(Run(reader_->reader().RunQuery(GetXattrQuery{file, "user.take"})).code(), ErrorCode::kNoAttribute);
    miss_count += reader_->runtime().Now() != start_time;
  }
  EXPECT_LT(miss_count, kFileCount / 10);
  set_xattr(file, "user.take");
  EXPECT_THAT(Run(reader_->reader().RunQuery(GetXattrQuery{file, "user.take"})), IsOkAndHolds("red"));
}

TEST_F(DirectoryPrefetchTest, PrefetchedAttributesAreRevoked) {
  EXPECT_LT(CountMisses("", ErrorCode::kOk), kFileCount / 10);
  const InodeId file = LookUp(GetName(1))->inode;
  const GetXattrQuery xattr_query{file, "user.color"};
  EXPECT_EQ(Run(reader_->reader().RunQuery(xattr_query)).code(), ErrorCode::kNoAttribute);
  ASSERT_THAT(Run(writer_->WritePattern(file, kRange, 1)), IsOk());
  EXPECT_EQ(LookUp(GetName(1))->size, kRange.offset + kRange.length);
  ASSERT_THAT(Run(writer_->volume().Mutate(SetXattr{.inode = file, .name = xattr_query.name, .value = "red"})), IsOk());
  EXPECT_THAT(Run(reader_->reader().RunQuery(xattr_query)), IsOkAndHolds("red"));
}

TEST_F(DirectoryPrefetchTest, OwnChangesKeepTheListingFresh) {
  // Revokes the other host's writer lease.
  ASSERT_THAT(Run(reader_->CreateFile("first")), IsOk());
  cluster_->simulator().RunFor(3s);
  CountMisses(".absent", ErrorCode::kNotFound);
  const auto expect_local_absence = [&](const std::string& name) {
    const TimePoint start_time = reader_->runtime().Now();
    EXPECT_EQ(LookUp(name).code(), ErrorCode::kNotFound);
    EXPECT_EQ(reader_->runtime().Now(), start_time) << name;
  };
  ASSERT_THAT(Run(reader_->CreateFile("own")), IsOk());
  expect_local_absence("renamed");
  EXPECT_THAT(LookUp("own"), IsOk());
  ASSERT_THAT(Run(reader_->volume().Mutate(RenameEntry{kRootInode, "own", kRootInode, "renamed"})), IsOk());
  expect_local_absence("own");
  EXPECT_THAT(LookUp("renamed"), IsOk());
  ASSERT_THAT(Run(reader_->volume().Mutate(RemoveEntry{kRootInode, "renamed"})), IsOk());
  expect_local_absence("renamed");

  ASSERT_THAT(Run(writer_->CreateFile("foreign")), IsOk());
  cluster_->simulator().RunFor(3s);
  ASSERT_THAT(Run(reader_->CreateFile("own")), IsOk());
  EXPECT_THAT(LookUp("foreign"), IsOk());
}

TEST_F(DirectoryPrefetchTest, WalkPrefetchesLaterDirectoriesAndSeesTheirChanges) {
  constexpr size_t kDirectoryCount = 40;
  const auto create = [&](InodeId directory, const std::string& name, uint32_t type) {
    return Run(writer_->volume().Mutate(CreateInode{.directory = directory, .name = name, .mode = type | 0755}))
        ->attributes->inode;
  };
  const auto list = [&](InodeId directory) {
    EXPECT_THAT(Run(reader_->reader().RunQuery(GetAttributesQuery{directory})), IsOk());
    return Run(reader_->reader().ListNames({directory}))->entries;
  };
  const InodeId tree = create(kRootInode, "tree", S_IFDIR);
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    create(create(tree, GetName(index), S_IFDIR), "file", S_IFREG);
  }
  cluster_->simulator().RunFor(3s);

  const std::vector<DirectoryEntry> directories = list(tree);
  ASSERT_EQ(directories.size(), kDirectoryCount);
  size_t miss_count = 0;
  for (const DirectoryEntry& directory : directories) {
    const TimePoint start_time = reader_->runtime().Now();
    EXPECT_EQ(list(directory.attributes.inode).size(), 1);
    EXPECT_THAT(Run(reader_->reader().RunQuery(MakePathLookup(directory.attributes.inode, "file"))), IsOk());
    miss_count += reader_->runtime().Now() != start_time;
    cluster_->simulator().RunFor(50ms);
  }
  EXPECT_LT(miss_count, kDirectoryCount / 4);
  create(directories.back().attributes.inode, "new", S_IFREG);
  EXPECT_EQ(list(directories.back().attributes.inode).size(), 2);
}

TEST_F(DirectoryPrefetchTest, SmallFilesArePrefetchedAndRevoked) {
  constexpr size_t kReadCount = 100;
  constexpr ByteRange kFileRange{0, 5000};
  for (size_t index = 0; index < kReadCount; ++index) {
    ASSERT_THAT(Run(writer_->WritePattern(Run(writer_->reader().ResolvePath(GetName(index)))->inode, kFileRange, 1)),
                IsOk());
  }
  cluster_->simulator().RunFor(3s);
  const auto read_file = [&](size_t index) {
    return Run(ReadWriteId(reader_->reader(), LookUp(GetName(index))->inode, kFileRange));
  };
  ASSERT_THAT(LookUp("."), IsOk());
  ASSERT_THAT(Run(reader_->reader().RunQuery(ReadDirectoryQuery{kRootInode, 0, kFileCount})), IsOk());
  size_t miss_count = 0;
  for (size_t index = 0; index < kReadCount - 1; ++index) {
    const TimePoint start_time = reader_->runtime().Now();
    EXPECT_THAT(read_file(index), IsOkAndHolds(1));
    miss_count += reader_->runtime().Now() != start_time;
    cluster_->simulator().RunFor(10ms);
  }
  EXPECT_LT(miss_count, kReadCount / 4);
  ASSERT_THAT(Run(writer_->WritePattern(LookUp(GetName(kReadCount - 1))->inode, kFileRange, 2)), IsOk());
  EXPECT_THAT(read_file(kReadCount - 1), IsOkAndHolds(2));
}

}  // namespace
}  // namespace rowan
