// Random copies and removals, interleaved step by step with writes, snapshots, reverts, compaction and collection.
// Every view must have the content of a model, name only referenced objects, and leave none in the end.
#include <absl/strings/str_split.h>

#include <random>

#include "unit/volume/test_mirror.h"
#include "unit/volume/test_tree_jobs.h"

namespace rowan {
namespace {

constexpr uint32_t kUnitBytes = 64 * kKiB;
constexpr uint64_t kMaxUnitIndex = 60;
constexpr size_t kMaxPathCount = 80;

struct ModelEntry {
  bool operator==(const ModelEntry&) const = default;

  bool is_directory = false;
  std::map<uint64_t, uint64_t> content_ids;  // By unit index.
};
// By path. The root's is empty.
using Model = std::map<std::string, ModelEntry>;

bool IsAtOrBelow(const std::string& path, const std::string& root) {
  return path == root || path.starts_with(root + "/");
}

class TreeJobModelTest : public testing::TestWithParam<uint64_t>, public TestShard {
 protected:
  struct PendingJob {
    GetTreeJobQuery query;
    std::string path;
    Model copy;  // Empty for a removal.
  };

  TreeJobModelTest() : TestShard({.cache_bytes = GetParam() % 2 == 0 ? kMiB : 4 * kKiB}) {}

  uint64_t Draw(uint64_t count) { return random_() % count; }
  std::optional<std::string> DrawPath(const Model& model, bool is_directory) {
    std::vector<std::string> paths;
    for (const auto& [path, entry] : model) {
      if (entry.is_directory == is_directory) paths.push_back(path);
    }
    return paths.empty() ? std::nullopt : std::optional(paths[Draw(paths.size())]);
  }
  static std::vector<std::string> SplitPath(const std::string& path) {
    return absl::StrSplit(path, '/', absl::SkipEmpty());
  }
  InodeId Resolve(const std::string& path) {
    InodeId inode = kRootInode;
    for (const std::string& name : SplitPath(path)) inode = RunQuery(LookupQuery{inode, name})->inode;
    return inode;
  }

  void ReadTree(const TestView& view, InodeId directory, const std::string& path, Model& model) {
    model[path].is_directory = true;
    for (const DirectoryEntry& entry : view.ListDirectory(directory)) {
      const std::string child_path = path + "/" + entry.name;
      if (S_ISDIR(entry.attributes.mode)) {
        ReadTree(view, entry.attributes.inode, child_path, model);
        continue;
      }
      ModelEntry& file = model[child_path];
      for (const Extent& extent : view.ListExtents(entry.attributes.inode)) {
        EXPECT_TRUE(state->garbage().FindObject(extent.source.object)) << child_path;
        for (uint32_t offset = 0; offset < extent.source.length; offset += kUnitBytes) {
          file.content_ids[(extent.file_offset + offset) / kUnitBytes] =
              content_ids_.at({extent.source.object.sequence, extent.source.offset + offset});
        }
      }
    }
  }

  void CheckViews() {
    for (const auto& [snapshot, expected] : views_) {
      Model actual;
      ReadTree(GetView(snapshot), kRootInode, "", actual);
      ASSERT_TRUE(actual == expected) << "snapshot " << snapshot.value();
    }
    uint64_t byte_count = 0;
    for (const auto& [path, entry] : live_) byte_count += entry.content_ids.size() * kUnitBytes;
    ASSERT_EQ(RunQuery(GetDirectoryUsageQuery{kRootInode})->total.allocated_bytes, byte_count);
  }

  void CreateEntry() {
    const std::string parent = *DrawPath(live_, /*is_directory=*/true);
    const std::string name = std::to_string(++name_count_);
    const bool is_directory = Draw(3) == 0;
    const mode_t mode = (is_directory ? S_IFDIR : S_IFREG) | ACCESSPERMS;
    if (Mutate(CreateInode{Resolve(parent), name, mode}).ok()) live_[parent + "/" + name].is_directory = is_directory;
  }

