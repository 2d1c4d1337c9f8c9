// Random changes, transactions, snapshots, composite snapshots, reverts, compaction and deletions in a family of
// clones. Every view must equal its model, on the shard and on a replica, and must name no dead object. A composite
// snapshot must have all or nothing of each transaction. In the end no object may be left.
#include <random>
#include <ranges>

#include "unit/volume/test_branches.h"

namespace rowan {
namespace {

constexpr uint32_t kUnitBytes = 64 * kKiB;
constexpr char kXattrName[] = "user.tag";

struct Node {
  bool is_directory = false;
  std::vector<uint64_t> units;  // The tag of the write that each has, or 0 for a hole.
  std::string xattr;

  bool operator==(const Node&) const = default;
};

bool IsAtOrBelow(const std::string& path, const std::string& prefix) {
  return path == prefix || path.starts_with(prefix + "/");
}

std::string GetParent(const std::string& path) { return path.substr(0, path.rfind('/')); }
std::string GetName(const std::string& path) { return path.substr(path.rfind('/') + 1); }

using Content = std::map<std::string, Node>;

// The path of the root is "".
struct Tree {
  Content GetContent() const {
    Content content;
    for (const auto& [path, inode] : inodes) content[path] = nodes.at(inode);
    return content;
  }

  // The inode at `path`, with its content.
  std::optional<std::pair<InodeId, Node>> Find(const std::string& path) const {
    const auto found = inodes.find(path);
    return found != inodes.end() ? std::optional(std::pair(found->second, nodes.at(found->second))) : std::nullopt;
  }

  std::map<std::string, InodeId> inodes{{"", kRootInode}};
  std::map<InodeId, Node> nodes{{kRootInode, {.is_directory = true}}};
};

struct SnapshotModel {
  Version version;
  Tree tree;
  bool is_released = false;  // It is frozen, and the replica has it.
};

struct TransactionModel {
  Tree before;
  Tree after;
};

MapOptions MakeOptions(uint64_t seed, size_t cache_bytes) {
  MapOptions options{.cache_bytes = cache_bytes, .page_record_count = 1 + seed % 7};
  if (seed % 3 == 0) options.list_bounds = {2, 2};
  return options;
}

struct VolumeModel {
  VolumeId source;
  SessionId session;
  Tree tree;
  std::map<std::string, SnapshotModel> snapshots;
  bool is_purged = false;
  std::vector<TransactionModel> transactions;  // Since the last revert.
};

class CloneModel : public TestShard {
 public:
  explicit CloneModel(uint64_t seed)
      : TestShard(MakeOptions(seed, seed % 2 == 0 ? 4 * kKiB : 16 * kMiB)),
        random_(seed),
        follower_(MakeOptions(seed, 64 * kKiB)) {
    volumes_[kVolume].session = session;
    on_command = [this](const ShardCommand& command) { follower_.state->Apply(command); };
    follower_.time = time;
  }

  // Only transactions and releases, in a small tree, so that they often meet.
  void RunReleases(size_t step_count) {
    VolumeModel& volume = volumes_.at(kVolume);
    std::string base_name;
    for (size_t step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("step {}", step));
      const std::string name = std::to_string(++last_tag_);
      if (step % 12 == 0) {
        TakeSnapshot(kVolume, base_name = name, /*is_released=*/true);
      } else if (const uint64_t choice = Draw(6); choice < 2) {
        RunTransaction(kVolume);
      } else if (choice == 2) {
        ChangeTree(kVolume);
      } else {
        Compose(kVolume, volume.snapshots.at(base_name), name, /*changes_volume=*/false);
        if (volume.snapshots.contains(name) && Draw(2) == 0) base_name = name;
      }
    }
    CheckAll();
  }

  void Run(size_t step_count, bool builds_chain) {
    for (size_t step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("step {}", step));
      RunStep(builds_chain ? last_volume_ : DrawVolume(), builds_chain);
      if (step % 20 == 0) CheckAll();
    }
    CheckAll();
    PurgeAll();
  }

  static inline size_t composite_count = 0;
  static inline size_t whole_transaction_count = 0;  // That composite snapshots have added.
  static inline size_t max_generation = 0;

 private:
  uint64_t Draw(uint64_t count) { return random_() % count; }
  auto& DrawFrom(auto& map) { return *std::next(map.begin(), Draw(map.size())); }

