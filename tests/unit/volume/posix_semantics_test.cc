#include <linux/posix_acl.h>

#include <set>

#include "unit/volume/test_shard.h"
#include "volume/operations/posix_acl.h"

namespace rowan {
namespace {

constexpr uint32_t kDirectoryMode = S_IFDIR | 0755;
const std::string kAccessAcl(kAccessAclName);
const std::string kDefaultAcl(kDefaultAclName);

// From pairs of tag and permissions.
std::string EncodeAcl(std::vector<std::pair<char, char>> entries) {
  std::string value{2, 0, 0, 0};
  for (const auto& [tag, permissions] : entries) value += std::string{tag, 0, permissions, 0, 9, 0, 0, 0};
  return value;
}

std::string EncodeExtendedAcl(char owner, char mask, char other) {
  return EncodeAcl({{ACL_USER_OBJ, owner}, {ACL_USER, 7}, {ACL_GROUP_OBJ, 5}, {ACL_MASK, mask}, {ACL_OTHER, other}});
}

class PosixSemanticsTest : public testing::Test, public TestShard {
 protected:
  ErrorCode Lock(SessionId owner_session, LockType type, uint64_t first, uint64_t last, bool is_flock = false) {
    return Mutate(SetLock{file_, {type, is_flock, 1, first, last}}, owner_session).code();
  }

  InodeId file_ = Create("file");
  InodeId directory_ = Create("directory", kDirectoryMode);
};

TEST_F(PosixSemanticsTest, NamesAreAnyBytesExceptSlashAndNul) {
  for (const std::string& name :
       {std::string(), std::string("."), std::string(".."), std::string("a/b"), std::string("a\0b", 3)}) {
    EXPECT_EQ(Mutate(CreateInode{kRootInode, name, S_IFREG}).code(), ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(Mutate(CreateInode{kRootInode, std::string(256, 'x'), S_IFREG}).code(), ErrorCode::kNameTooLong);
  const std::string name = std::string(254, '\xff') + '\n';
  const InodeId inode = Create(name);
  EXPECT_EQ(RunQuery(LookupQuery{kRootInode, name})->inode, inode);
}

TEST_F(PosixSemanticsTest, DataChangesClearPrivilegeBitsInTheirOwnCommit) {
  const std::vector<Operation> changes{
      WriteData{.inode = file_, .payload = MakePayload(100), .clears_privilege_bits = true},
      AllocateRange{.inode = file_, .range = {0, 10}, .punches_hole = true, .clears_privilege_bits = true},
      CopyRange{file_, {10, 10}, file_, 50, /*clears_privilege_bits=*/true},
      SetAttributes{.inode = file_, .size = 5, .clears_privilege_bits = true}};
  for (const Operation& change : changes) {
    ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .mode = 06777}).ok());
    EXPECT_EQ(Mutate(change)->attributes->mode, S_IFREG | 0777);
  }
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .mode = 06666}).ok());
  Write(file_, 0, 1);
  EXPECT_EQ(GetAttributes(file_).mode, S_IFREG | 06666);
  EXPECT_EQ(Mutate(changes.back())->attributes->mode, S_IFREG | 02666);
}

TEST_F(PosixSemanticsTest, SquashedHostCannotMakeOrKeepAProgramOfRoot) {
  const auto mutate_squashed = [&](Operation operation) {
    Mutation mutation = MakeMutation(std::move(operation));
    mutation.privilege = Privilege::kAnyUserButRoot;
    return Commit(std::move(mutation));
  };
  ASSERT_TRUE(Mutate(SetAttributes{.inode = directory_, .mode = 02777}).ok());
  const Attributes created = *mutate_squashed(CreateInode{directory_, "program", S_IFREG | 06755})->attributes;
  EXPECT_EQ(created.user_id, kNobodyId);
  EXPECT_EQ(created.group_id, 0);
  EXPECT_EQ(created.mode, S_IFREG | 04755);
  EXPECT_EQ(mutate_squashed(SetAttributes{.inode = created.inode, .mode = 02755})->attributes->mode, S_IFREG | 0755);
  EXPECT_EQ(mutate_squashed(SetAttributes{.inode = created.inode, .user_id = 0}).code(), ErrorCode::kNotPermitted);

  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .mode = 0660}).ok());
  EXPECT_EQ(mutate_squashed(CopyRange{file_, {0, 1}, created.inode}).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(mutate_squashed(WriteData{file_, 0, false, MakePayload(1)}).code(), ErrorCode::kPermissionDenied);
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .mode = 04777}).ok());
  EXPECT_EQ(mutate_squashed(WriteData{file_, 0, false, MakePayload(1)})->attributes->mode, S_IFREG | 0777);
}

