// Random transactions beside other changes, snapshots, compaction, reclamation and restarts, against a model of trees.
#include <random>

#include "unit/volume/test_transactions.h"
#include "volume/map/keys.h"

namespace rowan {
namespace {

// All data is aligned to units, each of which has one random token. A chunk has four.
constexpr uint32_t kUnitBytes = 64 * kKiB;

struct Node {
  bool operator==(const Node& other) const {
    return std::tie(mode, user_id, xattr, entries, size, units) ==
           std::tie(other.mode, other.user_id, other.xattr, other.entries, other.size, other.units);
  }

  uint32_t mode = 0;
  uint32_t user_id = 0;
  std::string xattr;
  std::map<std::string, InodeId> entries;
  uint64_t size = 0;                   // In units.
  std::map<uint64_t, uint64_t> units;  // From the index to the token.
  uint64_t revision = 0;               // Of a file, including its links.
};

// By untagged inode. It has only the nodes that have a link.
using Tree = std::map<InodeId, Node>;

void ListDescendants(const Tree& tree, InodeId id, std::set<InodeId>& ids) {
  if (!tree.contains(id) || !ids.insert(id).second) return;
  for (const auto& [name, child] : tree.at(id).entries) ListDescendants(tree, child, ids);
}

std::set<InodeId> ListDescendants(const Tree& tree, InodeId id) {
  std::set<InodeId> ids;
  ListDescendants(tree, id, ids);
  return ids;
}

Tree GetSubtree(const Tree& tree, InodeId root) {
  Tree subtree;
  for (const InodeId id : ListDescendants(tree, root)) subtree[id] = tree.at(id);
  return subtree;
}

std::vector<InodeId> ListParents(const Tree& tree, InodeId id) {
  std::vector<InodeId> parents;
  for (const auto& [parent, node] : tree) {
    for (const auto& [name, child] : node.entries) {
      if (child == id) parents.push_back(parent);
    }
  }
  return parents;
}

struct ModelTransaction : TestTransaction {
  Tree base;
  Tree own;
  bool is_committing = false;
};

struct MergeResult {
  Tree tree;
  bool has_conflict = false;
  // A link of a changed file has left the root; or a moved directory, or one above a change, has lost its owner or a w
  // or x bit, or has a new ancestor that lacks an x bit.
  bool may_conflict = false;
};

InodeId FindEntry(const Node& directory, const std::string& name) {
  const auto found = directory.entries.find(name);
  return found != directory.entries.end() ? found->second : InodeId();
}

// Returns false after a conflict.
bool MergeDirectory(const Node& base, const Node& own, Node& live) {
  const bool has_own_permissions =
      std::tie(own.mode, own.user_id, own.xattr) != std::tie(base.mode, base.user_id, base.xattr);
  if (has_own_permissions &&
      std::tie(live.mode, live.user_id, live.xattr) != std::tie(base.mode, base.user_id, base.xattr)) {
    return false;
  }
  if (has_own_permissions) {
    std::tie(live.mode, live.user_id, live.xattr) = std::tie(own.mode, own.user_id, own.xattr);
  }
  std::map<std::string, InodeId> names = own.entries;
  names.insert(base.entries.begin(), base.entries.end());
  for (const auto& [name, unused] : names) {
    const InodeId child = FindEntry(own, name);
    if (child == FindEntry(base, name)) continue;
    if (FindEntry(live, name) != FindEntry(base, name)) return false;
    child ? static_cast<void>(live.entries[name] = child) : static_cast<void>(live.entries.erase(name));
  }
  return true;
}

// Whether the directory `id` has been moved below one that a user who could search its former parent may not search.
bool HasRestrictedNewAncestor(const Tree& base, const Tree& live, InodeId id) {
  const std::vector<InodeId> former_parents = ListParents(base, id);
  if (former_parents == ListParents(live, id)) return false;
  const Node& former = base.at(former_parents.at(0));
  return std::ranges::any_of(live, [&](const auto& entry) {
    const auto& [ancestor_id, ancestor] = entry;
    const bool is_equivalent = ancestor.user_id == former.user_id && (former.mode & ~ancestor.mode & 0111) == 0;
    return (ancestor.mode & 0111) != 0111 && !is_equivalent && ListDescendants(live, ancestor_id).contains(id) &&
           !ListDescendants(base, ancestor_id).contains(id);
  });
}

MergeResult Merge(const ModelTransaction& transaction, const Tree& live) {
  const Tree& own = transaction.own;
  const InodeId root = RemoveBranchTag(transaction.root);
  MergeResult result{live};
  std::set<InodeId> changed_directories;
  std::set<InodeId> changed_files;
  for (const auto& [id, node] : own) {
    if (!transaction.base.contains(id)) result.tree[id] = node;
  }
  for (const auto& [id, base] : transaction.base) {
    const bool is_removed = !own.contains(id);
    if (!is_removed && own.at(id) == base && own.at(id).revision == base.revision) continue;
    if (!live.contains(id)) return {.has_conflict = true};
    Node& merged = result.tree[id];
    if (!S_ISDIR(base.mode)) {
      result.has_conflict |= merged.revision != base.revision;
      if (!is_removed) merged = own.at(id), changed_files.insert(id);
    } else if (is_removed) {
      result.has_conflict |= !(merged == base);
    } else {
      result.has_conflict |= !MergeDirectory(base, own.at(id), merged);
      changed_directories.insert(id);
    }
    if (is_removed) result.tree.erase(id);
  }
  const std::set<InodeId> descendants = ListDescendants(result.tree, root);
  result.has_conflict |= !std::ranges::includes(descendants, changed_directories);
  for (const InodeId id : changed_files) {
    const std::vector<InodeId> parents = ListParents(own, id);
    const bool has_left = std::ranges::any_of(parents, [&](InodeId parent) { return !descendants.contains(parent); });
    (parents.size() == 1 && ListDescendants(own, root).contains(id) ? result.has_conflict : result.may_conflict) |=
        has_left;
  }
  changed_files.merge(changed_directories);
  for (const auto& [id, base] : transaction.base) {
    if (!S_ISDIR(base.mode) || !live.contains(id)) continue;
    const bool has_restricted_new_ancestor = HasRestrictedNewAncestor(transaction.base, live, id);
    const bool is_restricted = live.at(id).user_id != base.user_id || (base.mode & ~live.at(id).mode & 0333) != 0;
    if (!is_restricted && !has_restricted_new_ancestor) continue;
    result.may_conflict |= own.contains(id) && ListParents(own, id) != ListParents(transaction.base, id);
    result.may_conflict |= std::ranges::any_of(ListDescendants(result.tree, id),
                                               [&](InodeId descendant) { return changed_files.contains(descendant); });
  }
  return result;
}

class TransactionModelTest : public testing::TestWithParam<int> {
 protected:
  uint64_t Draw(uint64_t count) { return random_() % count; }
  template <typename Range>
  auto DrawFrom(const Range& range) {
    return *std::next(range.begin(), Draw(range.size()));
  }
  std::string DrawName() { return std::string(1, 'a' + Draw(5)); }

