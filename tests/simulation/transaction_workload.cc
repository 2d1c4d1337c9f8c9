// Each transaction gives all tiles of an asset its write id, as their data and as their user id. It replaces one tile
// by a rename, and overwrites the others. Its *generation* is one more than that of the tiles from which it began.
#include <sys/stat.h>

#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr std::array kTileNames = {"tile.1001", "tile.1002", "tile.1003"};
constexpr ByteRange kTileRange{0, 3000};

class TransactionWorkload final : public Workload {
 public:
  explicit TransactionWorkload(WorkloadContext& context) : context_(context) {}

  Task<> SetUp(SimulatedClient& client) override {
    const Result<MutationResult> created = co_await client.volume().Mutate(CreateInode{kRootInode, "asset", S_IFDIR});
    if (!context_.CheckStatus(client, "mkdir", created.status())) co_return;
    asset_ = created->attributes->inode;
    revisions_[1] = {.generation = 1, .may_commit = true};
    for (const char* name : kTileNames) {
      context_.CheckStatus(client, "set-up", co_await CreateTile(client, asset_, name, 1));
    }
  }

  Task<> RunWrite(SimulatedClient& client) override {
    const uint64_t min_generation = visible_generation_;
    const Result<MutationResult> begun =
        co_await client.volume().Mutate(BeginTransaction{.directory = asset_, .ends_with_session = true});
    // Some tests run the workloads before the cluster has been upgraded.
    if (begun.code() == ErrorCode::kNotSupported) co_return;
    if (!context_.CheckStatus(client, "begin", begun.status())) co_return;
    const TransactionId id(begun->version.value());
    const uint32_t write_id = revisions_.rbegin()->first + 1;
    revisions_[write_id].id = id;
    Status status = co_await ChangeTiles(client, begun->attributes->inode, write_id, min_generation);
    if (status.ok() && context_.random().DrawLogUniform(1, 64) > 1) status = co_await Commit(client, write_id);
    // An expired session aborts the transaction, and a broken write lease can lose its writes.
    const bool is_interrupted = status.code == ErrorCode::kStale || status.code == ErrorCode::kIoError;
    if (!is_interrupted || context_.expects_success) context_.CheckStatus(client, "transaction", status);
    if (!revisions_[write_id].has_committed && (co_await client.volume().Mutate(AbortTransaction{id})).ok()) {
      RecordFailure(client, write_id);
    }
  }

  // No tile may be older than one that any client has read before.
  Task<> RunRead(SimulatedClient& client) override {
    context_.CheckStatus(client, "listing", (co_await ReadWriteIdOfAll(client, asset_, visible_generation_)).status());
    for (const char* name : kTileNames) {
      const uint64_t min_generation = visible_generation_;
      const Result<uint64_t> write_id = co_await ReadTile(client, asset_, name);
      // The client does not hold the inode, which may have been replaced since the lookup.
      if (write_id.code() == ErrorCode::kStale) continue;
      if (context_.CheckStatus(client, "read", write_id.status())) RecordVisible(client, *write_id, min_generation);
    }
  }

  Task<> Verify(SimulatedClient& client) override {
    for (const auto& [write_id, revision] : revisions_) {
      if (!revision.id) continue;
      const Result<TransactionInfo> outcome = co_await WaitForOutcome(client, revision.id);
      if (!context_.CheckStatus(client, "query of an outcome", outcome.status())) continue;
      outcome->state == TransactionState::kCommitted ? RecordVisible(client, write_id, 0)
                                                     : RecordFailure(client, write_id);
    }
    co_await RunRead(client);
  }

 private:
  struct Revision {
    TransactionId id;
    uint64_t generation = 0;
    bool may_commit = false;
    bool has_committed = false;
  };

  void RecordVisible(SimulatedClient& client, uint64_t write_id, uint64_t min_generation) {
    const auto found = revisions_.find(write_id);
    if (found == revisions_.end() || !found->second.may_commit) {
      return context_.ReportViolation(client, fmt::format("write {} is visible without a commit", write_id));
    }
    Revision& revision = found->second;
    if (revision.generation < min_generation) {
      context_.ReportViolation(client,
                               fmt::format("generation {} is visible after {}", revision.generation, min_generation));
    }
    if (const uint64_t other = write_ids_.try_emplace(revision.generation, write_id).first->second; other != write_id) {
      context_.ReportViolation(client,
                               fmt::format("writes {} and {} have both replaced one generation", other, write_id));
    }
    revision.has_committed = true;
    visible_generation_ = std::max(visible_generation_, revision.generation);
  }

  void RecordFailure(SimulatedClient& client, uint32_t write_id) {
    revisions_[write_id].may_commit = false;
    if (revisions_[write_id].has_committed) {
      context_.ReportViolation(client, fmt::format("write {} was visible, but has not committed", write_id));
    }
  }

