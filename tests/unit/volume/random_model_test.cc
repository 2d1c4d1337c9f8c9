// Random operations on a shard and two replicas, compared with a model that copies itself for each snapshot.
#include <random>
#include <set>

#include "rpc/schema/snapshot_names.h"
#include "unit/volume/file_model.h"
#include "unit/volume/test_mirror.h"
#include "volume/map/chunk.h"
#include "volume/map/stored_value.h"

namespace rowan {
namespace {

using volume::VolumeTable;

constexpr uint64_t kUnitBytes = 96 * kKiB;
constexpr uint64_t kMaxUnitCount = 200;

struct ModelInode {
  bool is_directory = false;
  std::map<std::string, InodeId> entries;
  FileModel file{kUnitBytes};
  std::string xattr;
};

struct Model {
  InodeId Find(InodeId directory, const std::string& name) const {
    const auto& entries = inodes.at(directory).entries;
    return entries.contains(name) ? entries.at(name) : InodeId();
  }
  bool IsInTree(InodeId root, InodeId inode) const {
    return root == inode || std::ranges::any_of(inodes.at(root).entries,
                                                [&](const auto& entry) { return IsInTree(entry.second, inode); });
  }
  uint32_t CountLinks(InodeId id) const {
    uint32_t count = id == kRootInode;
    for (const auto& [directory, inode] : inodes) {
      for (const auto& [name, target] : inode.entries) {
        count += (target == id) + (directory == id && inodes.at(target).is_directory);
      }
    }
    return count + (count > 0 && inodes.at(id).is_directory);
  }
  Model DropUnlinkedInodes() const {
    Model linked = *this;
    std::erase_if(linked.inodes, [&](const auto& pair) { return CountLinks(pair.first) == 0; });
    return linked;
  }

  std::map<InodeId, ModelInode> inodes{{kRootInode, {true}}};
};

void CheckView(const TestView& view, const Model& model) {
  SCOPED_TRACE(fmt::format("snapshot {}", view.snapshot));
  for (const auto& [id, inode] : model.inodes) {
    const Result<Attributes> attributes = view.RunQuery(GetAttributesQuery{id});
    ASSERT_EQ(attributes.status(), Status());
    ASSERT_EQ(attributes->link_count, model.CountLinks(id));
    const Result<std::string> xattr = view.RunQuery(GetXattrQuery{id, "user.tag"});
    ASSERT_EQ(xattr.ok() ? *xattr : "", inode.xattr);
    if (!inode.is_directory) {
      ASSERT_EQ(FileModel::FromExtents(kUnitBytes, attributes->size, view.ListExtents(id)).units, inode.file.units);
      continue;
    }
    std::map<std::string, InodeId> entries;
    for (const DirectoryEntry& entry : view.ListDirectory(id)) {
      ASSERT_TRUE(entries.emplace(entry.name, entry.attributes.inode).second);
      ASSERT_EQ(*view.RunQuery(LookupQuery{id, entry.name}), entry.attributes);
    }
    ASSERT_EQ(entries, inode.entries);
  }
}

size_t CountKeys(const MemoryStore& disk, VolumeTable table) {
  return disk.CountKeys(volume::MakeVolumeKey(kVolume, table));
}

// The bytes that the stored chunks reference, by object.
std::map<ObjectId, uint64_t> RecountReferences(MemoryStore& disk) {
  std::map<ObjectId, uint64_t> references;
  for (const VolumeTable table : {VolumeTable::kLive, VolumeTable::kHistory}) {
    volume::ScanPrefix(*disk.store, volume::MakeVolumeKey(kVolume, table, volume::RecordKind::kChunk),
                       [&](std::string_view, std::string_view value) {
                         const auto chunk = *Decode<volume::Chunk>(volume::SplitStamp(*disk.store, value).payload);
                         for (const auto& extent : chunk.extents) {
                           references[extent.GetSource(kVolume).object] += extent.length;
                         }
                         return true;
                       });
  }
  return references;
}

class RandomModelTest : public testing::TestWithParam<int> {
 protected:
  RandomModelTest() {
    // The follower has another cache and never restarts, and must still end with the same records.
    shard_.on_command = [this](const ShardCommand& command) { follower_.state->Apply(command); };
  }

