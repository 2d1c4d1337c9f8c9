// A ShardState and a SnapshotReplica over in-memory stores, with shorthands for commands and queries.
#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <functional>
#include <map>

#include "rpc/schema/map_check.h"
#include "volume/replica/snapshot_replica.h"
#include "volume/shard/shard_state.h"

namespace rowan {

inline constexpr GroupId kGroup{7};
inline constexpr VolumeId kVolume{0x12ff};
inline constexpr NodeId kGateway{3};

class MemoryStore : public KeyValueStore {
 public:
  Result<std::optional<std::string>> Get(std::string_view key) override;
  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override;
  Result<std::optional<std::string>> GetCached(std::string_view key) override {
    return cached_keys.contains(key) ? Get(key) : MakeError(ErrorCode::kWouldBlock);
  }
  Task<Status> Write(std::vector<KeyValueUpdate> updates) override;
  Task<Status> Sync() override { co_return {}; }

  // Checkpoints `store` and replaces it, as a restart does.
  void Reopen();
  size_t CountKeys(std::string_view prefix) const;

  std::map<std::string, std::string, std::less<>> values;
  std::set<std::string, std::less<>> cached_keys;
  size_t read_count = 0;  // Point reads, seeks and iterator steps.
  std::unique_ptr<WriteBehindStore> store = std::make_unique<WriteBehindStore>(*this);
};

using AnswerFunction = std::function<VersionedAnswer(const ViewQuery&)>;
using DifferenceFunction = std::function<Result<DifferencePage>(const ReadDifferenceRequest&)>;

// Queries one view of kVolume.
struct TestView {
  template <typename T>
  Result<typename T::Answer> RunQuery(const T& query) const {
    ROWAN_ASSIGN_OR_RETURN(Answer answer, answer_query({{kVolume, snapshot}, Version(), query}).answer);
    return std::get<typename T::Answer>(std::move(answer));
  }
  std::vector<DirectoryEntry> ListDirectory(InodeId directory) const;
  std::vector<Extent> ListExtents(InodeId file) const;

  AnswerFunction answer_query;
  Version snapshot;
};

class TestShard {
 public:
  // Creates kVolume, attaches kGateway and opens a writer's session.
  explicit TestShard(MapOptions options = {}, CreateShardVolumeCommand volume = {});
  ~TestShard() {
    EXPECT_EQ(disk.store->status(), Status());
    if (!expects_whole_map) return;
    EXPECT_EQ(CheckMap().defect_count, 0);
    for (const VolumeId volume : state->queries().ListVolumes()) {
      EXPECT_FALSE(CheckMap(volume).has_wrong_directory_totals);
    }
  }

  template <typename T>
  Result<typename T::Response> Apply(T operation) {
    const ShardCommand command{time += 1s, std::move(operation), feature_version};
    if (on_command) on_command(command);
    return std::any_cast<Result<typename T::Response>>(state->Apply(command));
  }
  CommitCommand MakeCommit() const { return {kGroup, kGateway, generation}; }
  Mutation MakeMutation(Operation operation, SessionId mutation_session = {});
  Result<MutationResult> Commit(Mutation mutation);
  Result<MutationResult> Mutate(Operation operation, SessionId mutation_session = {}) {
    return Commit(MakeMutation(std::move(operation), mutation_session));
  }

  // A new object of the current generation.
  StoredRange MakePayload(uint32_t size);
  SessionId OpenWriter(std::string host_name) { return Mutate(OpenSession{host_name, {}, true})->session; }
  InodeId Create(std::string name, uint32_t mode = S_IFREG | 0644, InodeId directory = kRootInode);
  ObjectId Write(InodeId file, uint64_t offset, uint32_t length);
  Version CreateSnapshot(std::string name) { return Apply(CreateSnapshotCommand{kGroup, kVolume, name})->version; }
  // As the catalog does for a release, of the snapshot `source` or else of the live volume.
  Version CreateReleaseSnapshot(std::string name, Version source = {}) {
    return Apply(CreateSnapshotCommand{
                     .volume = kVolume, .name = name, .source_snapshot = source, .attempt = LogIndex(1)})
        ->version;
  }
  void DeleteSnapshot(std::string name) { ASSERT_TRUE(Apply(DeleteSnapshotCommand{kGroup, kVolume, name}).ok()); }
  Status Relocate(const CompactionCandidate& candidate);
  void SealObjects();
  void FreeInodes(std::vector<InodeId> held_inodes = {});
  // Returns the number of entries that it took.
  size_t ReclaimAll();
  void Reopen();
  // From now on, each view also asks a ShardReplica, and expects the same answers.
  void AddQueryReplica() { query_replica = state->CreateReplica(/*cache_bytes=*/kMiB); }

  Version GetVersion() { return state->queries().GetVolumeSummary(kVolume)->version; }
  TestView GetView(Version snapshot = {});
  template <typename T>
  Result<typename T::Answer> RunQuery(const T& query) {
    return GetView().RunQuery(query);
  }
  Attributes GetAttributes(InodeId inode) { return *RunQuery(GetAttributesQuery{inode}); }
  DifferenceFunction GetDifferenceSource();
  std::vector<ObjectUsage> ListObjects();
  // Of `volume`, or else of the whole shard.
  MapSummary CheckMap(VolumeId volume = {}) const;

  MapOptions options;
  MemoryStore disk;
  std::unique_ptr<ShardState> state;
  std::unique_ptr<ShardReplica> query_replica;
  size_t replica_answer_count = 0;
  std::function<void(const ShardCommand&)> on_command;
  bool expects_whole_map = true;
  WallTime time{};
  FeatureVersion feature_version = kLatestFeatureVersion;
  Generation generation;
  SessionId session;
  uint64_t last_sequence = 0;
  uint64_t last_object_sequence = 0;

 private:
  void CompareWithQueryReplica(const ViewQuery& query, const VersionedAnswer& expected);
};

class TestReplica {
 public:
  explicit TestReplica(MapOptions replica_options = {}) : options(replica_options) { Reopen(); }
  ~TestReplica() { EXPECT_EQ(disk.store->status(), Status()); }

  // Applies up to `max_page_count` pages, and finishes the snapshot if they were all. Returns their payload ranges.
  std::vector<ObjectRange> Stage(const DifferenceFunction& source, Version base, Version target,
                                 size_t max_page_count = SIZE_MAX);
  void ReclaimAll();
  void Reopen();
  TestView GetView(Version snapshot);
  DifferenceFunction GetDifferenceSource();

  MapOptions options;
  MemoryStore disk;
  std::unique_ptr<SnapshotReplica> replica;
};

std::vector<RecordChange> ReadAllChanges(const DifferenceFunction& source, Version base, Version target);

}  // namespace rowan
