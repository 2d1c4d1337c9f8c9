// The audit trail of a volume: what it records, its filters and its limits.
#include <gmock/gmock.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include "unit/volume/test_transactions.h"
#include "volume/map/keys.h"
#include "volume/operations/audit_state.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum AuditAction;

constexpr uint32_t kArtist = 5001;

MATCHER_P2(IsRecord, action, path, "") { return arg.action == action && arg.path == path; }
MATCHER_P3(IsRename, action, path, target_path, "") {
  return arg.action == action && arg.path == path && arg.target_path == target_path;
}
MATCHER_P3(IsChange, action, old_value, new_value, "") {
  return arg.action == action && arg.old_value == uint64_t(old_value) && arg.new_value == uint64_t(new_value);
}

// An ACL with an entry for kArtist.
std::string EncodeAcl() {
  const posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
  const posix_acl_xattr_entry entries[] = {
      {ACL_USER_OBJ, 7, ~0u}, {ACL_USER, 7, kArtist}, {ACL_GROUP_OBJ, 5, ~0u}, {ACL_MASK, 7, ~0u}, {ACL_OTHER, 0, ~0u}};
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(reinterpret_cast<const char*>(entries), sizeof(entries));
}

class AuditTrailTest : public testing::Test, public TestShard {
 protected:
  AuditTrailTest() : TestShard({.page_record_count = 3}) {}

  AuditPage ReadPage(uint64_t start_index = 0, std::string path = "", WallTime min_time = {}) {
    return *state->queries().ListAuditRecords({kGroup, kVolume, start_index, min_time, std::move(path)});
  }
  std::vector<AuditRecord> ListRecords(const std::string& path = "", WallTime min_time = {}) {
    std::vector<AuditRecord> records;
    for (AuditPage page{.end_index = 1}; page.next_index < page.end_index;) {
      page = ReadPage(page.next_index, path, min_time);
      records.insert(records.end(), page.records.begin(), page.records.end());
    }
    return records;
  }
  void Change(Operation operation) { ASSERT_EQ(Mutate(std::move(operation)).status(), Status()); }
  void CreateAndRemove(const std::string& name, InodeId directory = kRootInode) {
    Create(name, S_IFREG | 0644, directory);
    Change(RemoveEntry{directory, name});
  }
  InodeId CreateDirectory(std::string name, InodeId parent = kRootInode) {
    return Create(std::move(name), S_IFDIR | 0755, parent);
  }
  size_t CountStoredRecords() {
    Reopen();
    return disk.CountKeys(volume::MakeVolumeKey(kVolume, volume::VolumeTable::kAuditRecords));
  }
};

TEST_F(AuditTrailTest, RetriedRemovalHasOneRecordWithItsSender) {
  const InodeId directory = CreateDirectory("shot");
  const std::string name = "a\n\xff.exr";
  Create(name, S_IFREG | 0644, directory);
  Mutation removal = MakeMutation(RemoveEntry{directory, name, false, kArtist}, OpenWriter("render-7"));
  removal.client_name = "farm";
  ASSERT_TRUE(Commit(removal).ok());
  const AuditRecord expected{time, kRemove, "farm", "render-7", kArtist, "/shot/" + name};
  Reopen();
  ASSERT_TRUE(Commit(removal).ok());
  EXPECT_THAT(ListRecords(), ElementsAre(expected));
}

TEST_F(AuditTrailTest, RenamesHaveThePathsBeforeTheChange) {
  const InodeId directory = CreateDirectory("d");
  for (const char* name : {"a", "b", "c"}) Create(name);
  Change(RenameEntry{kRootInode, "a", directory, "a"});
  Change(RenameEntry{kRootInode, "b", directory, "a"});
  Change(RenameEntry{kRootInode, "c", kRootInode, "d", RenameMode::kExchange});
  Change(RemoveEntry{directory, "a"});
  Change(RemoveEntry{kRootInode, "c", /*is_directory=*/true});
  EXPECT_THAT(ListRecords(), ElementsAre(IsRename(kRename, "/a", "/d/a"), IsRename(kReplace, "/b", "/d/a"),
                                         IsRename(kExchange, "/c", "/d"), IsRecord(kRemove, "/c/a"),
                                         IsRecord(kRemoveDirectory, "/c")));
}

TEST_F(AuditTrailTest, EachChangedAttributeHasARecord) {
  const InodeId file = Create("f");
  Write(file, 0, 100);
  Change(SetAttributes{.inode = file, .mode = 0600, .user_id = 1, .group_id = 2, .size = 10});
  Change(SetXattr{kRootInode, std::string(kAccessAclName), EncodeAcl()});
  Change(SetXattr{kRootInode, std::string(kDefaultAclName), EncodeAcl()});
  EXPECT_THAT(ListRecords(), ElementsAre(IsChange(kTruncate, 100, 10), IsChange(kChangeOwner, 0, 1),
                                         IsChange(kChangeGroup, 0, 2), IsChange(kChangeMode, 0644, 0600),
                                         IsRecord(kChangeAccessAcl, "/"), IsRecord(kChangeDefaultAcl, "/")));
}