  uint64_t DrawBelow(uint64_t limit) { return random_() % limit; }
  MapOptions DrawOptions() { return {DrawBelow(3) * 8 * kKiB, size_t{1} << DrawBelow(8)}; }
  std::string DrawName() { return std::string(1, "abc\xff\n"[DrawBelow(5)]); }
  template <typename Container>
  auto DrawElement(const Container& container) {
    return *std::next(container.begin(), DrawBelow(container.size()));
  }
  InodeId DrawInode(bool is_directory) {
    std::vector<InodeId> ids;
    for (const auto& [id, inode] : model_.inodes) {
      if (inode.is_directory == is_directory && (!is_directory || model_.CountLinks(id) > 0)) ids.push_back(id);
    }
    return ids.empty() ? InodeId() : DrawElement(ids);
  }

  void ChangeNamespace() {
    const InodeId directory = DrawInode(true);
    const std::string name = DrawName();
    const InodeId existing = model_.Find(directory, name);
    auto& entries = model_.inodes[directory].entries;
    const uint64_t choice = DrawBelow(8);
    if (choice < 2 && model_.inodes.size() < 14) {
      const bool is_directory = DrawBelow(3) == 0;
      const auto result = shard_.Mutate(CreateInode{directory, name, is_directory ? 0040755u : 0100644u});
      ASSERT_EQ(result.ok(), !existing);
      if (result.ok()) {
        ASSERT_TRUE(model_.inodes.emplace(entries[name] = result->attributes->inode, ModelInode{is_directory}).second);
      }
    } else if (const InodeId file = DrawInode(false); choice == 2 && file) {
      const bool is_valid = !existing && model_.CountLinks(file) > 0;
      ASSERT_EQ(shard_.Mutate(CreateLink{file, directory, name}).ok(), is_valid);
      if (is_valid) entries[name] = file;
    } else if (choice < 5) {
      const bool is_directory = DrawBelow(2);
      const bool is_valid = existing && CanReplace(existing, is_directory);
      ASSERT_EQ(shard_.Mutate(RemoveEntry{directory, name, is_directory}).ok(), is_valid);
      if (is_valid) entries.erase(name);
    } else {
      Rename({directory, name, DrawInode(true), DrawName(), static_cast<RenameMode>(DrawBelow(3))});
    }
  }

  bool CanReplace(InodeId id, bool is_directory) {
    return model_.inodes[id].is_directory == is_directory && model_.inodes[id].entries.empty();
  }

  void Rename(const RenameEntry& rename) {
    const InodeId source = model_.Find(rename.source_directory, rename.source_name);
    const InodeId target = model_.Find(rename.target_directory, rename.target_name);
    bool is_valid = source && !model_.IsInTree(source, rename.target_directory);
    if (is_valid && rename.mode == RenameMode::kExchange) {
      is_valid = target && !model_.IsInTree(target, rename.source_directory);
    } else if (is_valid && target) {
      is_valid = rename.mode == RenameMode::kReplace &&
                 (source == target || CanReplace(target, model_.inodes[source].is_directory));
    }
    ASSERT_EQ(shard_.Mutate(rename).ok(), is_valid);
    if (!is_valid || source == target) return;
    auto& source_entries = model_.inodes[rename.source_directory].entries;
    source_entries.erase(rename.source_name);
    if (rename.mode == RenameMode::kExchange) source_entries[rename.source_name] = target;
    model_.inodes[rename.target_directory].entries[rename.target_name] = source;
  }

  void ChangeFile() {
    const InodeId id = DrawInode(false);
    if (!id) return;
    FileModel& file = model_.inodes[id].file;
    const uint64_t index = DrawBelow(kMaxUnitCount);
    const uint64_t count = DrawBelow(kMaxUnitCount);
    const uint64_t choice = DrawBelow(12);
    if (choice < 8) {
      const StoredRange payload = shard_.MakePayload((1 + count % 42) * kUnitBytes);
      ASSERT_TRUE(shard_.Mutate(WriteData{id, index * kUnitBytes, false, payload}).ok());
      file.Map(index, payload.range);
    } else if (choice == 8) {
      ASSERT_TRUE(shard_.Mutate(SetAttributes{.inode = id, .size = index * kUnitBytes}).ok());
      file.units.resize(index);
    } else if (choice == 9) {
      ASSERT_TRUE(shard_.Mutate(AllocateRange{id, {index / 4 * kUnitBytes, count * kUnitBytes}, true}).ok());
      file.PunchHole(index / 4, count);
    } else if (const InodeId source = DrawInode(false); choice == 10 && source != id) {
      const auto result = shard_.Mutate(CopyRange{source, {0, count * kUnitBytes}, id, index / 4 * kUnitBytes});
      file.Copy(model_.inodes[source].file.units, 0, index / 4, result->range.length / kUnitBytes);
    } else {
      std::string& xattr = model_.inodes[id].xattr;
      xattr = xattr.empty() ? DrawName() : "";
      ASSERT_TRUE(
          shard_.Mutate(SetXattr{id, "user.tag", xattr, xattr.empty() ? XattrMode::kRemove : XattrMode::kSet}).ok());
    }
  }