  void ChangeFile() {
    const std::optional<std::string> path = DrawPath(live_, /*is_directory=*/false);
    if (!path) return;
    const InodeId file = Resolve(*path);
    std::map<uint64_t, uint64_t>& ids = live_[*path].content_ids;
    const uint64_t first_index = Draw(2) == 0 ? 0 : Draw(kMaxUnitIndex);
    if (Draw(6) == 0) {
      ASSERT_TRUE(Mutate(SetAttributes{.inode = file, .size = first_index * kUnitBytes}).ok());
      ids.erase(ids.lower_bound(first_index), ids.end());
    } else {
      const uint32_t unit_count = 1 + Draw(Draw(4) == 0 ? 40 : 3);
      const ObjectId object = Write(file, first_index * kUnitBytes, unit_count * kUnitBytes);
      for (uint32_t index = 0; index < unit_count; ++index) {
        ids[first_index + index] = content_ids_[{object.sequence, index * kUnitBytes}] = ++last_content_id_;
      }
    }
    if (Draw(8) > 0) ASSERT_TRUE(Mutate(CloseFile{file}).ok());
  }

  void BeginJob(Operation operation, InodeId directory, std::string path, Model copy) {
    const Result<MutationResult> result = Mutate(std::move(operation));
    if (result.code() == ErrorCode::kVolumeHeld) return;
    ASSERT_EQ(result.status(), Status());
    jobs_.push_back({{directory, TreeJobId(result->version.value())}, std::move(path), std::move(copy)});
  }

  void BeginCopy() {
    const auto& [snapshot, model] = *std::next(views_.begin(), Draw(2) == 0 ? 0 : Draw(views_.size()));
    const std::string source = DrawPath(model, Draw(5) > 0).value_or("");
    const std::string parent = *DrawPath(live_, /*is_directory=*/true);
    const std::string name = std::to_string(++name_count_);
    Model copy;
    for (const auto& [path, entry] : model) {
      if (IsAtOrBelow(path, source)) copy[parent + "/" + name + path.substr(source.size())] = entry;
    }
    if (live_.size() + copy.size() > kMaxPathCount) return;
    const InodeId directory = Resolve(parent);
    BeginJob(CopyTree{directory, name, snapshot, kRootInode, SplitPath(source)}, directory, "", std::move(copy));
  }

  void BeginRemoval(const std::string& path) {
    if (path.empty()) return;
    const InodeId directory = Resolve(path.substr(0, path.rfind('/')));
    const Credentials caller{static_cast<uint32_t>(Draw(2))};
    BeginJob(RemoveTree{directory, SplitPath(path).back(), Resolve(path), caller}, directory, path, {});
  }

  void ApplyOutcomes() {
    std::erase_if(jobs_, [&](PendingJob& job) {
      const TreeJobStatus status = *RunQuery(job.query);
      const ErrorCode code = status.outcome.code;
      EXPECT_TRUE(status.outcome.ok() || code == ErrorCode::kNotFound || code == ErrorCode::kConflict)
          << status.outcome.message;
      if (!status.has_ended || !status.outcome.ok()) return status.has_ended;
      if (job.copy.empty()) std::erase_if(live_, [&](const auto& entry) { return IsAtOrBelow(entry.first, job.path); });
      live_.merge(job.copy);
      return true;
    });
  }

  void Compact() {
    SealObjects();
    const auto candidates = Draw(2) == 0 ? state->garbage().FindCompactionCandidates(CompactionMode::kUrgent)
                                         : state->garbage().FindPeriodicCandidates({.store_fill = 0.9});
    for (const CompactionCandidate& candidate : candidates.value_or(std::vector<CompactionCandidate>())) {
      uint32_t target_offset = 0;
      for (const Extent& extent : candidate.extents) {
        for (uint32_t offset = 0; offset < extent.source.length; offset += kUnitBytes, target_offset += kUnitBytes) {
          content_ids_[{last_object_sequence + 1, target_offset}] =
              content_ids_.at({extent.source.object.sequence, extent.source.offset + offset});
        }
      }
      std::ignore = Relocate(candidate);
    }
  }

