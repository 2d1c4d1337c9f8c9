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
  // In a snapshot, the unlinked files whose data the live volume has since given up, wholly or in part.
  std::set<InodeId> reclaimed_files;
};

// For each unit that a relocation has written, the unit that it copied.
class UnitOrigins {
 public:
  void AddCopy(const UnitSource& original, const UnitSource& copy) {
    originals_[{copy.object_sequence, copy.object_offset}] = FindOrigins({original}).front();
  }
  std::vector<UnitSource> FindOrigins(std::vector<UnitSource> units) const {
    for (UnitSource& unit : units) {
      const auto found = originals_.find({unit.object_sequence, unit.object_offset});
      if (found != originals_.end()) unit = found->second;
    }
    return units;
  }

 private:
  std::map<std::pair<uint64_t, uint64_t>, UnitSource> originals_;
};

// A snapshot drops the data of a file that has no link in it once that is freed, and then refuses to read it.
bool HasDroppedData(const TestView& view, const Model& model, InodeId id) {
  return model.reclaimed_files.contains(id) && view.RunQuery(FindDataQuery{id, {0, 1}}).code() == ErrorCode::kIoError;
}

// A unit of `view` may be any copy in `origins` of the unit that `model` has.
void CheckView(const TestView& view, const Model& model, const UnitOrigins& origins = {}) {
  SCOPED_TRACE(fmt::format("snapshot {}", view.snapshot));
  for (const auto& [id, inode] : model.inodes) {
    const Result<Attributes> attributes = view.RunQuery(GetAttributesQuery{id});
    ASSERT_EQ(attributes.status(), Status());
    ASSERT_EQ(attributes->link_count, model.CountLinks(id));
    const Result<std::string> xattr = view.RunQuery(GetXattrQuery{id, "user.tag"});
    ASSERT_EQ(xattr.ok() ? *xattr : "", inode.xattr);
    if (!inode.is_directory) {
      if (HasDroppedData(view, model, id)) continue;
      ASSERT_EQ(origins.FindOrigins(FileModel::FromExtents(kUnitBytes, attributes->size, view.ListExtents(id)).units),
                origins.FindOrigins(inode.file.units));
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

// The bytes that the stored chunks reference, by object. A version that was replaced after `first_sharing_snapshot`
// does not count those that the next version has too.
std::map<ObjectId, uint64_t> RecountReferences(MemoryStore& disk, Version first_sharing_snapshot = {}) {
  std::map<volume::RecordKey, std::vector<std::pair<Version, std::vector<Extent>>>> versions_by_key;
  for (const VolumeTable table : {VolumeTable::kHistory, VolumeTable::kLive}) {
    volume::ScanPrefix(*disk.store, volume::MakeVolumeKey(kVolume, table, volume::RecordKind::kChunk),
                       [&](std::string_view key, std::string_view value) {
                         volume::KeyReader reader = volume::KeyReader::SkipVolumePrefix(key);
                         auto& [end_stamp, extents] = versions_by_key[reader.ReadRecordKey()].emplace_back();
                         end_stamp = Version(reader.ReadInteger());
                         const auto chunk = *Decode<volume::Chunk>(volume::SplitStamp(*disk.store, value).payload);
                         for (const auto& extent : chunk.extents) {
                           extents.push_back({extent.offset, extent.GetSource({kVolume})});
                         }
                         return true;
                       });
  }
  std::map<ObjectId, uint64_t> references;
  for (const auto& [key, versions] : versions_by_key) {
    std::span<const Extent> previous_extents;
    for (const auto& [end_stamp, extents] : versions) {
      for (const Extent& extent : extents) {
        references[extent.source.object] += extent.source.length;
        for (const Extent& previous : previous_extents) {
          const uint64_t begin = std::max(extent.file_offset, previous.file_offset);
          const uint64_t end = std::min(extent.GetEndOffset(), previous.GetEndOffset());
          if (begin < end && volume::HaveSameSource(extent, previous)) references[extent.source.object] -= end - begin;
        }
      }
      if (first_sharing_snapshot && end_stamp > first_sharing_snapshot) previous_extents = extents;
    }
  }
  return references;
}

class RandomModelTest : public testing::TestWithParam<int> {
 protected:
  RandomModelTest() {
    // The follower has another cache and never restarts, and must still end with the same records.
    shard_.on_command = [this](const ShardCommand& command) { follower_.state->Apply(command); };
    if (GetParam() % 3 == 0) shard_.AddQueryReplica();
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

  // Lets the snapshots in which `id` has no link drop its data, except for those of releases.
  void RecordReclamation(InodeId id) {
    if (shard_.feature_version < kFeatureVersion4) return;
    for (auto& [snapshot, model] : snapshot_models_) {
      if (!released_pins_.contains(snapshot) && model.inodes.contains(id) && model.CountLinks(id) == 0) {
        model.reclaimed_files.insert(id);
      }
    }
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
      RecordReclamation(id);
    } else if (choice == 9) {
      ASSERT_TRUE(shard_.Mutate(AllocateRange{id, {index / 4 * kUnitBytes, count * kUnitBytes}, true}).ok());
      file.PunchHole(index / 4, count);
      RecordReclamation(id);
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
    for (const auto& [id, inode] : before.inodes) {
      if (!model_.inodes.contains(id)) RecordReclamation(id);
    }
  }

  void Compact() {
    volume::ShardGarbage garbage = shard_.state->garbage();
    // A counter selects the scanner, so that it does not shift the other draws.
    const uint64_t choice = compaction_count_++ % 4;
    const auto candidates =
        choice == 0 ? garbage.FindCompactionCandidates(CompactionMode::kBackground)
                    : garbage.FindPeriodicCandidates({.store_fill = choice == 1 ? 0.9 : 0,
                                                      .may_duplicate = shard_.feature_version >= kFeatureVersion3});
    for (const CompactionCandidate& candidate : candidates.value_or(std::vector<CompactionCandidate>())) {
      ASSERT_EQ(Relocate(candidate), Status());
    }
    RelocateOutdatedExtent();
  }

  // The live file must get the copy of each unit, a release must not, and another snapshot may.
  Status Relocate(const CompactionCandidate& candidate) {
    if (Status status = shard_.Relocate(candidate); !status.ok()) {
      --shard_.last_object_sequence;  // The shard has no record of a refused object.
      return status;
    }
    std::set<Version> views = pins_;
    views.insert({Version(), mirror_.source_version, mirror_.round_version});
    for (const Version view : views) {
      Model& model = view ? snapshot_models_[view] : model_;
      if (released_pins_.contains(view) || !model.inodes.contains(candidate.inode)) continue;
      if (HasDroppedData(shard_.GetView(view), model, candidate.inode)) continue;
      std::vector<UnitSource>& units = model.inodes[candidate.inode].file.units;
      const FileModel present = view ? FileModel::FromExtents(kUnitBytes, units.size() * kUnitBytes,
                                                              shard_.GetView(view).ListExtents(candidate.inode))
                                     : FileModel();
      for (uint64_t copy_offset = 0; const Extent& extent : candidate.extents) {
        for (size_t index = 0; index < units.size(); ++index) {
          const uint64_t offset = index * kUnitBytes - extent.file_offset;
          const UnitSource original{extent.source.object.sequence, extent.source.offset + offset};
          const UnitSource copy{shard_.last_object_sequence, copy_offset + offset};
          if (offset < extent.source.length && units[index] == original && (!view || present.units[index] == copy)) {
            units[index] = copy;
            origins_.AddCopy(original, copy);
            moved_snapshot_unit_count_ += view ? 1 : 0;
          }
        }
        copy_offset += extent.source.length;
      }
    }
    return {};
  }

  // Relocates an extent that the previous call listed, whatever writes, snapshots and reverts have happened since.
  void RelocateOutdatedExtent() {
    if (outdated_candidate_ && model_.inodes.contains(outdated_candidate_->inode)) {
      const Status status = Relocate(*outdated_candidate_);
      ASSERT_TRUE(status.ok() || status.code == ErrorCode::kConflict);
    }
    std::vector<CompactionCandidate> candidates;
    for (const auto& [id, inode] : model_.inodes) {
      if (inode.is_directory) continue;
      for (const Extent& extent : shard_.GetView().ListExtents(id)) candidates.push_back({id, {extent}});
    }
    if (!candidates.empty()) outdated_candidate_ = candidates[compaction_count_ % candidates.size()];
  }

  void RecordSnapshot(Version snapshot) {
    if (!first_sharing_snapshot_ && shard_.feature_version >= kFeatureVersion3) first_sharing_snapshot_ = snapshot;
  }

  Version CreateModeledPin() {
    const Version pin = shard_.Mutate(CreatePin())->version;
    RecordSnapshot(pin);
    snapshot_models_[pin] = model_;
    return pin;
  }

  void ChangeSnapshots() {
    if (DrawBelow(6) >= pins_.size()) {
      pins_.insert(CreateModeledPin());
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
    if (released_pins_.insert(target).second) {
      shard_.CreateReleaseSnapshot("release", target);
      shard_.DeleteSnapshot("release");
    }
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
    ASSERT_EQ(shard_.CheckMap().defect_count, 0);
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
    ASSERT_EQ(references, RecountReferences(shard_.disk, first_sharing_snapshot_));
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
      RecordSnapshot(shard_.state->backups().FindState(kVolume)->visible_snapshot);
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
      mirror_.round_version = CreateModeledPin();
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
    CheckView(mirror_.shard.GetView(), snapshot_models_[mirror_.source_version].DropUnlinkedInodes(), origins_);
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
    CheckView(shard.GetView(), model, origins_);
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
  std::set<Version> released_pins_;
  Version first_sharing_snapshot_;
  UnitOrigins origins_;
  size_t moved_snapshot_unit_count_ = 0;
  std::map<Version, Model> snapshot_models_;
};

TEST_P(RandomModelTest, ShardAndReplicasMatchTheModel) {
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    RunStep();
  }
  CheckAllViews();
  EXPECT_EQ(shard_.replica_answer_count > 0, shard_.query_replica != nullptr);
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

TEST_P(RandomModelTest, CompactionOfSnapshotsAfterAnUpgradeMatchesTheModel) {
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    if (step == 500) shard_.options.cache_bytes = 16 * kMiB;  // From its next restart on, the shard caches history.
    shard_.feature_version = step < 150 ? kFeatureVersion2 : kFeatureVersion3;
    const uint64_t choice = DrawBelow(100);
    if (choice < 2 && !pins_.empty()) {
      Revert();
    } else {
      choice < 25 ? Compact() : choice < 35 ? ChangeSnapshots() : choice < 65 ? ChangeFile() : RunStep();
    }
  }
  EXPECT_GT(moved_snapshot_unit_count_, 0u);
  shard_.Reopen();
  follower_.Reopen();
  EXPECT_TRUE(shard_.disk.values == follower_.disk.values);
  CheckAllViews();
  CheckShardLeaksNothing();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomModelTest, testing::Range(0, 24));

}  // namespace
}  // namespace rowan