  // Also compares the link counts and the allocated bytes.
  void ReadNode(const TestView& view, InodeId id, Tree& tree, std::map<InodeId, int64_t>& missing_links) {
    const auto [position, is_new] = tree.try_emplace(RemoveBranchTag(id));
    --missing_links[id];
    if (!is_new) return;
    Node& node = position->second;
    const Result<Attributes> attributes = view.RunQuery(GetAttributesQuery{id});
    ASSERT_EQ(attributes.status(), Status());
    node.mode = attributes->mode;
    node.user_id = attributes->user_id;
    if (const Result<std::string> xattr = view.RunQuery(GetXattrQuery{id, "user.a"}); xattr.ok()) node.xattr = *xattr;
    if (S_ISDIR(node.mode)) {
      uint32_t link_count = 2;
      for (const DirectoryEntry& entry : view.ListDirectory(id)) {
        node.entries[entry.name] = RemoveBranchTag(entry.attributes.inode);
        ASSERT_EQ(GetBranchTag(entry.attributes.inode), GetBranchTag(id));
        link_count += S_ISDIR(entry.attributes.mode);
        if (S_ISDIR(entry.attributes.mode)) {
          EXPECT_EQ(view.RunQuery(LookupQuery{entry.attributes.inode, ".."})->inode, id);
        }
        ReadNode(view, entry.attributes.inode, tree, missing_links);
      }
      EXPECT_EQ(attributes->link_count, link_count);
      missing_links.erase(id);
      return;
    }
    missing_links[id] += attributes->link_count;
    node.size = attributes->size / kUnitBytes;
    for (const Extent& extent : view.ListExtents(id)) {
      const std::vector<uint64_t> tokens = ReadTokens(extent.source);
      for (size_t index = 0; index < tokens.size(); ++index) {
        node.units[extent.file_offset / kUnitBytes + index] = tokens[index];
      }
    }
  }

