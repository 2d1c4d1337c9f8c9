// VersionedAnswer::change_version: a floor that is older than a change never covers an answer that shows it (I7).
#include <random>

#include "unit/volume/test_transactions.h"

namespace rowan {
namespace {

constexpr std::array kNames = {"a", "b", "c", "d"};

class ChangeVersionTest : public testing::Test {
 protected:
  ChangeVersionTest() {
    for (const InodeId directory : directories_) {
      for (const char* name : kNames) queries_.emplace_back(LookupQuery{directory, name});
      queries_.emplace_back(LookupQuery{directory, ".."});
    }
    for (uint64_t inode = 1; inode < 40; ++inode) {
      queries_.emplace_back(GetAttributesQuery{InodeId(inode)});
      queries_.emplace_back(GetExtentsQuery{InodeId(inode), {0, kMiB}});
      queries_.emplace_back(GetXattrQuery{InodeId(inode), "user.a"});
    }
  }

  VersionedAnswer RunQuery(const Query& query) { return shard_.state->queries().AnswerQuery({{kVolume}, {}, query}); }

  void ExpectChangesAreReported() {
    for (size_t index = 0; index < queries_.size(); ++index) {
      const VersionedAnswer response = RunQuery(queries_[index]);
      const std::string encoded = EncodeToString(response.answer);
      const auto [previous, is_first] = previous_answers_.try_emplace(index, encoded);
      if (std::exchange(previous->second, encoded) != encoded) {
        EXPECT_GT(response.GetChangeVersion(), previous_version_) << "query " << index;
      }
    }
    previous_version_ = shard_.GetVersion();
  }

  // It may fail. `tag` is that of a transaction, if any.
  void ChangeRandomly(BranchTag tag = {}) {
    const auto draw_link = [&] {
      return LookupQuery{AddBranchTag(tag, directories_[random_() % 2]), kNames[random_() % kNames.size()]};
    };
    const LookupQuery link = draw_link();
    const LookupQuery target = draw_link();
    const Result<Attributes> found = shard_.RunQuery(link);
    const InodeId file = found.ok() ? found->inode : InodeId(1000);
    const std::vector<Operation> operations{
        CreateInode{link.directory, link.name, S_IFREG | 0644},
        CreateLink{file, target.directory, target.name},
        RemoveEntry{link.directory, link.name},
        RenameEntry{link.directory, link.name, target.directory, target.name},
        RenameEntry{link.directory, link.name, target.directory, target.name, RenameMode::kExchange},
        SetAttributes{.inode = file, .size = random_() % 2000},
        SetXattr{file, "user.a", std::to_string(random_())},
        SetXattr{.inode = file, .name = "user.a", .mode = XattrMode::kRemove},
        AllocateRange{file, {random_() % 1000, 100}, /*punches_hole=*/true}};
    if (found.ok() && random_() % 4 == 0) {
      shard_.Write(file, random_() % 1000, 500);
    } else {
      std::ignore = shard_.Mutate(operations[random_() % operations.size()]);
    }
    std::ignore = shard_.Mutate(CloseFile{file});
    ExpectChangesAreReported();
  }

  TestShard shard_;
  const InodeId shot_ = shard_.Create("shot", S_IFDIR | 0755);
  const std::array<InodeId, 2> directories_{shot_, shard_.Create("frames", S_IFDIR | 0755, shot_)};
  std::vector<Query> queries_;
  std::map<size_t, std::string> previous_answers_;
  Version previous_version_;
  std::mt19937 random_{1};
};

TEST_F(ChangeVersionTest, ChangeOfAnotherFileLeavesItAlone) {
  const InodeId file = shard_.Create("a", S_IFREG | 0644, shot_);
  const Version version = shard_.GetVersion();
  shard_.Write(shard_.Create("other"), 0, 100);
  for (const Query& query : {Query(GetAttributesQuery{file}), Query(GetExtentsQuery{file, {0, 100}}),
                             Query(LookupQuery{shot_, "a"}), Query(LookupQuery{shot_, "absent"})}) {
    EXPECT_EQ(RunQuery(query).GetChangeVersion(), version);
  }
}

TEST_F(ChangeVersionTest, MutationsRaiseIt) {
  for (int count = 0; count < 500; ++count) ChangeRandomly();
}

TEST_F(ChangeVersionTest, RevertRaisesIt) {
  for (int count = 0; count < 50; ++count) ChangeRandomly();
  shard_.CreateSnapshot("target");
  for (int count = 0; count < 50; ++count) ChangeRandomly();
  ASSERT_TRUE(shard_.Apply(RevertVolumeCommand{.volume = kVolume, .name = "target", .backup_name = "backup"}).ok());
  while (const auto revert = shard_.state->backups().FindState(kVolume)->revert) {
    ASSERT_TRUE(shard_.Apply(AdvanceRevertCommand{kVolume, revert->phase}).ok());
    ExpectChangesAreReported();
  }
}

TEST_F(ChangeVersionTest, TransactionRaisesIt) {
  for (const bool allows_single_entry : {true, false}) {
    for (int count = 0; count < 50; ++count) ChangeRandomly();
    const TestTransaction transaction = Begin(shard_, {shot_});
    for (int count = 0; count < 50; ++count) ChangeRandomly(GetBranchTag(transaction.root));
    ASSERT_TRUE(shard_.Mutate(CommitTransaction{transaction.id}).ok());
    while (AdvanceCommit(shard_, allows_single_entry)) ExpectChangesAreReported();
    ASSERT_EQ(GetInfo(shard_, transaction).state, TransactionState::kCommitted);
  }
}

}  // namespace
}  // namespace rowan
