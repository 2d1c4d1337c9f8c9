#include "unit/volume/test_shard.h"

#include <algorithm>

#include "simulator/simulator.h"
#include "volume/shard/map_checker.h"

namespace rowan {
namespace {

class MemoryIterator : public KeyValueIterator {
 public:
  MemoryIterator(MemoryStore& store, std::string_view begin, std::string_view end)
      : store_(store), position_(store.values.lower_bound(begin)), end_(end) {}

  bool is_valid() const override { return position_ != store_.values.end() && (end_.empty() || key() < end_); }
  std::string_view key() const override { return position_->first; }
  std::string_view value() const override { return position_->second; }
  void Next() override { ++position_, ++store_.read_count; }
  Status status() const override { return {}; }

 private:
  MemoryStore& store_;
  decltype(MemoryStore::values)::iterator position_;
  std::string end_;
};

}  // namespace

Result<std::optional<std::string>> MemoryStore::Get(std::string_view key) {
  ++read_count;
  const auto found = values.find(key);
  return found != values.end() ? std::optional(found->second) : std::nullopt;
}

std::unique_ptr<KeyValueIterator> MemoryStore::Scan(std::string_view begin, std::string_view end) {
  ++read_count;
  return std::make_unique<MemoryIterator>(*this, begin, end);
}

Task<Status> MemoryStore::Write(std::vector<KeyValueUpdate> updates) {
  for (auto& [key, value] : updates) {
    if (value) {
      values[key] = *std::move(value);
    } else {
      values.erase(key);
    }
  }
  co_return {};
}

void MemoryStore::Reopen() {
  EXPECT_EQ(Simulator(1).Run(store->Checkpoint()), Status());
  store = std::make_unique<WriteBehindStore>(*this);
}

size_t MemoryStore::CountKeys(std::string_view prefix) const {
  return std::ranges::count_if(values, [&](const auto& pair) { return pair.first.starts_with(prefix); });
}

std::vector<DirectoryEntry> TestView::ListDirectory(InodeId directory) const {
  std::vector<DirectoryEntry> entries;
  for (bool is_last = false; !is_last;) {
    const DirectoryPage page = *RunQuery(ReadDirectoryQuery{directory, entries.empty() ? 0 : entries.back().cookie, 3});
    entries.insert(entries.end(), page.entries.begin(), page.entries.end());
    is_last = page.is_last;
  }
  return entries;
}

std::vector<Extent> TestView::ListExtents(InodeId file) const {
  std::vector<Extent> extents;
  const uint64_t size = RunQuery(GetAttributesQuery{file})->size;
  for (uint64_t offset = 0; offset < size; offset += kMaxIoBytes) {
    const ExtentMap map = *RunQuery(GetExtentsQuery{file, {offset, kMaxIoBytes}});
    extents.insert(extents.end(), map.extents.begin(), map.extents.end());
  }
  return extents;
}

TestShard::TestShard(MapOptions shard_options, CreateShardVolumeCommand volume)
    : options(shard_options), state(ShardState::Create(kGroup, *disk.store, options)) {
  volume.volume = kVolume;
  EXPECT_TRUE(Apply(volume).ok());
  generation = Apply(AttachCommand{kGroup, kGateway})->generation;
  session = OpenWriter("host-a");
}

Mutation TestShard::MakeMutation(Operation operation, SessionId mutation_session) {
  ++last_sequence;
  return {kVolume,       Version(),     mutation_session ? mutation_session : session,
          last_sequence, last_sequence, std::move(operation)};
}

Result<MutationResult> TestShard::Commit(Mutation mutation) {
  CommitCommand request = MakeCommit();
  request.mutations.push_back(std::move(mutation));
  return Apply(std::move(request))->mutation_results.at(0);
}

StoredRange TestShard::MakePayload(uint32_t size) {
  return {{{kVolume, generation, ++last_object_sequence, PlacementGroupId(5)}, 0, size}, size};
}

InodeId TestShard::Create(std::string name, uint32_t mode, InodeId directory) {
  return Mutate(CreateInode{directory, std::move(name), mode})->attributes->inode;
}

ObjectId TestShard::Write(InodeId file, uint64_t offset, uint32_t length) {
  const StoredRange payload = MakePayload(length);
  EXPECT_EQ(Mutate(WriteData{file, offset, false, payload}).status(), Status());
  return payload.range.object;
}

Status TestShard::Relocate(const CompactionCandidate& candidate) {
  uint32_t size = 0;
  for (const Extent& extent : candidate.extents) size += extent.source.length;
  CommitCommand request = MakeCommit();
  request.relocations = {{candidate.inode, candidate.extents, MakePayload(size)}};
  return Apply(request)->relocation_results.at(0);
}

void TestShard::SealObjects() {
  CommitCommand request = MakeCommit();
  request.object_watermark = last_object_sequence + 1;
  ASSERT_TRUE(Apply(request).ok());
}

void TestShard::FreeInodes(std::vector<InodeId> held_inodes) {
  ASSERT_TRUE(Apply(FreeUnlinkedInodes{kVolume, GetVersion(), std::move(held_inodes)}).ok());
}

size_t TestShard::ReclaimAll() {
  size_t entry_count = 0;
  for (; state->garbage().HasReclaimableRecords() && disk.store->status().ok(); ++entry_count) {
    EXPECT_TRUE(Apply(ReclaimRecords()).ok());
  }
  return entry_count;
}

void TestShard::Reopen() {
  state->FlushCaches();
  state.reset();
  disk.Reopen();
  state = ShardState::Create(kGroup, *disk.store, options);
  if (query_replica) AddQueryReplica();
}

TestView TestShard::GetView(Version snapshot) {
  const auto answer_query = [this](const ViewQuery& query) {
    VersionedAnswer answer = state->queries().AnswerQuery(query);
    if (query_replica) CompareWithQueryReplica(query, answer);
    return answer;
  };
  return {answer_query, snapshot};
}

void TestShard::CompareWithQueryReplica(const ViewQuery& query, const VersionedAnswer& expected) {
  constexpr size_t kAnswersPerCheckpoint = 500;
  std::optional<VersionedAnswer> answer;
  std::vector<StreamedSlice> slices;
  ASSERT_TRUE(query_replica->Read([&] { answer = query_replica->TryAnswerQuery(query, slices); }));
  if (!answer) return;
  ASSERT_EQ(EncodeToString(*answer), EncodeToString(expected)) << "query type " << query.query.index();
  if (++replica_answer_count % kAnswersPerCheckpoint == 0) {
    ASSERT_EQ(Simulator(1).Run(disk.store->Checkpoint()), Status());
  }
}

DifferenceFunction TestShard::GetDifferenceSource() {
  return [this](const ReadDifferenceRequest& request) { return state->queries().ReadDifference(request); };
}

MapSummary TestShard::CheckMap(VolumeId volume) const {
  state->FlushCaches();
  volume::MapChecker checker(disk.store->CreateSnapshot(), volume);
  while (!checker.is_finished()) EXPECT_EQ(checker.CheckNextPage(), Status());
  return checker.summary();
}

std::vector<ObjectUsage> TestShard::ListObjects() {
  std::vector<ObjectUsage> objects;
  for (ListVolumeObjectsRequest request{kGroup, kVolume};; request.after = objects.back().object) {
    const std::vector<ObjectUsage> page = *state->garbage().ListObjects(request);
    if (page.empty()) return objects;
    objects.insert(objects.end(), page.begin(), page.end());
  }
}

std::vector<ObjectRange> TestReplica::Stage(const DifferenceFunction& source, Version base, Version target,
                                            size_t max_page_count) {
  while (!*replica->BeginSnapshot(kVolume, base, target)) replica->ReclaimRecords();
  std::vector<ObjectRange> ranges;
  for (std::string cursor; max_page_count > 0; --max_page_count) {
    const DifferencePage page = *source({kGroup, kVolume, base, target, cursor});
    for (const MappedRange& mapped : *replica->ApplyPage(kVolume, page)) ranges.push_back(mapped.range);
    cursor = page.next_cursor;
    if (cursor.empty()) {
      EXPECT_EQ(replica->FinishSnapshot(kVolume), Status());
      break;
    }
  }
  return ranges;
}

void TestReplica::ReclaimAll() {
  while (replica->HasReclaimableRecords() && disk.store->status().ok()) replica->ReclaimRecords();
}

void TestReplica::Reopen() {
  replica.reset();
  disk.Reopen();
  replica = SnapshotReplica::Create(*disk.store, options);
}

TestView TestReplica::GetView(Version snapshot) {
  return {[this](const ViewQuery& query) { return replica->AnswerQuery(query); }, snapshot};
}

DifferenceFunction TestReplica::GetDifferenceSource() {
  return [this](const ReadDifferenceRequest& request) { return replica->ReadDifference(request); };
}

std::vector<RecordChange> ReadAllChanges(const DifferenceFunction& source, Version base, Version target) {
  std::vector<RecordChange> changes;
  std::string cursor;
  do {
    const DifferencePage page = *source({kGroup, kVolume, base, target, cursor});
    changes.insert(changes.end(), page.changes.begin(), page.changes.end());
    cursor = page.next_cursor;
  } while (!cursor.empty());
  return changes;
}

}  // namespace rowan