  std::vector<uint64_t> ReadTokens(const ObjectRange& range) {
    const auto object = objects_.find(range.object.sequence);
    if (object == objects_.end()) {
      ADD_FAILURE() << "object " << range.object.sequence << " has been deleted";
      return {};
    }
    const auto first = object->second.begin() + range.offset / kUnitBytes;
    return {first, first + range.length / kUnitBytes};
  }

  void ExpectTree(const Tree& expected, InodeId root, Version snapshot = {}) {
    Tree tree;
    std::map<InodeId, int64_t> missing_links;
    ReadNode(shard_.GetView(snapshot), root, tree, missing_links);
    ASSERT_TRUE(tree == GetSubtree(expected, RemoveBranchTag(root))) << "root " << root.value();
    if (RemoveBranchTag(root) != kRootInode) return;
    for (const auto& [id, count] : missing_links) EXPECT_EQ(count, 0) << "inode " << id.value();
  }

  void CheckAllViews() {
    ExpectTree(live_, kRootInode);
    for (const ModelTransaction& transaction : transactions_) ExpectTree(transaction.own, transaction.root);
    for (const auto& [version, snapshot] : snapshots_) ExpectTree(snapshot.second, kRootInode, version);
    EXPECT_EQ(shard_.CheckMap().defect_count, 0);
  }

  StoredRange MakePayload(uint64_t unit_count) {
    const StoredRange payload = shard_.MakePayload(unit_count * kUnitBytes);
    std::vector<uint64_t>& tokens = objects_[payload.range.object.sequence];
    while (tokens.size() < unit_count) tokens.push_back(random_());
    return payload;
  }

  static void DropLink(Tree& tree, InodeId id, uint64_t revision) {
    tree.at(id).revision = S_ISDIR(tree.at(id).mode) ? 0 : revision;
    if (ListParents(tree, id).empty()) tree.erase(id);
  }

  void CreateNode(Tree& tree, BranchTag tag, InodeId directory, const std::string& name, uint32_t mode) {
    const auto result = shard_.Mutate(CreateInode{AddBranchTag(tag, directory), name, mode, 0, uint32_t(1 + Draw(3))});
    if (!result.ok()) return;
    const InodeId id = RemoveBranchTag(result->attributes->inode);
    tree[id].mode = mode;
    tree[id].user_id = result->attributes->user_id;
    tree[directory].entries[name] = id;
  }

