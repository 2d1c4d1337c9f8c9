// While a session has a cache lock on a file, nothing else changes the file's data or size.
#include <gmock/gmock.h>

#include "rpc/schema/lock_list.h"
#include "unit/volume/test_mirror.h"
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

using enum LockType;

class CacheLocksTest : public testing::Test, public TestShard {
 protected:
  CacheLocksTest() {
    Write(file_, 0, 100);
    EXPECT_TRUE(Mutate(CloseFile{file_}).ok());
  }

  ErrorCode SetCacheLock(LockType type, SessionId sender) {
    return Mutate(SetLock{file_, MakeCacheLock(type)}, sender).code();
  }
  ErrorCode TryWrite(SessionId sender) {
    return Mutate(WriteData{.inode = file_, .payload = MakePayload(1), .closes_file = true}, sender).code();
  }
  // Returns the successor of `expired`.
  SessionId ExpireSession(SessionId expired) {
    EXPECT_TRUE(Apply(ExpireSessions{kVolume, {expired}}).ok());
    return OpenWriter("host-b");
  }
  ErrorCode ReclaimLocks(SessionId expired, SessionId successor) {
    return Mutate(SetLock{.inode = file_, .expired_session = expired}, successor).code();
  }
  Status BeginRevert() { return Apply(RevertVolumeCommand{kGroup, kVolume, "monday", "backup"}).status(); }

  const InodeId file_ = Create("data.mdb");
  const SessionId holder_ = OpenWriter("host-b");
};

TEST_F(CacheLocksTest, OnlyTheHolderChangesDataOrSize) {
  ASSERT_EQ(SetCacheLock(kExclusiveCache, holder_), ErrorCode::kOk);
  Reopen();
  for (const Operation& change : std::vector<Operation>{
           WriteData{.inode = file_, .payload = MakePayload(1)}, SetAttributes{.inode = file_, .size = 1},
           AllocateRange{file_, {0, 1}, /*punches_hole=*/true}, CopyRange{file_, {0, 1}, file_, 50}}) {
    const Status status = Mutate(change).status();
    EXPECT_EQ(status.code, ErrorCode::kBusy);
    EXPECT_THAT(status.message, testing::HasSubstr(R"("host-b" has the mappable file "/data.mdb")"));
  }
  EXPECT_TRUE(Mutate(SetAttributes{.inode = file_, .mode = 0600}).ok());
  EXPECT_TRUE(Mutate(CopyRange{file_, {0, 1}, Create("copy"), 0}).ok());
  EXPECT_EQ(TryWrite(holder_), ErrorCode::kOk);
  ASSERT_EQ(SetCacheLock(kUnlocked, holder_), ErrorCode::kOk);
  EXPECT_EQ(TryWrite(session), ErrorCode::kOk);
}

TEST_F(CacheLocksTest, ConflictsOnlyWithOtherMappings) {
  ASSERT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kOk);
  EXPECT_EQ(SetCacheLock(kSharedCache, session), ErrorCode::kOk);
  EXPECT_EQ(SetCacheLock(kExclusiveCache, session), ErrorCode::kWouldBlock);
  EXPECT_EQ(TryWrite(session), ErrorCode::kBusy);
  EXPECT_TRUE(Mutate(SetLock{file_, {.type = kExclusive, .owner = 1}}).ok());
  ASSERT_EQ(SetCacheLock(kUnlocked, session), ErrorCode::kOk);
  EXPECT_EQ(SetCacheLock(kExclusiveCache, holder_), ErrorCode::kOk);
  // A host of version 0.4.
  EXPECT_EQ(Mutate(SetLock{file_, {.type = kMapping}}).code(), ErrorCode::kWouldBlock);
  EXPECT_EQ(RunQuery(TestLockQuery{file_, session, {.type = kMapping}})->type, kMapping);
  ASSERT_EQ(SetCacheLock(kUnlocked, holder_), ErrorCode::kOk);
  ASSERT_TRUE(Mutate(SetLock{file_, {.type = kMapping}}).ok());
  EXPECT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kWouldBlock);
}