  static Task<Result<uint64_t>> ReadTile(SimulatedClient& client, InodeId directory, const char* name) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes tile, co_await client.reader().RunQuery(LookupQuery{directory, name}));
    co_return co_await ReadWriteId(client.reader(), tile.inode, kTileRange);
  }

  // A listing is of one version.
  Task<Result<uint32_t>> ReadWriteIdOfAll(SimulatedClient& client, InodeId directory, uint64_t min_generation) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                              co_await client.reader().RunQuery(ReadDirectoryQuery{directory}));
    std::set<uint32_t> write_ids;
    for (const DirectoryEntry& entry : page.entries) write_ids.insert(entry.attributes.user_id);
    if (page.entries.size() != kTileNames.size() || write_ids.size() != 1) {
      co_return MakeError(ErrorCode::kCorrupt, "{} entries are of {} writes", page.entries.size(), write_ids.size());
    }
    RecordVisible(client, *write_ids.begin(), min_generation);
    co_return *write_ids.begin();
  }

  static Task<Status> FillTile(SimulatedClient& client, InodeId tile, uint32_t write_id) {
    ROWAN_CO_RETURN_IF_ERROR(co_await client.WritePattern(tile, kTileRange, write_id));
    ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(SetAttributes{.inode = tile, .user_id = write_id}));
    co_return (co_await client.volume().Mutate(CloseFile{tile})).status();
  }

  static Task<Status> CreateTile(SimulatedClient& client, InodeId directory, std::string name, uint32_t write_id) {
    ROWAN_CO_ASSIGN_OR_RETURN(const InodeId tile, co_await client.CreateFile(std::move(name), directory));
    co_return co_await FillTile(client, tile, write_id);
  }

  // Leaves so many records in the branch that its commit takes several entries.
  static Task<Status> AddPadding(SimulatedClient& client, InodeId root) {
    ROWAN_CO_ASSIGN_OR_RETURN(const InodeId file, co_await client.CreateFile("padding", root));
    constexpr uint64_t kStrideBytes = 256 * kKiB;
    ROWAN_CO_RETURN_IF_ERROR(co_await client.WritePattern(file, {kStrideBytes - 8, 8}, 1));
    for (uint64_t size = kStrideBytes; size < 1280 * kStrideBytes;) {
      ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult copied,
                                co_await client.volume().Mutate(CopyRange{file, {0, size}, file, size}));
      size += copied.range.length;
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(CloseFile{file}));
    co_return (co_await client.volume().Mutate(RemoveEntry{root, "padding"})).status();
  }

  Task<Status> ChangeTiles(SimulatedClient& client, InodeId root, uint32_t write_id, uint64_t min_generation) {
    ROWAN_CO_ASSIGN_OR_RETURN(const uint32_t base_write_id, co_await ReadWriteIdOfAll(client, root, min_generation));
    revisions_[write_id].generation = revisions_[base_write_id].generation + 1;
    for (const char* name : kTileNames) {
      ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t read_write_id, co_await ReadTile(client, root, name));
      if (read_write_id != base_write_id) {
        co_return MakeError(ErrorCode::kCorrupt, "{} of write {} has the data of {}", name, base_write_id,
                            read_write_id);
      }
      if (name == kTileNames.front()) {
        ROWAN_CO_RETURN_IF_ERROR(co_await CreateTile(client, root, "temporary", write_id));
        ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(RenameEntry{root, "temporary", root, name}));
      } else {
        ROWAN_CO_ASSIGN_OR_RETURN(const Attributes tile, co_await client.reader().RunQuery(LookupQuery{root, name}));
        ROWAN_CO_RETURN_IF_ERROR(co_await FillTile(client, tile.inode, write_id));
      }
    }
    if (context_.random().DrawLogUniform(1, 16) > 1) co_return Status();
    co_return co_await AddPadding(client, root);
  }

  static Task<Result<TransactionInfo>> WaitForOutcome(SimulatedClient& client, TransactionId id) {
    for (;; co_await client.runtime().Sleep(5ms)) {
      ROWAN_CO_ASSIGN_OR_RETURN(TransactionList list, co_await client.reader().RunQuery(ListTransactionsQuery{id}));
      if (list.transactions.empty()) co_return MakeError(ErrorCode::kNotFound, "transaction {} is unknown", id);
      if (list.transactions.front().state != TransactionState::kCommitting) {
        co_return std::move(list.transactions.front());
      }
    }
  }

  Task<Status> Commit(SimulatedClient& client, uint32_t write_id) {
    Revision& revision = revisions_[write_id];
    revision.may_commit = true;
    ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(CommitTransaction{revision.id}));
    ROWAN_CO_ASSIGN_OR_RETURN(const TransactionInfo outcome, co_await WaitForOutcome(client, revision.id));
    if (outcome.state == TransactionState::kCommitted) {
      context_.CountEvent(client, "transaction_commits");
      RecordVisible(client, write_id, 0);
      context_.change_acknowledged.NotifyAll();
    } else {
      context_.CountEvent(client, "transaction_conflicts");
      RecordFailure(client, write_id);
    }
    co_return Status();
  }

  WorkloadContext& context_;
  InodeId asset_;
  std::map<uint32_t, Revision> revisions_;  // By write id.
  std::map<uint64_t, uint64_t> write_ids_;  // Of the commits, by generation.
  uint64_t visible_generation_ = 0;
};

}  // namespace

std::unique_ptr<Workload> MakeTransactionWorkload(WorkloadContext& context) {
  return std::make_unique<TransactionWorkload>(context);
}

}  // namespace rowan