TEST_F(AuditTrailTest, RefusedAndIneffectiveOperationsHaveNoRecord) {
  const InodeId file = Create("f", S_IFREG | 0644, CreateDirectory("d"));
  EXPECT_FALSE(Mutate(RemoveEntry{kRootInode, "d", true}).ok());
  EXPECT_FALSE(Mutate(RenameEntry{kRootInode, "missing", kRootInode, "e"}).ok());
  EXPECT_FALSE(Mutate(SetAttributes{.inode = file, .mode = 0600, .required_owner_id = kArtist}).ok());
  Change(RenameEntry{kRootInode, "d", kRootInode, "d"});
  Change(SetAttributes{.inode = file, .mode = 0644, .size = 0, .sets_access_time_to_now = true});
  Change(SetXattr{file, "user.tag", "1"});
  Change(SetXattr{file, std::string(kDefaultAclName), "", XattrMode::kRemove});
  EXPECT_THAT(ListRecords(), IsEmpty());
}

TEST_F(AuditTrailTest, QueuedBufferedChangeIsRecordedWhenItApplies) {
  Mutation creation = MakeMutation(
      CreateInode{.directory = kRootInode, .name = "f", .mode = S_IFREG | 0644, .is_open_for_writing = true});
  creation.requests_write_lease = true;
  const MutationResult created = *Commit(creation);
  const InodeId file = created.attributes->inode;
  Change(CommitAttributes{file, {.epoch = created.lease_epoch, .index = 1, .mode = 0400, .caller_id = kArtist}});
  EXPECT_THAT(ListRecords(), IsEmpty());
  Change(CommitAttributes{file, {.epoch = created.lease_epoch, .index = 0, .mode = 0600}});
  const std::vector<AuditRecord> records = ListRecords();
  ASSERT_THAT(records, ElementsAre(IsChange(kChangeMode, 0644, 0600), IsChange(kChangeMode, 0600, 0400)));
  EXPECT_EQ(records[1].user_id, kArtist);
}

TEST_F(AuditTrailTest, EntriesOfFeatureVersion2StoreNoRecord) {
  feature_version = kFeatureVersion2;
  Change(SetAttributes{.inode = kRootInode, .mode = 0700});
  CreateAndRemove("old");
  EXPECT_EQ(CountStoredRecords(), 0);
  feature_version = kFeatureVersion3;
  CreateAndRemove("new");
  EXPECT_THAT(ListRecords(), ElementsAre(IsRecord(kRemove, "/new")));
}

TEST_F(AuditTrailTest, PathSelectsDescendantsAndRenamedAncestors) {
  const InodeId directory = CreateDirectory("shot");
  CreateAndRemove("a", directory);
  CreateAndRemove("ab", directory);
  CreateAndRemove("shot2");
  Change(SetAttributes{.inode = directory, .mode = 0700});
  Change(RenameEntry{kRootInode, "shot", kRootInode, "old"});
  EXPECT_THAT(ListRecords("/shot/a"), ElementsAre(IsRecord(kRemove, "/shot/a"), IsRecord(kRename, "/shot")));
  EXPECT_EQ(ListRecords("/shot").size(), 4);
  EXPECT_THAT(ListRecords("/old"), ElementsAre(IsRecord(kRename, "/shot")));
  EXPECT_THAT(ListRecords("/sho"), IsEmpty());
}

TEST_F(AuditTrailTest, MinimumTimeSkipsOldSegmentsAndToleratesAnEarlierClock) {
  for (int count = 0; count < 10; ++count) CreateAndRemove("old");
  const WallTime min_time = time += 48h;
  CreateAndRemove("new");
  time -= 1h;
  CreateAndRemove("early");
  EXPECT_THAT(ReadPage(0, "", min_time).records, ElementsAre(IsRecord(kRemove, "/new")));
}

TEST_F(AuditTrailTest, RecordsExpireAfterTheirLifetime) {
  CreateAndRemove("old");
  const WallTime old_time = time;
  time += 48h;
  CreateAndRemove("new");
  EXPECT_FALSE(state->queries().HasExpiredAuditRecords(kVolume, old_time + volume::kAuditLifetime - 1s));
  time = old_time + volume::kAuditLifetime;
  EXPECT_TRUE(state->queries().HasExpiredAuditRecords(kVolume, time));
  ASSERT_TRUE(Apply(ExpireAuditRecords{kVolume}).ok());
  EXPECT_THAT(ListRecords(), ElementsAre(IsRecord(kRemove, "/new")));
  EXPECT_EQ(ReadPage().last_dropped_time, old_time);
  ReclaimAll();
  EXPECT_EQ(CountStoredRecords(), 1);
}