TEST_F(CacheLocksTest, WaitsForAWriterAndItsWriteLease) {
  Mutation write = MakeMutation(WriteData{.inode = file_, .payload = MakePayload(1)});
  write.requests_write_lease = true;
  const Version epoch = Commit(write)->lease_epoch;
  EXPECT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kWouldBlock);
  EXPECT_NE(RunQuery(TestLockQuery{file_, holder_, MakeCacheLock(kSharedCache)})->type, kUnlocked);
  session = ExpireSession(session);
  EXPECT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kRecallNeeded);
  ASSERT_TRUE(Apply(BreakWriteLeaseCommand{kVolume, file_, epoch}).ok());
  EXPECT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kOk);
  const WriteData late_write{.inode = file_, .payload = MakePayload(1), .buffered = BufferedChange{epoch, 0}};
  EXPECT_EQ(Mutate(late_write).code(), ErrorCode::kBusy);
}

TEST_F(CacheLocksTest, IsReclaimedOnlyIfTheFileIsUnchanged) {
  ASSERT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kOk);
  const SessionId successor = ExpireSession(holder_);
  ASSERT_EQ(ReclaimLocks(holder_, successor), ErrorCode::kOk);
  EXPECT_EQ(TryWrite(session), ErrorCode::kBusy);
  const SessionId last_successor = ExpireSession(successor);
  EXPECT_EQ(TryWrite(session), ErrorCode::kOk);
  EXPECT_EQ(ReclaimLocks(successor, last_successor), ErrorCode::kStale);
}

TEST_F(CacheLocksTest, ExpiredReaderOutlastsOtherReadersButNoWriter) {
  ASSERT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kOk);
  const SessionId successor = ExpireSession(holder_);
  ASSERT_EQ(SetCacheLock(kSharedCache, session), ErrorCode::kOk);
  EXPECT_EQ(ReclaimLocks(holder_, successor), ErrorCode::kOk);
  const SessionId last_successor = ExpireSession(successor);
  ASSERT_EQ(SetCacheLock(kExclusiveCache, session), ErrorCode::kOk);
  EXPECT_EQ(ReclaimLocks(successor, last_successor), ErrorCode::kStale);
}

TEST_F(CacheLocksTest, ExpiredWriterOutlastsAReaderAndChangesNothingUnderIt) {
  ASSERT_EQ(SetCacheLock(kExclusiveCache, holder_), ErrorCode::kOk);
  const SessionId successor = ExpireSession(holder_);
  ASSERT_EQ(SetCacheLock(kSharedCache, session), ErrorCode::kOk);
  EXPECT_EQ(ReclaimLocks(holder_, successor), ErrorCode::kOk);
  EXPECT_EQ(TryWrite(successor), ErrorCode::kBusy);
  ASSERT_EQ(SetCacheLock(kUnlocked, session), ErrorCode::kOk);
  EXPECT_EQ(TryWrite(successor), ErrorCode::kOk);
}

TEST_F(CacheLocksTest, OutlastsALockDelegation) {
  ASSERT_EQ(SetCacheLock(kExclusiveCache, holder_), ErrorCode::kOk);
  const SetLock request{.inode = file_, .lock = {.type = kShared, .owner = 1}, .requests_delegation = true};
  const MutationResult delegation = *Mutate(request, holder_);
  ASSERT_TRUE(delegation.lease_epoch);
  EXPECT_EQ(TryWrite(session), ErrorCode::kBusy);
  ASSERT_TRUE(Mutate(ReturnLockDelegation{file_, delegation.lease_epoch, {}}, holder_).ok());
  EXPECT_EQ(TryWrite(session), ErrorCode::kBusy);
  ASSERT_TRUE(Mutate(request, holder_)->lease_epoch);
  EXPECT_EQ(Mutate(SetLock{file_, {.owner = 1}}, holder_)->held_lock_type, kExclusiveCache);
}

TEST_F(CacheLocksTest, ExcludesARevert) {
  CreateSnapshot("monday");
  ASSERT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kOk);
  EXPECT_EQ(BeginRevert().code, ErrorCode::kBusy);
  const SessionId successor = ExpireSession(holder_);
  ASSERT_EQ(BeginRevert(), Status());
  EXPECT_EQ(ReclaimLocks(holder_, successor), ErrorCode::kStale);
  do {
    EXPECT_EQ(SetCacheLock(kSharedCache, successor), ErrorCode::kVolumeHeld);
  } while (AdvanceRevert(*this));
  EXPECT_EQ(SetCacheLock(kSharedCache, successor), ErrorCode::kOk);
}

TEST_F(CacheLocksTest, NeedsFeatureVersion5) {
  feature_version = kFeatureVersion4;
  EXPECT_EQ(SetCacheLock(kSharedCache, holder_), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rowan
