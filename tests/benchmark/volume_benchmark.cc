// Rates of one volume's state machine over RocksDB. Times are CPU time of the event loop thread, checkpoints included.
// Usage: volume_benchmark DIRECTORY [BLOCK_VOLUME_GIB [FILE_COUNT [TREE_FILE_COUNT [TREE_INDEX]]]]
#include <sys/stat.h>

#include <cstdlib>
#include <ctime>
#include <random>

#include "runtime/disk.h"
#include "runtime/posix_runtime.h"
#include "volume/shard/shard_state.h"

namespace rowan {
namespace {

constexpr GroupId kGroup{2};
constexpr NodeId kGateway{1};
constexpr uint32_t kBlockBytes = 4096;
constexpr size_t kBatchSize = 32;
constexpr size_t kCheckpointInterval = 100'000;

double GetThreadSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

class VolumeBenchmark {
 public:
  VolumeBenchmark(PosixRuntime& runtime, KeyValueStore& backing_store) : runtime_(runtime), store_(backing_store) {
    commit_ = {kGroup, kGateway, Apply(AttachCommand{kGroup, kGateway}).generation};
  }

  void MeasureBlockVolume(uint64_t size) {
    CreateVolume(VolumeId(1), size);
    const auto draw_offset = [&] { return random_() % (size / kBlockBytes) * kBlockBytes; };
    Measure("sequential 1 MiB writes", size / kMiB, [&](size_t index) { Write(kRootInode, index * kMiB, kMiB); });
    Measure("random 4 KiB writes", 2'000'000, [&](size_t) { Write(kRootInode, draw_offset(), kBlockBytes); });
    Measure("GetExtents, 4 KiB", 2'000'000,
            [&](size_t) { RunQuery(GetExtentsQuery{kRootInode, {draw_offset(), kBlockBytes}}); });
    const Version version = state_->queries().GetVolumeSummary(volume_)->version;
    Measure("GetExtents, unchanged", 2'000'000,
            [&](size_t) { RunQuery(GetExtentsQuery{kRootInode, {draw_offset(), kBlockBytes}, version}); });
    CreateSnapshot("base");
    Measure("random 4 KiB writes after a snapshot", 500'000,
            [&](size_t) { Write(kRootInode, draw_offset(), kBlockBytes); });
  }

  void MeasureFileVolume(size_t file_count) {
    CreateVolume(VolumeId(2), 0);
    Measure("create, write and close", file_count, [&](size_t index) {
      const InodeId file = kRootInode + index + 1;
      Mutate(CreateInode{kRootInode, std::to_string(index), S_IFREG | 0644});
      Write(file, 0, kBlockBytes);
      Mutate(CloseFile{file});
    });
    Measure("random lookups", 200'000,
            [&](size_t) { RunQuery(LookupQuery{kRootInode, std::to_string(random_() % file_count)}); });
    const Version base = CreateSnapshot("base");
    for (size_t count = 0; count < 100; ++count) Write(kRootInode + 1 + random_() % file_count, 0, kBlockBytes);
    const Version target = CreateSnapshot("target");
    Measure("differences of 100 files", 100, [&](size_t) {
      ROWAN_CHECK(state_->queries().ReadDifference({kGroup, volume_, base, target})->next_cursor.empty());
    });
    Measure("unlink and reclaim", file_count, [&](size_t index) {
      Mutate(RemoveEntry{kRootInode, std::to_string(index)});
      if (index % 1000 != 999) return;
      Apply(FreeUnlinkedInodes{volume_, state_->queries().GetVolumeSummary(volume_)->version});
      while (state_->garbage().HasReclaimableRecords()) Apply(ReclaimRecords());
    });
  }

  // Files in 256 directories at depth 6. Below feature version 5, the volume keeps no totals of directories.
  void MeasureTree(VolumeId volume, std::string_view name, size_t file_count, FeatureVersion creation_version,
                   uint64_t quota_bytes) {
    constexpr size_t kDirectoryCount = 256;
    feature_version_ = creation_version;
    CreateVolume(volume, 0);
    feature_version_ = kFeatureVersion5;
    InodeId last_inode = kRootInode;
    const auto create_inode = [&](InodeId directory, size_t index, uint32_t mode) {
      Mutate(CreateInode{directory, std::to_string(index), mode});
      return ++last_inode;
    };
    const InodeId show = create_inode(kRootInode, 0, S_IFDIR);
    if (quota_bytes != 0) Mutate(SetDirectoryQuota{show, quota_bytes});
    std::vector<InodeId> directories;
    while (directories.size() < kDirectoryCount) {
      InodeId directory = show;
      for (int depth = 2; depth <= 6; ++depth) directory = create_inode(directory, directories.size(), S_IFDIR);
      directories.push_back(directory);
    }
    Measure(fmt::format("create, write and close {}", name), file_count, [&](size_t index) {
      const InodeId file = create_inode(directories[random_() % kDirectoryCount], index, S_IFREG | 0644);
      Write(file, 0, kBlockBytes);
      Mutate(CloseFile{file});
    });
    if (creation_version < kFeatureVersion5) {
      constexpr uint32_t kInodesPerStep = 256;
      Measure("count of 256 inodes", file_count / kInodesPerStep, [&](size_t) {
        state_->garbage().TouchUncountedInodes(volume, kInodesPerStep);
        Apply(CountDirectoriesCommand{volume, kInodesPerStep});
      });
    }
    Measure("usage with 256 subdirectories", 1000, [&](size_t) { RunQuery(GetDirectoryUsageQuery{show}); });
  }