  // The model follows the operations that succeed; other tests check which do.
  void ChangeTree(Tree& tree, InodeId root) {
    const BranchTag tag = GetBranchTag(root);
    std::vector<InodeId> directories;
    std::vector<InodeId> files;
    for (const InodeId id : ListDescendants(tree, RemoveBranchTag(root))) {
      (S_ISDIR(tree.at(id).mode) ? directories : files).push_back(id);
    }
    const auto mutate = [&](Operation operation) { return shard_.Mutate(std::move(operation)).ok(); };
    const auto map = [&](InodeId id) { return AddBranchTag(tag, id); };
    const uint64_t revision = ++last_revision_;
    const InodeId directory = DrawFrom(directories);
    const std::string name = DrawName();
    const InodeId child = FindEntry(tree.at(directory), name);
    const uint64_t choice = Draw(files.empty() ? 9 : 20);
    if (choice < 4) return CreateNode(tree, tag, directory, name, choice < 2 ? S_IFDIR | 0755 : S_IFREG | 0644);
    if (choice < 6) {
      if (!child || !mutate(RemoveEntry{map(directory), name, S_ISDIR(tree.at(child).mode)})) return;
      tree[directory].entries.erase(name);
      return DropLink(tree, child, revision);
    }
    if (choice < 9) {
      const InodeId target_directory = DrawFrom(directories);
      const std::string target_name = DrawName();
      const InodeId replaced = FindEntry(tree.at(target_directory), target_name);
      if (!mutate(RenameEntry{map(directory), name, map(target_directory), target_name}) || child == replaced) return;
      tree[directory].entries.erase(name);
      tree[target_directory].entries[target_name] = child;
      if (!S_ISDIR(tree[child].mode)) tree[child].revision = revision;
      if (replaced) DropLink(tree, replaced, revision);
      return;
    }
    const InodeId id = choice < 11 && Draw(2) == 0 ? directory : DrawFrom(files);
    Node node = tree.at(id);
    bool is_changed = false;
    if (choice == 9) {
      node.mode = (node.mode & S_IFMT) | Draw(0777);
      node.user_id = 1 + Draw(3);
      is_changed = mutate(SetAttributes{.inode = map(id), .mode = node.mode, .user_id = node.user_id});
    } else if (choice == 10) {
      is_changed = mutate(SetXattr{map(id), "user.a", node.xattr = std::to_string(revision)});
    } else if (choice == 11) {
      is_changed = mutate(CreateLink{map(id), map(directory), name});
      if (is_changed) tree[directory].entries[name] = id;
    } else if (choice < 14) {
      node.size = Draw(2) == 0 ? 0 : Draw(node.size + 8);
      node.units.erase(node.units.lower_bound(node.size), node.units.end());
      is_changed = mutate(SetAttributes{.inode = map(id), .size = node.size * kUnitBytes});
    } else {
      is_changed = WriteUnits(map(id), node);
    }
    if (!is_changed) return;
    node.revision = S_ISDIR(node.mode) ? 0 : revision;
    tree[id] = std::move(node);
  }

  // A few files get enough chunks for their truncation to leave a ChunkRemoval.
  bool WriteUnits(InodeId file, Node& node) {
    const bool is_large = Draw(10) == 0;
    for (uint64_t part = 0; part < (is_large ? 3 : 1); ++part) {
      const uint64_t first_unit = is_large ? part * 64 : Draw(node.size + 4);
      const StoredRange payload = MakePayload(is_large ? 64 : 1 + Draw(8));
      WriteData write{file, first_unit * kUnitBytes, /*is_append=*/false, payload};
      write.closes_file = true;
      if (!shard_.Mutate(write).ok()) return false;
      uint64_t unit = first_unit;
      for (const uint64_t token : ReadTokens(payload.range)) node.units[unit++] = token;
      node.size = std::max(node.size, unit);
    }
    return true;
  }

  void BeginTransactionAtRandom() {
    const InodeId directory = Draw(3) == 0 ? kRootInode : DrawFrom(live_).first;
    const Result<MutationResult> result = shard_.Mutate(BeginTransaction{directory});
    if (!result.ok()) return;
    ModelTransaction& transaction = transactions_.emplace_back(
        ModelTransaction{{TransactionId(result->version.value()), result->attributes->inode}, live_, live_});
    // More than one step of the merge can take.
    if (Draw(20) > 0 || live_.size() > 100) return;
    for (int index = 0; index < 600; ++index) {
      CreateNode(transaction.own, GetBranchTag(transaction.root), directory, fmt::format("bulk{}", index),
                 S_IFIFO | 0644);
    }
  }

  void RemoveBulkFiles() {
    for (auto& [directory, node] : live_) {
      std::erase_if(node.entries, [&, directory](const auto& entry) {
        return entry.first.starts_with("bulk") && shard_.Mutate(RemoveEntry{directory, entry.first}).ok() &&
               (live_.at(entry.second).revision = ++last_revision_) > 0;
      });
    }
    live_ = GetSubtree(live_, kRootInode);
  }