  void FreeInodes() {
    const InodeId held = DrawInode(false);
    shard_.FreeInodes({held});
    const Model before = model_;
    std::erase_if(model_.inodes,
                  [&](const auto& pair) { return pair.first != held && before.CountLinks(pair.first) == 0; });
  }

  void Compact() {
    volume::ShardGarbage garbage = shard_.state->garbage();
    // A counter selects the scanner, so that it does not shift the other draws.
    const uint64_t choice = compaction_count_++ % 4;
    const auto candidates =
        choice == 0 ? garbage.FindCompactionCandidates(CompactionMode::kBackground)
                    : garbage.FindPeriodicCandidates({.store_fill = choice == 1 ? 0.9 : 0, .may_duplicate = true});
    for (const CompactionCandidate& candidate : candidates.value_or(std::vector<CompactionCandidate>())) {
      ASSERT_EQ(shard_.Relocate(candidate), Status());
      if (!model_.inodes.contains(candidate.inode)) continue;
      std::vector<UnitSource>& units = model_.inodes[candidate.inode].file.units;
      std::vector<Extent> moved = candidate.extents;
      uint32_t offset = 0;
      for (Extent& extent : moved) {
        extent.source.object.sequence = shard_.last_object_sequence;
        extent.source.offset = std::exchange(offset, offset + extent.source.length);
      }
      const FileModel changes = FileModel::FromExtents(kUnitBytes, units.size() * kUnitBytes, moved);
      for (size_t index = 0; index < units.size(); ++index) {
        if (changes.units[index].object_sequence != 0) units[index] = changes.units[index];
      }
    }
    RelocateOutdatedExtent();
  }

  // Relocates an extent that the previous call listed, whatever writes, snapshots and reverts have happened since.
  void RelocateOutdatedExtent() {
    if (outdated_candidate_ && model_.inodes.contains(outdated_candidate_->inode)) {
      const Status status = shard_.Relocate(*outdated_candidate_);
      ASSERT_TRUE(status.ok() || status.code == ErrorCode::kConflict);
      if (!status.ok()) --shard_.last_object_sequence;  // The shard has no record of a refused object.
      const Extent& extent = outdated_candidate_->extents.front();
      std::vector<UnitSource>& units = model_.inodes[outdated_candidate_->inode].file.units;
      for (size_t index = 0; index < units.size(); ++index) {
        const uint64_t offset = index * kUnitBytes - extent.file_offset;
        if (status.ok() && offset < extent.source.length &&
            units[index] == UnitSource{extent.source.object.sequence, extent.source.offset + offset}) {
          units[index] = {shard_.last_object_sequence, offset};
        }
      }
    }
    std::vector<CompactionCandidate> candidates;
    for (const auto& [id, inode] : model_.inodes) {
      if (inode.is_directory) continue;
      for (const Extent& extent : shard_.GetView().ListExtents(id)) candidates.push_back({id, {extent}});
    }
    if (!candidates.empty()) outdated_candidate_ = candidates[compaction_count_ % candidates.size()];
  }

  void ChangeSnapshots() {
    if (DrawBelow(6) >= pins_.size()) {
      const Version pin = shard_.Mutate(CreatePin())->version;
      pins_.insert(pin);
      snapshot_models_[pin] = model_;
    } else {
      const Version pin = DrawElement(pins_);
      ASSERT_TRUE(shard_.Mutate(DeletePin{pin}).ok());
      pins_.erase(pin);
    }
  }

  // Stages a random snapshot of the source on a random common base, sometimes only in part.
  void ChangeReplica(TestReplica& site, const DifferenceFunction& source, const std::vector<Version>& offered) {
    const std::vector<Version> held = site.replica->ListSnapshots(kVolume);
    if (DrawBelow(8) < held.size()) return site.replica->DeleteSnapshot({kVolume, DrawElement(held)});
    if (DrawBelow(8) == 0) return site.replica->AbortSnapshot(kVolume);
    if (offered.empty()) return;
    const Version target = DrawElement(offered);
    if (site.replica->HasSnapshot({kVolume, target})) return;
    std::vector<Version> bases;
    std::ranges::set_intersection(held, offered, std::back_inserter(bases));
    const Version base = bases.empty() || DrawBelow(6) == 0 ? Version() : DrawElement(bases);
    std::set<std::string> keys;
    for (const RecordChange& change : ReadAllChanges(source, base, target)) ASSERT_TRUE(keys.insert(change.key).second);
    site.Stage(source, base, target, DrawBelow(4));
    if (DrawBelow(2)) site.Reopen();
    if (!site.replica->HasSnapshot({kVolume, target}) && DrawBelow(4) > 0) site.Stage(source, base, target);
  }