  VolumeId DrawVolume() {
    while (true) {
      if (const auto& [id, volume] = DrawFrom(volumes_); !volume.is_purged) return id;
    }
  }

  std::string DrawNewPath(const Tree& tree) {
    std::string parent = DrawFrom(tree.inodes).first;
    if (!tree.nodes.at(tree.inodes.at(parent)).is_directory) parent = GetParent(parent);
    return parent + "/" + static_cast<char>('a' + Draw(5));
  }

  InodeId Map(InodeId inode) const { return branch_ ? AddBranchTag(branch_, inode) : inode; }

  MutationResult MutateVolume(VolumeId id, Operation operation) {
    Mutation mutation = MakeMutation(std::move(operation));
    mutation.volume = id;
    mutation.session = volumes_.at(id).session;
    const Result<MutationResult> result = Commit(std::move(mutation));
    EXPECT_EQ(result.status(), Status());
    return result.ok() ? *result : MutationResult{.attributes = Attributes()};
  }

  StoredRange MakeObject(VolumeId id, std::vector<uint64_t> tags) {
    StoredRange payload = MakePayload(tags.size() * kUnitBytes);
    payload.range.object.volume = id;
    objects_[payload.range.object] = std::move(tags);
    return payload;
  }

  void ChangeFile(VolumeId id, InodeId inode) {
    Tree& tree = volumes_.at(id).tree;
    std::vector<uint64_t>& units = tree.nodes.at(inode).units;
    const auto write_units = [&](uint64_t index, const std::vector<uint64_t>& tags) {
      units.resize(std::max(units.size(), index + tags.size()));
      std::ranges::copy(tags, units.begin() + index);
    };
    const auto write_object = [&](uint64_t index, size_t count) {
      std::vector<uint64_t> tags(count);
      for (uint64_t& tag : tags) tag = ++last_tag_;
      MutateVolume(id, WriteData{Map(inode), index * kUnitBytes, false, MakeObject(id, tags)});
      committed_objects_.insert({id, generation, last_object_sequence, PlacementGroupId(5)});
      write_units(index, tags);
    };
    const uint64_t choice = Draw(20);
    const auto& [other, other_node] = DrawFrom(tree.nodes);
    if (choice == 0) {
      // So many chunks that a truncation leaves a ChunkRemoval.
      for (uint64_t index = 0; index < 192; index += 64) write_object(index, 64);
    } else if (choice < 5) {
      units.resize(Draw(12));
      MutateVolume(id, SetAttributes{.inode = Map(inode), .size = units.size() * kUnitBytes});
    } else if (choice < 8 && other != inode && !other_node.units.empty()) {
      const size_t count = std::min<size_t>(other_node.units.size(), 6);
      MutateVolume(id, CopyRange{Map(other), {0, count * kUnitBytes}, Map(inode), kUnitBytes});
      write_units(1, {other_node.units.begin(), other_node.units.begin() + count});
    } else {
      write_object(Draw(10), 1 + Draw(8));
    }
    MutateVolume(id, CloseFile{Map(inode)});
  }

  void ChangeTree(VolumeId id) { ChangeTree(id, Draw(20)); }