// Replicas of 0.3 apply the same entries, and must store the same records.
TEST_F(AuditTrailTest, LongPathLosesItsStartAtFeatureVersion3) {
  feature_version = kFeatureVersion3;
  const std::string name(250, 'd');
  InodeId directory = kRootInode;
  for (int depth = 0; depth < 20; ++depth) directory = CreateDirectory(name, directory);
  CreateAndRemove("file", directory);
  std::string expected_path = "...";
  for (int depth = 0; depth < 16; ++depth) expected_path += "/" + name;
  EXPECT_THAT(ListRecords(), ElementsAre(IsRecord(kRemove, expected_path + "/file")));
}

TEST_F(AuditTrailTest, LongPathsAreAbbreviatedAndTheOldestRecordsMakeRoom) {
  InodeId directory = kRootInode;
  for (int depth = 0; depth < 20; ++depth) directory = CreateDirectory(std::string(250, 'd'), directory);
  Create("0", S_IFREG | 0644, directory);
  constexpr uint64_t kRenameCount = 34'000;
  for (uint64_t index = 0; index < kRenameCount; ++index) {
    Change(RenameEntry{directory, std::to_string(index), directory, std::to_string(index + 1)});
  }
  const AuditPage page = ReadPage();
  const AuditRecord& oldest = page.records.at(0);
  EXPECT_TRUE(oldest.path.starts_with("/ddd") && oldest.path.find("d//...//d") != std::string::npos &&
              oldest.path.ends_with(fmt::format("d/{}", page.first_index)));
  EXPECT_LE(oldest.path.size(), kMaxAuditPathBytes);
  EXPECT_EQ(page.end_index, kRenameCount);
  const uint64_t kept_bytes = (page.end_index - page.first_index) * 2 * oldest.path.size();
  EXPECT_LE(kept_bytes, volume::kMaxAuditBytes);
  EXPECT_GE(kept_bytes, volume::kMaxAuditBytes * 0.97);
  ReclaimAll();
  EXPECT_EQ(CountStoredRecords(), page.end_index - page.first_index);
}

TEST_F(AuditTrailTest, RecordsOfATransactionHaveTheMovesOfOthersButNotItsLaterOwn) {
  for (const bool allows_single_entry : {true, false}) {
    const std::string top = fmt::format("top-{}", allows_single_entry);
    const InodeId root = Create("asset", S_IFDIR | 0777, Create("unmoved", S_IFDIR | 0777));
    const InodeId wip = Create("wip", S_IFDIR | 0777, root);
    const InodeId cache = Create("cache", S_IFDIR | 0777, wip);
    Create("tile", S_IFREG | 0644, cache);
    const TestTransaction transaction = Begin(*this, {root});
    Change(RemoveEntry{transaction.Map(cache), "tile"});
    Change(RenameEntry{transaction.Map(wip), "cache", transaction.Map(wip), "empty"});
    Change(RenameEntry{kRootInode, "unmoved", kRootInode, top});
    Change(RenameEntry{root, "wip", root, "final"});
    Change(CommitTransaction{transaction.id});
    const uint64_t start_index = ReadPage().end_index;
    while (AdvanceCommit(*this, allows_single_entry)) {
    }
    const std::string directory = fmt::format("/{}/asset/final/", top);
    EXPECT_THAT(ReadPage(start_index).records,
                ElementsAre(testing::Field(&AuditRecord::path, directory + "cache/tile"),
                            IsRename(kRename, directory + "cache", directory + "empty")));
  }
}

TEST_F(AuditTrailTest, RecordsOfATransactionOmitMovesInADirectoryThatItHasReplaced) {
  for (const bool swaps_back : {false, true}) {
    const std::string top = fmt::format("asset-{}", swaps_back);
    const InodeId root = Create(top, S_IFDIR | 0777);
    const InodeId current = Create("current", S_IFDIR | 0777, root);
    Create("wood", S_IFREG | 0644, Create("maps", S_IFDIR | 0777, current));
    const InodeId next_maps = Create("maps", S_IFDIR | 0777, Create("next", S_IFDIR | 0777, root));
    Create("wood", S_IFREG | 0644, next_maps);
    const TestTransaction transaction = Begin(*this, {root});
    Change(RenameEntry{transaction.root, "current", transaction.root, "previous"});
    Change(RenameEntry{transaction.root, "next", transaction.root, "current"});
    Change(RemoveEntry{transaction.Map(next_maps), "wood"});
    if (swaps_back) {
      Change(RenameEntry{transaction.root, "current", transaction.root, "next"});
      Change(RenameEntry{transaction.root, "previous", transaction.root, "current"});
    }
    Change(RenameEntry{current, "maps", root, "saved"});
    Change(CommitTransaction{transaction.id});
    const uint64_t start_index = ReadPage().end_index;
    while (AdvanceCommit(*this, /*allows_single_entry=*/true)) {
    }
    EXPECT_THAT(ReadPage(start_index).records,
                testing::Contains(testing::Field(&AuditRecord::path, "/" + top + "/current/maps/wood")))
        << "swaps_back " << swaps_back;
  }
}

}  // namespace
}  // namespace rowan