 private:
  template <typename T>
  typename T::Response Apply(T operation) {
    return *std::any_cast<Result<typename T::Response>>(
        state_->Apply({WallTime(random_() >> 4), std::move(operation), feature_version_}));
  }

  void CreateVolume(VolumeId volume, uint64_t block_size_bytes) {
    volume_ = volume;
    Apply(CreateShardVolumeCommand{kGroup, volume, block_size_bytes});
    CommitCommand request = commit_;
    request.mutations = {{.volume = volume, .operation = OpenSession{"host", {}, true}}};
    session_ = Apply(request).mutation_results[0]->session;
  }

  Version CreateSnapshot(std::string name) {
    Commit();
    return Apply(CreateSnapshotCommand{kGroup, volume_, std::move(name)}).version;
  }

  // The writes of one batch share an object.
  void Write(InodeId file, uint64_t offset, uint32_t length) {
    const uint32_t object_size = std::min(kBatchSize * length, kMaxObjectBytes);
    if (object_offset_ + length > object_size) Commit();
    const ObjectRange range{
        {volume_, commit_.generation, commit_.object_watermark, PlacementGroupId(1)}, object_offset_, length};
    object_offset_ += length;
    Mutate(WriteData{file, offset, false, {range, object_size}});
  }

  void Mutate(Operation operation) {
    ++sequence_;
    commit_.mutations.push_back(
        {volume_, {}, session_, sequence_, sequence_ - commit_.mutations.size(), std::move(operation)});
    if (commit_.mutations.size() == kBatchSize) Commit();
  }

  void Commit() {
    CommitCommand next{kGroup, kGateway, commit_.generation, ++commit_.object_watermark};
    next.mutations.reserve(kBatchSize);
    for (const auto& result : Apply(std::exchange(commit_, std::move(next))).mutation_results) ROWAN_CHECK(result.ok());
    object_offset_ = 0;
  }

  void RunQuery(Query query) {
    ROWAN_CHECK(state_->queries().AnswerQuery({{volume_}, {}, std::move(query)}).answer.ok());
  }

  void Checkpoint() {
    state_->FlushCaches();
    ROWAN_CHECK(runtime_.Run(store_.Checkpoint()).ok());
  }

  void Measure(std::string_view name, size_t count, auto run_operation) {
    const double start_seconds = GetThreadSeconds();
    for (size_t index = 0; index < count; ++index) {
      run_operation(index);
      if ((index + 1) % kCheckpointInterval == 0 || store_.GetDirtyBytes() > 32 * kMiB) Checkpoint();
    }
    Commit();
    Checkpoint();
    const double seconds = GetThreadSeconds() - start_seconds;
    fmt::print("{:<40}{:>12.0f}/s{:>10.2f} us\n", name, count / seconds, seconds / count * 1e6);
  }

  PosixRuntime& runtime_;
  WriteBehindStore store_;
  std::unique_ptr<ShardState> state_ = ShardState::Create(kGroup, store_, {});
  std::mt19937_64 random_;
  CommitCommand commit_;
  FeatureVersion feature_version_ = kFeatureVersion1;
  VolumeId volume_;
  SessionId session_;
  uint64_t sequence_ = 0;
  uint32_t object_offset_ = 0;
};

}  // namespace
}  // namespace rowan

int main(int argc, char** argv) {
  using namespace rowan;
  if (argc < 2) {
    fmt::print(stderr,
               "usage: volume_benchmark DIRECTORY [BLOCK_VOLUME_GIB [FILE_COUNT [TREE_FILE_COUNT [TREE_INDEX]]]]\n");
    return 2;
  }
  const std::unique_ptr<PosixRuntime> runtime = *PosixRuntime::Create({argv[1]});
  ROWAN_CHECK(runtime->Run(runtime->disk().Remove("state")).ok());
  const std::unique_ptr<KeyValueStore> store = *runtime->Run(runtime->disk().OpenKeyValueStore("state", {}));
  VolumeBenchmark benchmark(*runtime, *store);
  if (const uint64_t size = (argc > 2 ? std::atoll(argv[2]) : 1) * kGiB) benchmark.MeasureBlockVolume(size);
  if (const size_t file_count = argc > 3 ? std::atoll(argv[3]) : 100'000) benchmark.MeasureFileVolume(file_count);
  if (const size_t file_count = argc > 4 ? std::atoll(argv[4]) : 0) {
    // Each runs in a process of its own, because a later one would find a larger store.
    const int tree_index = argc > 5 ? std::atoi(argv[5]) : 1;
    benchmark.MeasureTree(VolumeId(3), std::array{"without totals", "with totals", "under a quota"}.at(tree_index),
                          file_count, tree_index == 0 ? kFeatureVersion4 : kFeatureVersion5,
                          tree_index == 2 ? 1024 * kGiB : 0);
  }
}