  void ChangeTree(VolumeId id, uint64_t choice) {
    Tree& tree = volumes_.at(id).tree;
    const auto [path, inode] = DrawFrom(tree.inodes);
    const bool is_directory = tree.nodes.at(inode).is_directory;
    const std::string new_path = DrawNewPath(tree);
    const InodeId new_parent = Map(tree.inodes.at(GetParent(new_path)));
    const bool is_free = !tree.inodes.contains(new_path);
    const auto is_below = [&](const auto& entry) { return entry.first.starts_with(path + "/"); };
    if (choice < 5 && is_free) {
      const uint32_t mode = choice < 2 ? S_IFDIR : S_IFREG;
      tree.inodes[new_path] =
          RemoveBranchTag(MutateVolume(id, CreateInode{new_parent, GetName(new_path), mode}).attributes->inode);
      tree.nodes[tree.inodes[new_path]] = {.is_directory = mode == S_IFDIR};
    } else if (choice == 5 && is_free && !is_directory) {
      MutateVolume(id, CreateLink{Map(inode), new_parent, GetName(new_path)});
      tree.inodes[new_path] = inode;
    } else if (choice == 6 && is_free && !IsAtOrBelow(new_path, path)) {
      MutateVolume(id, RenameEntry{Map(tree.inodes.at(GetParent(path))), GetName(path), new_parent, GetName(new_path)});
      for (const auto& [old_path, moved] : std::map(tree.inodes)) {
        if (!IsAtOrBelow(old_path, path)) continue;
        tree.inodes.erase(old_path);
        tree.inodes[new_path + old_path.substr(path.size())] = moved;
      }
    } else if (choice < 10 && !path.empty() && std::ranges::none_of(tree.inodes, is_below)) {
      MutateVolume(id, RemoveEntry{Map(tree.inodes.at(GetParent(path))), GetName(path), is_directory});
      tree.inodes.erase(path);
      if (std::ranges::count(tree.inodes | std::views::values, inode) == 0) tree.nodes.erase(inode);
    } else if (choice == 10) {
      MutateVolume(id, SetXattr{Map(inode), kXattrName, tree.nodes.at(inode).xattr = std::to_string(++last_tag_)});
    } else if (!is_directory) {
      ChangeFile(id, inode);
    }
  }

  // Links and renames are frequent, because they change names and leave the content as it is.
  void RunTransaction(VolumeId id) {
    VolumeModel& volume = volumes_.at(id);
    const Tree before = volume.tree;
    const MutationResult begun = MutateVolume(id, BeginTransaction{kRootInode});
    branch_ = GetBranchTag(begun.attributes->inode);
    for (uint64_t count = 2 + Draw(5); count > 0; --count) ChangeTree(id, Draw(2) == 0 ? 5 + Draw(2) : Draw(13));
    branch_ = BranchTag();
    const TransactionId transaction(begun.version.value());
    MutateVolume(id, CommitTransaction{transaction});
    const bool allows_single_entry = Draw(4) > 0;
    while (std::optional<volume::NextCommitStep> step = state->transactions().FindNextStep(id)) {
      step->command.may_publish &= allows_single_entry || step->command.phase == volume::CommitPhase::kPublishing;
      ASSERT_TRUE(Apply(step->command).ok());
    }
    const Result<Answer> answer =
        state->queries().AnswerQuery({{id}, Version(), ListTransactionsQuery{transaction}}).answer;
    ASSERT_EQ(std::get<TransactionList>(*answer).transactions.at(0).state, TransactionState::kCommitted);
    while (state->transactions().FindEndedRoot(id)) ASSERT_TRUE(Apply(DeleteBranchRecordsCommand{id}).ok());
    volume.transactions.push_back({before, volume.tree});
  }

  // It examines the paths that only `transaction` has changed between `base` and `source`.
  static void CheckAllOrNothing(const TransactionModel& transaction, const Tree& base, const Tree& source,
                                const Tree& composite) {
    std::set<std::string> added_paths;
    std::set<std::string> missing_paths;
    for (const Tree* tree : {&transaction.before, &transaction.after}) {
      for (const std::string& path : tree->inodes | std::views::keys) {
        const auto before = transaction.before.Find(path);
        const auto after = transaction.after.Find(path);
        if (before == after || base.Find(path) != before || source.Find(path) != after) continue;
        (composite.Find(path) == before ? missing_paths : added_paths).insert(path);
      }
    }
    whole_transaction_count += !added_paths.empty();
    ASSERT_TRUE(added_paths.empty() || missing_paths.empty())
        << "it has the change of " << *added_paths.begin() << ", but not of " << *missing_paths.begin();
  }

  void Reclaim() {
    for (const VolumeId id : state->queries().ListVolumes()) {
      EXPECT_TRUE(Apply(FreeUnlinkedInodes{id, state->queries().GetVolumeSummary(id)->version}).ok());
    }
    for (uint64_t count = Draw(4); count > 0; --count) EXPECT_TRUE(Apply(ReclaimRecords()).ok());
  }