  void CheckAllViews() {
    CheckView(shard_.GetView(), model_);
    for (const Version pin : pins_) CheckView(shard_.GetView(pin), snapshot_models_[pin]);
    for (TestReplica* site : {&site_, &peer_site_}) {
      for (const Version snapshot : site->replica->ListSnapshots(kVolume)) {
        CheckView(site->GetView(snapshot), snapshot_models_[snapshot]);
      }
      const std::map<ObjectId, uint64_t> references = RecountReferences(site->disk);
      for (const auto& [object, count] : references) ASSERT_TRUE(site->replica->IsObjectReferenced(object));
      for (const ObjectId& object : site->replica->ListUnreferencedObjects(SIZE_MAX)) {
        ASSERT_FALSE(references.contains(object));
      }
    }
    std::map<ObjectId, uint64_t> references;
    for (const ObjectUsage& usage : shard_.ListObjects()) references[usage.object] = usage.referenced_bytes;
    ASSERT_EQ(references, RecountReferences(shard_.disk));
    for (const DeadObject& dead : shard_.state->garbage().ListDeadObjects(SIZE_MAX)) {
      ASSERT_FALSE(references.contains(dead.object));
    }
  }

  void RunStep() {
    const uint64_t choice = DrawBelow(100);
    if (choice < 30) return ChangeNamespace();
    if (choice < 65) return ChangeFile();
    if (choice < 72) return ChangeSnapshots();
    if (choice < 78) return ChangeReplica(site_, shard_.GetDifferenceSource(), {pins_.begin(), pins_.end()});
    if (choice < 82) {
      return ChangeReplica(peer_site_, site_.GetDifferenceSource(), site_.replica->ListSnapshots(kVolume));
    }
    if (choice < 85) return (DrawBelow(2) ? site_ : peer_site_).replica->ReclaimRecords();
    if (choice < 87) return FreeInodes();
    if (choice < 89) return static_cast<void>(shard_.Apply(ReclaimRecords()));
    if (choice < 93) return Compact();
    if (choice < 95) return shard_.SealObjects();
    if (choice < 97) return shard_.Reopen();
    CheckAllViews();
  }

  // Until its last step, a revert shows the old content, whatever else the shard does meanwhile.
  void Revert() {
    const Version target = DrawElement(pins_);
    ASSERT_TRUE(shard_.Apply(CreateSnapshotCommand{.volume = kVolume, .name = "a", .source_snapshot = target}).ok());
    ASSERT_TRUE(shard_.Apply(RevertVolumeCommand{kGroup, kVolume, "a", "backup"}).ok());
    shard_.DeleteSnapshot("a");
    while (AdvanceRevert(shard_)) {
      const uint64_t choice = DrawBelow(4);
      choice == 0 ? shard_.Reopen() : choice == 1 ? static_cast<void>(shard_.ReclaimAll()) : CheckAllViews();
    }
    CheckView(shard_.GetView(shard_.RunQuery(ListSnapshotsQuery())->at(0).version), model_);
    shard_.DeleteSnapshot("backup");
    for (auto& [id, inode] : model_.inodes) {
      inode.entries.clear();
    }
    for (const auto& [id, inode] : snapshot_models_[target].DropUnlinkedInodes().inodes) {
      model_.inodes[id] = inode;
    }
  }

  // Copies a part of a round, or all of it, from an older cursor than the last page's.
  void ChangeMirror() {
    if (!mirror_.round_version) {
      mirror_.round_version = shard_.Mutate(CreatePin())->version;
      snapshot_models_[mirror_.round_version] = model_;
    }
    const Version base = mirror_.source_version;
    if (mirror_.CopyPages(shard_, DrawBelow(2) ? SIZE_MAX : DrawBelow(20), DrawBelow(10)) && base) {
      ASSERT_TRUE(shard_.Mutate(DeletePin{base}).ok());
    }
    if (DrawBelow(3) == 0) {
      mirror_.shard.FreeInodes();
      std::ignore = mirror_.shard.Apply(ReclaimRecords());
      mirror_.shard.Reopen();
    }
    CheckView(mirror_.shard.GetView(), snapshot_models_[mirror_.source_version].DropUnlinkedInodes());
  }