  void AdvanceCommitAndModel() {
    const std::optional<volume::NextCommitStep> step = shard_.state->transactions().FindNextStep(kVolume);
    if (!step) return;
    const auto transaction = std::ranges::find(transactions_, step->root, &ModelTransaction::root);
    const MergeResult expected = Merge(*transaction, live_);
    ASSERT_TRUE(AdvanceCommit(shard_, /*allows_single_entry=*/Draw(2) == 0));
    const TransactionInfo info = GetInfo(shard_, *transaction);
    if (info.state == TransactionState::kCommitted) {
      transactions_.erase(transaction);
    } else if (info.state == TransactionState::kOpen) {
      ++refusal_count_;
      transaction->is_committing = false;
      ASSERT_TRUE(expected.has_conflict || expected.may_conflict || was_validated_in_steps_)
          << DescribeRefusal(info).message;
      if (Draw(4) > 0) Abort(transaction);
    } else if (shard_.state->transactions().FindNextStep(kVolume)->command.phase == volume::CommitPhase::kNotifying) {
      ++commit_count_;
      ASSERT_FALSE(expected.has_conflict);
      live_ = expected.tree;
    }
    // A conflict that an earlier step has found may have ended since.
    const auto next = shard_.state->transactions().FindNextStep(kVolume);
    was_validated_in_steps_ = next && next->command.request_version == step->command.request_version;
    ExpectTree(live_, kRootInode);
  }

  void Abort(std::vector<ModelTransaction>::iterator transaction) {
    ASSERT_EQ(shard_.Mutate(AbortTransaction{transaction->id}).status(), Status());
    EXPECT_EQ(shard_.RunQuery(GetAttributesQuery{transaction->root}).code(), ErrorCode::kStale);
    transactions_.erase(transaction);
  }

  void ChangeSnapshots() {
    if (snapshots_.size() >= 3) {
      const auto [version, snapshot] = DrawFrom(snapshots_);
      shard_.DeleteSnapshot(snapshot.first);
      snapshots_.erase(version);
      return;
    }
    const std::string name = std::to_string(++last_revision_);
    const Result<SnapshotInfo> snapshot = shard_.Apply(CreateSnapshotCommand{kGroup, kVolume, name});
    if (snapshot.ok()) snapshots_[snapshot->version] = {name, live_};
  }

  void RelocateFile() {
    const InodeId file = DrawFrom(live_).first;
    if (!S_ISREG(live_.at(file).mode)) return;
    CompactionCandidate candidate{file};
    std::vector<uint64_t> tokens;
    for (const Extent& extent : shard_.GetView().ListExtents(file)) {
      if (tokens.size() * kUnitBytes + extent.source.length > kMaxObjectBytes) break;
      std::ranges::copy(ReadTokens(extent.source), std::back_inserter(tokens));
      candidate.extents.push_back(extent);
    }
    if (tokens.empty()) return;
    std::ignore = shard_.Relocate(candidate);
    objects_[shard_.last_object_sequence] = tokens;
  }

  void DeleteDeadObjects() {
    shard_.SealObjects();
    ForgetObjects command;
    for (const DeadObject& dead : shard_.state->garbage().ListDeadObjects(SIZE_MAX)) {
      objects_.erase(dead.object.sequence);
      command.objects.push_back(dead.object);
    }
    ASSERT_TRUE(shard_.Apply(command).ok());
  }

  void RunRandomStep() {
    const uint64_t choice = Draw(100);
    const auto transaction = transactions_.begin() + (transactions_.empty() ? 0 : Draw(transactions_.size()));
    const bool is_open = transaction != transactions_.end() && !transaction->is_committing;
    if (choice < 12) {
      ChangeTree(live_, kRootInode);
    } else if (choice < 60) {
      if (is_open) ChangeTree(transaction->own, transaction->root);
    } else if (choice < 66) {
      if (transactions_.size() < 3) BeginTransactionAtRandom();
    } else if (choice < 71) {
      if (is_open) transaction->is_committing = shard_.Mutate(CommitTransaction{transaction->id}).ok();
    } else if (choice < 72) {
      if (is_open) Abort(transaction);
    } else if (choice < 85) {
      AdvanceCommitAndModel();
    } else if (choice < 87) {
      ChangeSnapshots();
    } else if (choice < 91) {
      RelocateFile();
    } else if (choice < 93) {
      shard_.FreeInodes();
      RemoveBulkFiles();
    } else if (choice < 95) {
      ASSERT_TRUE(shard_.Apply(ReclaimRecords()).ok());
    } else if (choice < 97) {
      ASSERT_TRUE(shard_.Apply(DeleteBranchRecordsCommand{kVolume}).ok());
    } else if (choice < 99) {
      DeleteDeadObjects();
      CheckAllViews();
    } else {
      shard_.Reopen();
    }
  }