  void Compact() {
    SealObjects();
    while (const auto candidates =
               state->garbage().FindPeriodicCandidates({.store_fill = 0.9, .may_duplicate = true})) {
      for (const CompactionCandidate& candidate : *candidates) {
        std::vector<uint64_t> tags;
        const VolumeId id = candidate.extents.front().source.object.volume;
        for (const Extent& extent : candidate.extents) {
          EXPECT_EQ(extent.source.object.volume, id);
          std::ranges::copy(GetTags(extent), std::back_inserter(tags));
        }
        CommitCommand command = MakeCommit();
        command.relocations = {{candidate.inode, candidate.extents, MakeObject(id, tags)}};
        if (Apply(command)->relocation_results.at(0).ok()) {
          committed_objects_.insert(command.relocations[0].payload.range.object);
        }
      }
    }
  }

  void FinishRevert(VolumeId id) {
    for (const volume::BackupState* backup = state->backups().FindState(id); backup != nullptr && backup->revert;) {
      ASSERT_TRUE(Apply(AdvanceRevertCommand{id, backup->revert->phase}).ok());
    }
  }

  void Stage(VolumeId id, SnapshotModel& snapshot) {
    const SnapshotModel& other = DrawFrom(volumes_.at(id).snapshots).second;
    const Version base = other.is_released ? other.version : Version();
    SnapshotReplica& replica = *site_.replica;
    while (!*replica.BeginSnapshot(id, base, snapshot.version)) replica.ReclaimRecords();
    ReadDifferenceRequest request{kGroup, id, base, snapshot.version};
    do {
      const DifferencePage page = *state->queries().ReadDifference(request);
      ASSERT_TRUE(replica.ApplyPage(id, page).ok());
      request.cursor = page.next_cursor;
    } while (!request.cursor.empty());
    ASSERT_EQ(replica.FinishSnapshot(id), Status());
    snapshot.is_released = true;
  }

  void TakeSnapshot(VolumeId id, const std::string& name, bool is_released) {
    VolumeModel& volume = volumes_.at(id);
    const CreateSnapshotCommand command{.volume = id, .name = name, .attempt = LogIndex(is_released ? 1 : 0)};
    volume.snapshots[name] = {Apply(command)->version, volume.tree};
    if (is_released) Stage(id, volume.snapshots[name]);
  }

  // Meanwhile all snapshots have one version, so a partial release can have the same base and source.
  void PublishDuringRevert(VolumeId id) {
    ASSERT_TRUE(Apply(AdvanceRevertCommand{id, volume::RevertPhase::kRecallingLeases}).ok());
    const std::string name = std::to_string(++last_tag_);
    TakeSnapshot(id, name, /*is_released=*/true);
    Compose(id, volumes_.at(id).snapshots.at(name), std::to_string(++last_tag_), /*changes_volume=*/false);
  }

  void Compose(VolumeId id, const SnapshotModel& base, const std::string& name, bool changes_volume = true) {
    VolumeModel& volume = volumes_.at(id);
    const Tree source = volume.tree;
    const Content live = source.GetContent();
    Content expected = base.tree.GetContent();
    std::vector<std::string> paths;
    for (uint64_t count = 1 + Draw(3); count > 0; --count) {
      const std::string& path =
          paths.emplace_back(DrawFrom(Draw(4) == 0 ? base.tree.inodes : std::as_const(volume.tree.inodes)).first);
      std::erase_if(expected, [&](const auto& entry) { return IsAtOrBelow(entry.first, path); });
      for (const auto& [live_path, node] : live) {
        if (IsAtOrBelow(live_path, path) || (live.contains(path) && IsAtOrBelow(path, live_path))) {
          expected.emplace(live_path, node);
        }
      }
    }
    const auto disturb = [&] {
      if (!changes_volume) return;
      for (int count = 0; count < 3; ++count) ChangeTree(id);
      Reclaim();
      Compact();
    };
    const Result<Version> composite = ComposeSnapshot(*this, id, name, base.version, paths, disturb);
    if (!composite.ok()) {
      ASSERT_TRUE(composite.code() == ErrorCode::kNotPermitted || composite.code() == ErrorCode::kNotDirectory)
          << composite.status().message;
      return;
    }
    ++composite_count;
    SnapshotModel& snapshot = volume.snapshots[name] = {*composite, ReadTree({id, *composite})};
    ASSERT_TRUE(snapshot.tree.GetContent() == expected);
    for (const TransactionModel& transaction : volume.transactions) {
      CheckAllOrNothing(transaction, base.tree, source, snapshot.tree);
    }
    Stage(id, snapshot);
  }

