// A follower that applies only the change feed equals the volume after every commit.
#include <gmock/gmock.h>

#include <random>

#include "unit/volume/test_transactions.h"
#include "volume/operations/audit_trail.h"

namespace rowan {
namespace {

constexpr int kSeedCount = 150;
constexpr int kStepCount = 150;
constexpr int64_t kDirectorySize = -1;
constexpr int64_t kUnreadSize = -2;  // Of a file that the follower has yet to read again.

// The size of each file, by path. Every write gives its file a new size.
using Tree = std::map<std::string, int64_t>;

Tree ExtractSubtree(Tree& tree, const std::string& root) {
  Tree subtree;
  std::erase_if(tree, [&](const auto& entry) {
    return volume::IsPathAtOrBelow(entry.first, root) &&
           subtree.emplace(entry.first.substr(root.size()), entry.second).second;
  });
  return subtree;
}

void InsertSubtree(Tree& tree, const std::string& root, const Tree& subtree) {
  for (const auto& [path, size] : subtree) tree[root + path] = size;
}

class FeedModel {
 public:
  explicit FeedModel(int seed) : random_(seed) {
    EXPECT_TRUE(shard_.Mutate(KeepChangeFeed()).ok());
    root_ = shard_.Create("root", S_IFDIR | 0777);
  }

  void RunStep() {
    std::optional<TestTransaction>& transaction = transactions_[random_() % transactions_.size()];
    const uint32_t choice = random_() % 12;
    if (choice < 3) {
      ChangeRandomName(choice == 0 ? kRootInode : root_);
    } else if (!transaction) {
      transaction = Begin(shard_, {root_});
    } else if (choice < 10) {
      ChangeRandomName(transaction->root);
    } else {
      EndTransaction(*std::exchange(transaction, std::nullopt));
    }
    FollowFeed();
  }

  size_t gap_count = 0;
  size_t commit_count = 0;

 private:
  using Listing = std::map<std::string, Attributes>;

  void ListTree(InodeId directory, const std::string& path, Listing& listing) {
    for (const DirectoryEntry& entry : shard_.GetView().ListDirectory(directory)) {
      listing[path + "/" + entry.name] = entry.attributes;
      if (S_ISDIR(entry.attributes.mode)) ListTree(entry.attributes.inode, path + "/" + entry.name, listing);
    }
  }

  // Many of these operations fail, which must leave no event.
  void ChangeRandomName(InodeId root) {
    Listing listing;
    ListTree(root, "", listing);
    std::vector<InodeId> directories{root};
    std::vector<InodeId> files;
    for (const auto& [path, attributes] : listing) {
      (S_ISDIR(attributes.mode) ? directories : files).push_back(attributes.inode);
    }
    const auto pick = [&](const std::vector<InodeId>& inodes) { return inodes[random_() % inodes.size()]; };
    const auto pick_name = [&] { return std::string(1, static_cast<char>('a' + random_() % 3)); };
    const auto try_operation = [&](Operation operation) { return shard_.Mutate(std::move(operation)).ok(); };
    const InodeId directory = pick(directories);
    const std::string name = pick_name();
    const uint32_t choice = random_() % 9;
    if (choice < 3) {
      const bool is_created =
          try_operation(CreateInode{directory, name, choice == 0 ? S_IFDIR | 0777u : S_IFREG | 0644u});
      if (is_created && choice == 1) try_operation(RemoveEntry{directory, name});
    } else if (choice < 4) {
      try_operation(RemoveEntry{directory, name, /*is_directory=*/random_() % 2 == 0});
    } else if (choice < 7) {
      const RenameEntry rename{directory, name, pick(directories), pick_name()};
      if (try_operation(rename) && choice == 4) {
        try_operation(RenameEntry{rename.target_directory, rename.target_name, directory, name});
      }
    } else if (!files.empty()) {
      choice == 7 ? try_operation(CreateLink{pick(files), directory, name})
                  : try_operation(SetAttributes{.inode = pick(files), .size = ++last_size_});
    }
  }

  void EndTransaction(const TestTransaction& transaction) {
    ASSERT_TRUE(shard_.Mutate(CommitTransaction{transaction.id}).ok());
    const bool allows_single_entry = random_() % 2 == 0;
    while (AdvanceCommit(shard_, allows_single_entry)) {
    }
    if (GetInfo(shard_, transaction).state == TransactionState::kCommitted) {
      ++commit_count;
    } else {
      ASSERT_TRUE(shard_.Mutate(AbortTransaction{transaction.id}).ok());
    }
    DeleteEndedBranches(shard_);
  }

  void ApplyEvent(const ChangeEvent& event, Tree expected) {
    const auto has_parent = [&](const std::string& path) {
      return path.rfind('/') == 0 || follower_.contains(path.substr(0, path.rfind('/')));
    };
    if (event.kind == ChangeKind::kGap) {
      ++gap_count;
      const std::string root = event.path == "/" ? "" : event.path;
      ExtractSubtree(follower_, root);
      return InsertSubtree(follower_, root, ExtractSubtree(expected, root));
    }
    ASSERT_TRUE(has_parent(event.path)) << event.path;
    ASSERT_EQ(follower_.contains(event.path), event.kind != ChangeKind::kCreate) << event.path;
    const Tree subtree = ExtractSubtree(follower_, event.path);
    if (event.kind == ChangeKind::kRename) {
      ASSERT_TRUE(has_parent(event.target_path)) << event.target_path;
      InsertSubtree(follower_, event.target_path, subtree);
    } else if (event.kind != ChangeKind::kRemove) {
      follower_[event.path] = event.is_directory ? kDirectorySize : kUnreadSize;
    }
  }

  void FollowFeed() {
    Listing listing;
    ListTree(kRootInode, "", listing);
    Tree expected;
    for (const auto& [path, attributes] : listing) {
      expected[path] = S_ISDIR(attributes.mode) ? kDirectorySize : static_cast<int64_t>(attributes.size);
    }
    const ChangePage page = *shard_.RunQuery(ListChangesQuery{cursor_});
    cursor_ = page.next_cursor;
    // The follower scans after it has applied the other events.
    for (const bool is_gap : {false, true}) {
      for (const auto& [event, cursor] : page.changes) {
        if ((event.kind == ChangeKind::kGap) == is_gap) ASSERT_NO_FATAL_FAILURE(ApplyEvent(event, expected));
      }
    }
    for (auto& [path, size] : follower_) {
      if (size == kUnreadSize && expected.contains(path)) size = expected.at(path);
    }
    ASSERT_EQ(follower_, expected);
  }

  TestShard shard_;
  std::mt19937 random_;
  InodeId root_;
  std::array<std::optional<TestTransaction>, 2> transactions_;
  uint64_t last_size_ = 0;
  Tree follower_;
  std::optional<ChangeCursor> cursor_;
};

TEST(ChangeFeedModelTest, FollowerEqualsTheVolumeAfterEveryCommit) {
  size_t gap_count = 0;
  size_t commit_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    FeedModel model(seed);
    for (int step = 0; step < kStepCount; ++step) ASSERT_NO_FATAL_FAILURE(model.RunStep()) << "seed " << seed;
    gap_count += model.gap_count;
    commit_count += model.commit_count;
  }
  EXPECT_GT(gap_count, 0);
  EXPECT_LT(gap_count, commit_count / 4) << "a gap at every commit would also satisfy the follower";
}

}  // namespace
}  // namespace rowan