TEST_F(PosixSemanticsTest, NamespaceErrorsAreThoseOfLinux) {
  const InodeId child = Create("child", kDirectoryMode, directory_);
  Create("leaf", S_IFREG, child);
  EXPECT_EQ(Mutate(RemoveEntry{kRootInode, "directory"}).code(), ErrorCode::kIsDirectory);
  EXPECT_EQ(Mutate(RemoveEntry{kRootInode, "directory", true}).code(), ErrorCode::kNotEmpty);
  EXPECT_EQ(Mutate(RemoveEntry{kRootInode, "file", true}).code(), ErrorCode::kNotDirectory);
  EXPECT_EQ(Mutate(CreateLink{directory_, kRootInode, "link"}).code(), ErrorCode::kNotPermitted);
  EXPECT_EQ(Mutate(RenameEntry{kRootInode, "directory", child, "x"}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(Mutate(RenameEntry{child, "leaf", kRootInode, "directory"}).code(), ErrorCode::kNotEmpty);
  EXPECT_EQ(Mutate(RenameEntry{kRootInode, "file", directory_, "child"}).code(), ErrorCode::kIsDirectory);
  EXPECT_EQ(Mutate(RenameEntry{directory_, "child", kRootInode, "file"}).code(), ErrorCode::kNotDirectory);
  const InodeId removed = Create("removed", kDirectoryMode);
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "removed", true}).ok());
  EXPECT_EQ(Mutate(CreateInode{removed, "x", S_IFREG}).code(), ErrorCode::kNotFound);
}

TEST_F(PosixSemanticsTest, RenameUpdatesTimesOfBothParentsAndOnlyChangeTimeOfTheFile) {
  const WallTime modification_time = GetAttributes(file_).modification_time;
  ASSERT_TRUE(Mutate(RenameEntry{kRootInode, "file", directory_, "moved"}).ok());
  for (const InodeId parent : {kRootInode, directory_}) {
    EXPECT_EQ(GetAttributes(parent).modification_time, time);
    EXPECT_EQ(GetAttributes(parent).content_version, GetVersion());
  }
  EXPECT_EQ(GetAttributes(file_).change_time, time);
  EXPECT_EQ(GetAttributes(file_).modification_time, modification_time);
}

TEST_F(PosixSemanticsTest, ExplicitTimeWinsOverTruncation) {
  const auto result = Mutate(SetAttributes{.inode = file_, .size = 5, .modification_time = WallTime(-123)});
  EXPECT_EQ(result->attributes->modification_time, WallTime(-123));
  EXPECT_EQ(result->attributes->change_time, time);
}

TEST_F(PosixSemanticsTest, SymlinkKeepsItsTarget) {
  const Attributes link =
      *Mutate(CreateInode{
                  .directory = kRootInode, .name = "link", .mode = S_IFLNK, .umask = 077, .symlink_target = "../x"})
           ->attributes;
  EXPECT_EQ(link.mode, S_IFLNK | 0777u);
  EXPECT_EQ(link.size, 4u);
  EXPECT_EQ(*RunQuery(ReadSymlinkQuery{link.inode}), "../x");
}

TEST_F(PosixSemanticsTest, SetgidDirectoryPassesOnItsGroupAndUmaskApplies) {
  ASSERT_TRUE(Mutate(SetAttributes{.inode = directory_, .mode = 02775, .group_id = 42}).ok());
  const Attributes child = *Mutate(CreateInode{directory_, "child", S_IFDIR | 0777, 027, 1, 1})->attributes;
  EXPECT_EQ(child.mode, S_IFDIR | 02750u);
  EXPECT_EQ(child.group_id, 42u);
}