  void Clone(VolumeId source, const SnapshotModel* snapshot) {
    const VolumeId id = ++last_volume_;
    for (int count = 0; count < 2; ++count) {
      ASSERT_TRUE(
          Apply(CreateShardCloneCommand{kGroup, source, id, "", snapshot != nullptr ? snapshot->version : Version()})
              .ok());
    }
    volumes_[id] = {.source = source, .tree = snapshot != nullptr ? snapshot->tree : volumes_.at(source).tree};
    volumes_[id].session = MutateVolume(id, OpenSession{"host", {}, true}).session;
    size_t generation_count = 0;
    for (VolumeId next = source; next; next = volumes_.at(next).source) ++generation_count;
    max_generation = std::max(max_generation, generation_count);
  }

  // As the catalog does.
  void Purge(VolumeId id) {
    for (const Version snapshot : site_.replica->ListSnapshots(id)) site_.replica->DeleteSnapshot({id, snapshot});
    for (volumes_.at(id).is_purged = true; id && volumes_.at(id).is_purged;) {
      ASSERT_TRUE(Apply(DeleteShardVolumeCommand{kGroup, id}).ok());
      FinishRevert(id);
      if (std::ranges::count(volumes_ | std::views::values, id, &VolumeModel::source) > 0) return;
      id = volumes_.extract(id).mapped().source;
    }
  }