  void EndAllTransactions() {
    while (!HasFailure() && shard_.state->transactions().FindNextStep(kVolume)) AdvanceCommitAndModel();
    while (!HasFailure() && !transactions_.empty()) Abort(transactions_.begin());
    DeleteEndedBranches(shard_);
  }

  // Only the live files' data may be left, and be charged.
  void ExpectNoLeaks() {
    for (const auto& [version, snapshot] : std::exchange(snapshots_, {})) shard_.DeleteSnapshot(snapshot.first);
    shard_.ReclaimAll();
    shard_.FreeInodes();
    shard_.ReclaimAll();
    DeleteDeadObjects();
    CheckAllViews();
    uint64_t live_bytes = 0;
    std::map<uint32_t, uint64_t> bytes_by_user;
    for (const auto& [id, node] : live_) {
      live_bytes += node.units.size() * kUnitBytes;
      if (!node.units.empty()) bytes_by_user[shard_.GetAttributes(id).user_id] += node.units.size() * kUnitBytes;
    }
    const VolumeUsage usage = *shard_.RunQuery(GetUsageQuery());
    EXPECT_EQ(usage.used_bytes, live_bytes);
    EXPECT_EQ(usage.inode_count, live_.size());
    EXPECT_EQ(shard_.state->queries().GetVolumeSummary(kVolume)->referenced_bytes, live_bytes);
    const UserQuotaPage quotas = *shard_.state->queries().MeasureSpace(ListUserQuotasRequest{kGroup, kVolume});
    std::map<uint32_t, uint64_t> charged_bytes;
    for (const auto& [user_id, quota] : quotas.users) charged_bytes[user_id] = quota.used_bytes;
    EXPECT_EQ(charged_bytes, bytes_by_user);
    shard_.Reopen();
    for (const volume::VolumeTable table : {volume::VolumeTable::kBranchRecords,
                                            volume::VolumeTable::kBranchAuditRecords, volume::VolumeTable::kHistory}) {
      EXPECT_EQ(shard_.disk.CountKeys(volume::MakeVolumeKey(kVolume, table)), 0);
    }
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  TestShard shard_{{.cache_bytes = GetParam() % 2 == 0 ? 4 * kKiB : kMiB}};
  Tree live_{{kRootInode, {S_IFDIR | 0755}}};
  std::vector<ModelTransaction> transactions_;
  std::map<Version, std::pair<std::string, Tree>> snapshots_;
  std::map<uint64_t, std::vector<uint64_t>> objects_;  // The tokens of those that exist, by sequence.
  uint64_t last_revision_ = 0;
  bool was_validated_in_steps_ = false;
  int commit_count_ = 0;
  int refusal_count_ = 0;
};

TEST_P(TransactionModelTest, ViewsMatchTheModelAndReplicasAgree) {
  // It has another cache size, never restarts and answers no query.
  TestShard replica;
  shard_.on_command = [&](const ShardCommand& command) { replica.state->Apply(command); };
  if (GetParam() % 3 == 0) shard_.AddQueryReplica();
  constexpr int kStepCount = 2000;
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (step == kStepCount / 2) ASSERT_TRUE(shard_.Apply(SetUserQuotaCommand{kGroup, kVolume, {}, 1024 * kGiB}).ok());
    RunRandomStep();
  }
  EndAllTransactions();
  if (!HasFailure()) ExpectNoLeaks();
  EXPECT_EQ(shard_.CheckMap().digest, replica.CheckMap().digest);
  EXPECT_GT(commit_count_, 0);
  EXPECT_GT(refusal_count_, 0);
  shard_.on_command = nullptr;
}

INSTANTIATE_TEST_SUITE_P(Seeds, TransactionModelTest, testing::Range(0, 12));

}  // namespace
}  // namespace rowan