TEST_F(PosixSemanticsTest, DefaultAclReplacesUmask) {
  const std::string default_acl = EncodeExtendedAcl(7, 7, 5);
  EXPECT_EQ(Mutate(SetXattr{file_, kDefaultAcl, default_acl}).code(), ErrorCode::kPermissionDenied);
  ASSERT_TRUE(Mutate(SetXattr{directory_, kDefaultAcl, default_acl}).ok());
  const Attributes file = *Mutate(CreateInode{directory_, "file", S_IFREG | 0666, 077})->attributes;
  EXPECT_EQ(file.mode, S_IFREG | 0664u);
  EXPECT_EQ(*RunQuery(GetXattrQuery{file.inode, kAccessAcl}), EncodeExtendedAcl(6, 6, 4));
  EXPECT_EQ(*RunQuery(ListXattrsQuery{file.inode}), std::vector{kAccessAcl});
  EXPECT_EQ(*RunQuery(GetXattrQuery{Create("child", kDirectoryMode, directory_), kDefaultAcl}), default_acl);
}

TEST_F(PosixSemanticsTest, AccessAclAndModeUpdateEachOther) {
  EXPECT_EQ(Mutate(SetXattr{file_, kAccessAcl, EncodeExtendedAcl(7, 6, 0)})->attributes->mode, S_IFREG | 0760u);
  ASSERT_TRUE(Mutate(SetAttributes{.inode = file_, .mode = 0411}).ok());
  EXPECT_EQ(*RunQuery(GetXattrQuery{file_, kAccessAcl}), EncodeExtendedAcl(4, 1, 1));
  const std::string minimal = EncodeAcl({{ACL_USER_OBJ, 6}, {ACL_GROUP_OBJ, 4}, {ACL_OTHER, 0}});
  const Attributes attributes = *Mutate(SetXattr{file_, kAccessAcl, minimal})->attributes;
  EXPECT_EQ(attributes.mode, S_IFREG | 0640u);
  EXPECT_FALSE(attributes.has_xattrs);
  const std::string without_mask = EncodeAcl({{ACL_USER_OBJ, 6}, {ACL_USER, 6}, {ACL_GROUP_OBJ, 4}, {ACL_OTHER, 0}});
  EXPECT_EQ(Mutate(SetXattr{file_, kAccessAcl, without_mask}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(Mutate(SetXattr{file_, kAccessAcl, "abc"}).code(), ErrorCode::kInvalidArgument);
}

TEST_F(PosixSemanticsTest, XattrModesAndLimits) {
  EXPECT_EQ(Mutate(SetXattr{file_, "user.a", "1", XattrMode::kReplace}).code(), ErrorCode::kNoAttribute);
  const std::string value(64 * kKiB, 'x');
  for (const char* name : {"user.a", "user.b", "user.c"}) ASSERT_TRUE(Mutate(SetXattr{file_, name, value}).ok());
  EXPECT_EQ(Mutate(SetXattr{file_, "user.a", "1", XattrMode::kCreate}).code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(Mutate(SetXattr{file_, "user.a", value + "x"}).code(), ErrorCode::kTooLarge);
  EXPECT_EQ(Mutate(SetXattr{file_, "user.d", value}).code(), ErrorCode::kNoSpace);
}

TEST_F(PosixSemanticsTest, GrowingDirectoryListsEachOldNameOnce) {
  for (int index = 0; index < 200; ++index) Create(fmt::format("old-{}", index), S_IFREG, directory_);
  std::multiset<std::string> old_names;
  uint64_t cookie = 0;
  for (bool is_last = false; !is_last;) {
    const DirectoryPage page = *RunQuery(ReadDirectoryQuery{directory_, cookie, 7});
    for (const DirectoryEntry& entry : page.entries) {
      EXPECT_GT(entry.cookie, std::exchange(cookie, entry.cookie));
      if (entry.name.starts_with("old")) old_names.insert(entry.name);
      Create(fmt::format("new-{}", cookie), S_IFREG, directory_);
    }
    is_last = page.is_last;
  }
  EXPECT_EQ(old_names.size(), 200u);
  EXPECT_EQ(std::set(old_names.begin(), old_names.end()).size(), 200u);
}

TEST_F(PosixSemanticsTest, LocksSplitMergeAndConflict) {
  const SessionId other = OpenWriter("host-b");
  ASSERT_EQ(Lock(session, LockType::kExclusive, 0, 49), ErrorCode::kOk);
  ASSERT_EQ(Lock(session, LockType::kExclusive, 50, 99), ErrorCode::kOk);
  const FileLock conflict = *RunQuery(TestLockQuery{file_, other, {LockType::kShared}});
  EXPECT_EQ(std::pair(conflict.first_offset, conflict.last_offset), std::pair(0ul, 99ul));
  ASSERT_EQ(Lock(session, LockType::kShared, 10, 19), ErrorCode::kOk);
  ASSERT_EQ(Lock(session, LockType::kUnlocked, 30, 39), ErrorCode::kOk);
  Reopen();
  EXPECT_EQ(Lock(other, LockType::kShared, 10, 19), ErrorCode::kOk);
  EXPECT_EQ(Lock(other, LockType::kShared, 10, 20), ErrorCode::kWouldBlock);
  EXPECT_EQ(Lock(other, LockType::kExclusive, 10, 19), ErrorCode::kWouldBlock);
  EXPECT_EQ(Lock(other, LockType::kExclusive, 30, 39), ErrorCode::kOk);
  EXPECT_EQ(Lock(other, LockType::kExclusive, 0, kMaxFileBytes, /*is_flock=*/true), ErrorCode::kOk);
}

TEST_F(PosixSemanticsTest, ExpiredSessionLosesItsLocksAndCannotWrite) {
  const SessionId other = OpenWriter("host-b");
  ASSERT_EQ(Lock(session, LockType::kExclusive, 0, kMaxFileBytes), ErrorCode::kOk);
  ASSERT_TRUE(Apply(ExpireSessions{kVolume, {session}}).ok());
  EXPECT_EQ(Lock(other, LockType::kExclusive, 0, kMaxFileBytes), ErrorCode::kOk);
  EXPECT_EQ(Mutate(WriteData{file_, 0, false, MakePayload(1)}).code(), ErrorCode::kSessionExpired);
}

TEST_F(PosixSemanticsTest, ExclusiveWriterFencesEarlierSessionsPermanently) {
  feature_version = kFeatureVersion3;  // Later, only a block volume has exclusive sessions.
  const SessionId exclusive = Mutate(OpenSession{"host-b", {}, true, true})->session;
  EXPECT_EQ(Mutate(SetAttributes{file_}).code(), ErrorCode::kReadOnly);
  EXPECT_EQ(Mutate(OpenSession{"host-c", {}, true}).code(), ErrorCode::kBusy);
  EXPECT_TRUE(Mutate(SetAttributes{file_}, exclusive).ok());
  ASSERT_TRUE(Mutate(CloseSession(), exclusive).ok());
  EXPECT_EQ(Mutate(SetAttributes{file_}).code(), ErrorCode::kReadOnly);
  EXPECT_TRUE(Mutate(SetAttributes{file_}, OpenWriter("host-c")).ok());
}

TEST(BlockVolumeTest, ExclusiveWriterFencesEarlierSessionsPermanently) {
  TestShard shard({}, {.block_size_bytes = kMiB});
  const auto write_block = [&](SessionId session) {
    return shard.Mutate(WriteData{kRootInode, 0, false, shard.MakePayload(512)}, session).code();
  };
  ASSERT_EQ(write_block(shard.session), ErrorCode::kOk);
  Mutation opening = shard.MakeMutation(OpenSession{"host-b", {}, true, true});
  opening.floor = shard.GetVersion();
  const SessionId exclusive = shard.Commit(opening)->session;
  EXPECT_EQ(write_block(shard.session), ErrorCode::kReadOnly);
  EXPECT_EQ(shard.Mutate(OpenSession{"host-c", {}, true}).code(), ErrorCode::kBusy);
  EXPECT_EQ(write_block(exclusive), ErrorCode::kOk);
  ASSERT_TRUE(shard.Mutate(CloseSession(), exclusive).ok());
  EXPECT_EQ(write_block(shard.session), ErrorCode::kReadOnly);
  EXPECT_EQ(write_block(shard.OpenWriter("host-c")), ErrorCode::kOk);
}

}  // namespace
}  // namespace rowan