  void CheckPromotedMirrorLeaksNothing() {
    TestShard& shard = mirror_.shard;
    ASSERT_TRUE(shard.Apply(PromoteMirrorCommand{kGroup, kVolume}).ok());
    FinishRevert(shard);
    // The promotion keeps this snapshot for a resync.
    ASSERT_TRUE(
        shard.Apply(DeleteSnapshotCommand{.volume = kVolume, .name = std::string(kPromotionSnapshotName)}).ok());
    shard.FreeInodes();
    shard.ReclaimAll();
    const Model model = snapshot_models_[mirror_.source_version].DropUnlinkedInodes();
    CheckView(shard.GetView(), model);
    uint64_t expected_bytes = 0;
    for (const auto& [id, inode] : model.inodes) {
      expected_bytes += inode.file.CountMappedBytes();
    }
    uint64_t referenced_bytes = 0;
    for (const ObjectUsage& usage : shard.ListObjects()) {
      referenced_bytes += usage.referenced_bytes;
    }
    EXPECT_EQ(referenced_bytes, expected_bytes);
    EXPECT_EQ(shard.RunQuery(GetUsageQuery())->used_bytes, expected_bytes);
    EXPECT_EQ(shard.RunQuery(GetUsageQuery())->inode_count, model.inodes.size());
  }

  void CheckShardLeaksNothing() {
    ASSERT_TRUE(shard_.Apply(ExpireSessions{kVolume, {shard_.session}}).ok());
    shard_.FreeInodes();
    shard_.ReclaimAll();
    shard_.SealObjects();
    shard_.Reopen();
    follower_.Reopen();
    ASSERT_TRUE(shard_.disk.values == follower_.disk.values);
    for (const VolumeTable table : {VolumeTable::kHistory, VolumeTable::kReplacements, VolumeTable::kRemovalQueue,
                                    VolumeTable::kUnlinkedInodes}) {
      EXPECT_EQ(CountKeys(shard_.disk, table), 0u) << static_cast<char>(table);
    }
    EXPECT_LE(CountKeys(shard_.disk, VolumeTable::kCreations), CountKeys(shard_.disk, VolumeTable::kLive));
    uint64_t expected_bytes = 0;
    for (const auto& [id, inode] : model_.inodes) {
      expected_bytes += model_.CountLinks(id) > 0 ? inode.file.CountMappedBytes() : 0;
    }
    uint64_t referenced_bytes = 0;
    for (const ObjectUsage& usage : shard_.ListObjects()) referenced_bytes += usage.referenced_bytes;
    EXPECT_EQ(referenced_bytes, expected_bytes);
    EXPECT_EQ(shard_.RunQuery(GetUsageQuery())->used_bytes, expected_bytes);
    EXPECT_EQ(shard_.ListObjects().size() + shard_.state->garbage().ListDeadObjects(SIZE_MAX).size(),
              shard_.last_object_sequence);
  }

  static void CheckReplicaLeaksNothing(TestReplica& site) {
    site.replica->AbortSnapshot(kVolume);
    for (const Version snapshot : site.replica->ListSnapshots(kVolume)) {
      site.replica->DeleteSnapshot({kVolume, snapshot});
    }
    site.ReclaimAll();
    site.Reopen();
    EXPECT_EQ(site.disk.CountKeys("v"), CountKeys(site.disk, VolumeTable::kHeader));
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  TestShard shard_{DrawOptions()};
  TestShard follower_;
  TestReplica site_{DrawOptions()};
  TestReplica peer_site_{DrawOptions()};
  TestMirror mirror_;
  Model model_;
  uint64_t compaction_count_ = 0;
  std::optional<CompactionCandidate> outdated_candidate_;
  std::set<Version> pins_;
  std::map<Version, Model> snapshot_models_;
};

TEST_P(RandomModelTest, ShardAndReplicasMatchTheModel) {
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    RunStep();
  }
  CheckAllViews();
  CheckShardLeaksNothing();
  CheckReplicaLeaksNothing(site_);
  CheckReplicaLeaksNothing(peer_site_);
}

TEST_P(RandomModelTest, RevertsAndMirrorsMatchTheModel) {
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    const uint64_t choice = DrawBelow(100);
    choice < 3 && !pins_.empty() ? Revert() : choice < 10 ? ChangeMirror() : RunStep();
  }
  CheckAllViews();
  CheckPromotedMirrorLeaksNothing();
  CheckShardLeaksNothing();
  EXPECT_EQ(shard_.RunQuery(GetUsageQuery())->inode_count, model_.DropUnlinkedInodes().inodes.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomModelTest, testing::Range(0, 24));

}  // namespace
}  // namespace rowan