  void ChangeSnapshots() {
    const std::string name = std::to_string(++name_count_);
    if (snapshot_names_.empty() || (snapshot_names_.size() < 3 && Draw(2) == 0)) {
      const Version snapshot = CreateSnapshot(name);
      snapshot_names_[snapshot] = name;
      views_[snapshot] = live_;
      return;
    }
    const auto [snapshot, snapshot_name] = *std::next(snapshot_names_.begin(), Draw(snapshot_names_.size()));
    if (Draw(4) == 0) {
      ASSERT_TRUE(Apply(RevertVolumeCommand{kGroup, kVolume, snapshot_name, name}).ok());
      FinishRevert(*this);
      DeleteSnapshot(name);
      live_ = views_.at(snapshot);
    }
    DeleteSnapshot(snapshot_name);
    snapshot_names_.erase(snapshot);
    views_.erase(snapshot);
  }

  std::mt19937_64 random_{GetParam()};
  std::map<Version, Model> views_{{Version(), {{"", {.is_directory = true}}}}};
  Model& live_ = views_.at(Version());
  std::map<Version, std::string> snapshot_names_;
  std::vector<PendingJob> jobs_;
  std::map<std::pair<uint64_t, uint32_t>, uint64_t> content_ids_;  // By object sequence and offset.
  uint64_t last_content_id_ = 0;
  uint64_t name_count_ = 0;
};

TEST_P(TreeJobModelTest, EveryViewKeepsItsContentAndNoObjectIsLeft) {
  ASSERT_TRUE(Mutate(SetAttributes{kRootInode, ACCESSPERMS}).ok());
  for (int step = 0; step < 1500 && !HasFailure(); ++step) {
    const uint64_t choice = Draw(100);
    if (choice < 10) {
      if (live_.size() < kMaxPathCount) CreateEntry();
    } else if (choice < 32) {
      ChangeFile();
    } else if (choice < 36) {
      if (jobs_.size() < 3) BeginCopy();
    } else if (choice < 38) {
      BeginRemoval(*DrawPath(live_, /*is_directory=*/true));
    } else if (choice < 70) {
      AdvanceTreeJob(*this, 1 + Draw(30), Draw(4));
    } else if (choice < 80) {
      AdvanceUnlinks(*this, 1 + Draw(10));
    } else if (choice < 86) {
      Compact();
    } else if (choice < 90) {
      ChangeSnapshots();
    } else if (choice < 99) {
      FreeInodes();
      ASSERT_TRUE(Apply(ReclaimRecords{static_cast<uint32_t>(1 + Draw(50))}).ok());
    } else {
      Reopen();
    }
    ApplyOutcomes();
    if (step % 25 == 0) CheckViews();
    if (step % 250 == 0) ASSERT_EQ(CheckMap().defect_count, 0);
  }
  while (!jobs_.empty() && !HasFailure()) {
    AdvanceTreeJob(*this, kTestTreeBudget, Draw(16));
    ApplyOutcomes();
  }
  FinishTreeWork(*this);
  CheckViews();
  for (const auto& [snapshot, name] : snapshot_names_) DeleteSnapshot(name);
  for (const DirectoryEntry& entry : GetView().ListDirectory(kRootInode)) {
    ASSERT_EQ(S_ISDIR(entry.attributes.mode)
                  ? RunTreeJob(*this, RemoveTree{kRootInode, entry.name, entry.attributes.inode})
                  : Mutate(RemoveEntry{kRootInode, entry.name}).status(),
              Status());
  }
  FinishTreeWork(*this);
  EXPECT_EQ(RunQuery(GetUsageQuery())->inode_count, 1);
  EXPECT_EQ(RunQuery(GetUsageQuery())->used_bytes, 0);
  EXPECT_TRUE(ListObjects().empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreeJobModelTest, testing::Range<uint64_t>(1, 25));

}  // namespace
}  // namespace rowan