  void RunStep(VolumeId id, bool builds_chain) {
    VolumeModel& volume = volumes_.at(id);
    const std::string name = std::to_string(++last_tag_);
    auto* const drawn = volume.snapshots.empty() ? nullptr : &DrawFrom(volume.snapshots);
    const size_t live_count = std::ranges::count(volumes_ | std::views::values, false, &VolumeModel::is_purged);
    const uint64_t choice = Draw(100);
    if (choice < 6 && volume.snapshots.size() < 5) {
      TakeSnapshot(id, name, /*is_released=*/Draw(3) > 0);
    } else if (choice < 14 && drawn != nullptr && drawn->second.is_released) {
      Compose(id, drawn->second, name);
    } else if (choice < 18 && drawn != nullptr) {
      ASSERT_TRUE(Apply(DeleteSnapshotCommand{kGroup, id, drawn->first}).ok());
      site_.replica->DeleteSnapshot({id, drawn->second.version});
      volume.snapshots.erase(volume.snapshots.find(drawn->first));
    } else if (choice == 18 && drawn != nullptr) {
      ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, id, drawn->first, name}).ok());
      if (Draw(2) == 0) PublishDuringRevert(id);
      FinishRevert(id);
      volume.transactions.clear();
      ASSERT_TRUE(Apply(DeleteSnapshotCommand{kGroup, id, name}).ok());
      volume.tree = drawn->second.tree;
    } else if (choice >= 19 && choice < 22 && (live_count < 4 || builds_chain)) {
      Clone(id, drawn != nullptr && Draw(3) > 0 ? &drawn->second : nullptr);
      if (builds_chain && Draw(4) > 0) Purge(id);
    } else if (choice == 22 && live_count > 1 && !builds_chain) {
      Purge(id);
    } else if (choice >= 23 && choice < 29) {
      Reclaim();
      site_.ReclaimAll();
    } else if (choice == 29 || choice == 30) {
      Compact();
    } else if (choice == 31) {
      Reopen();
      site_.Reopen();
    } else if (choice >= 32 && choice < 35) {
      RunTransaction(id);
    } else {
      ChangeTree(id);
    }
  }

  std::span<const uint64_t> GetTags(const Extent& extent) const {
    return std::span(objects_.at(extent.source.object))
        .subspan(extent.source.offset / kUnitBytes, extent.source.length / kUnitBytes);
  }

  Tree ReadTree(View view, bool is_on_site = false) {
    const auto answer_query = [&](ViewQuery query) {
      query.view = view;
      return is_on_site ? site_.replica->AnswerQuery(query) : state->queries().AnswerQuery(query);
    };
    const TestView reader{answer_query};
    Tree tree;
    for (std::vector<std::string> paths{""}; !paths.empty();) {
      const std::string path = std::move(paths.back());
      paths.pop_back();
      const Attributes attributes = *reader.RunQuery(GetAttributesQuery{tree.inodes.at(path)});
      Node& node = tree.nodes[attributes.inode] = {.is_directory = S_ISDIR(attributes.mode)};
      if (attributes.has_xattrs) node.xattr = *reader.RunQuery(GetXattrQuery{attributes.inode, kXattrName});
      if (node.is_directory) {
        uint32_t link_count = 2;
        for (const DirectoryEntry& entry : reader.ListDirectory(attributes.inode)) {
          tree.inodes[paths.emplace_back(path + "/" + entry.name)] =
              reader.RunQuery(LookupQuery{attributes.inode, entry.name})->inode;
          link_count += S_ISDIR(entry.attributes.mode) ? 1 : 0;
        }
        EXPECT_EQ(attributes.link_count, link_count) << path;
        if (!path.empty()) {
          EXPECT_EQ(reader.RunQuery(LookupQuery{attributes.inode, ".."})->inode, tree.inodes.at(GetParent(path)));
        }
        continue;
      }
      node.units.resize(attributes.size / kUnitBytes);
      for (const Extent& extent : reader.ListExtents(attributes.inode)) {
        const ObjectId& object = extent.source.object;
        EXPECT_TRUE(is_on_site ? site_.replica->IsObjectReferenced(object) : !dead_objects_.contains(object)) << path;
        std::ranges::copy(GetTags(extent), node.units.begin() + extent.file_offset / kUnitBytes);
      }
    }
    return tree;
  }

  void CollectObjects() {
    SealObjects();
    ForgetObjects command;
    for (const DeadObject& dead : state->garbage().ListDeadObjects(SIZE_MAX)) command.objects.push_back(dead.object);
    dead_objects_.insert(command.objects.begin(), command.objects.end());
    ASSERT_TRUE(Apply(command).ok());
  }

  void CheckAll() {
    CollectObjects();
    for (const auto& [id, volume] : volumes_) {
      if (volume.is_purged) continue;
      SCOPED_TRACE(fmt::format("volume {}", id));
      ASSERT_TRUE(ReadTree({id}).GetContent() == volume.tree.GetContent());
      for (const auto& [name, snapshot] : volume.snapshots) {
        ASSERT_TRUE(ReadTree({id, snapshot.version}).GetContent() == snapshot.tree.GetContent()) << name;
        if (!snapshot.is_released) continue;
        ASSERT_TRUE(ReadTree({id, snapshot.version}, /*is_on_site=*/true).GetContent() == snapshot.tree.GetContent())
            << name;
      }
    }
    const MapSummary summary = CheckMap();
    ASSERT_EQ(summary.defect_count, 0);
    ASSERT_EQ(summary.digest, follower_.CheckMap().digest) << "a result depends on the cache";
  }

  void PurgeAll() {
    while (!volumes_.empty() && !testing::Test::HasFailure()) {
      Purge(DrawVolume());
      Reclaim();
      ReclaimAll();
      CheckAll();
    }
    EXPECT_TRUE(std::ranges::includes(dead_objects_, committed_objects_));
    site_.ReclaimAll();
    for (const ObjectId& object : committed_objects_) ASSERT_FALSE(site_.replica->IsObjectReferenced(object));
  }

  std::mt19937_64 random_;
  TestShard follower_;
  BranchTag branch_;  // Of the transaction in which ChangeTree runs, if any.
  TestReplica site_{{.page_record_count = 5}};
  std::map<VolumeId, VolumeModel> volumes_;
  VolumeId last_volume_ = kVolume;
  uint64_t last_tag_ = 0;
  std::map<ObjectId, std::vector<uint64_t>> objects_;
  std::set<ObjectId> committed_objects_;
  std::set<ObjectId> dead_objects_;
};

TEST(CloneModelTest, EveryViewEqualsItsModel) {
  for (uint64_t seed = 1; seed <= 24 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CloneModel(seed).Run(/*step_count=*/700, /*builds_chain=*/seed % 4 == 0);
  }
  EXPECT_GT(CloneModel::composite_count, 100);
  EXPECT_GT(CloneModel::max_generation, 18);
}

TEST(CloneModelTest, PartialReleaseHasAllOrNothingOfEachTransaction) {
  for (uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CloneModel(seed).RunReleases(/*step_count=*/120);
  }
  EXPECT_GT(CloneModel::whole_transaction_count, 500);
}

}  // namespace
}  // namespace rowan
