#include <nlohmann/json.hpp>

#include "admin/s3_calls.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/store.h"
#include "rpc/schema/volume_space.h"

namespace rowan {
namespace {

constexpr Duration kShardRoundTimeout = 60s;
constexpr Duration kStoreSilenceTimeout = 5s;

struct GcArguments {
  Duration timeout = 10min;
  bool purges_snapshots = false;

  void Declare(Command& command) {
    command.AddParameter("--timeout DURATION", timeout, "The limit for the shards, and then the stores (default 10m)");
    command.AddFlag("--purge-deleted-snapshots", purges_snapshots,
                    "Also purge the snapshots that could still be restored");
  }
};

class GarbageCollection {
 public:
  GarbageCollection(AdminClient& admin, const GcArguments& arguments)
      : admin_(admin), timeout_(arguments.timeout), purges_snapshots_(arguments.purges_snapshots) {}

  Task<> Run() {
    TaskGroup tasks;
    for (const GroupId shard : admin_.ListShards()) tasks.Spawn(CollectShard(shard));
    co_await tasks.Join();
    for (const auto& [id, node] : admin_.topology().nodes) {
      if (node.kind == NodeKind::kStore && node.state != NodeState::kRemoved) tasks.Spawn(CollectStore(node));
    }
    for (PlacementGroupId id; const PlacementGroup& group : admin_.topology().placement_groups) {
      ++id;
      if (group.is_bucket && !group.is_closed) tasks.Spawn(CollectBucket(id));
    }
    co_await tasks.Join();
    progress_line_.Update("");
  }

  std::string FormatTotals() const {
    return fmt::format("Deleted {} objects ({}) and {} orphaned copies, rewrote {}, and freed {} of disk space.",
                       shard_totals_.deleted_object_count, FormatSize(shard_totals_.deleted_bytes),
                       store_totals_.deleted_object_count, FormatSize(shard_totals_.relocated_bytes),
                       FormatSize(store_totals_.reclaimed_bytes));
  }

  Json ConvertToJson() const {
    return {{"deleted_object_count", shard_totals_.deleted_object_count},
            {"deleted_bytes", shard_totals_.deleted_bytes},
            {"relocated_bytes", shard_totals_.relocated_bytes},
            {"deleted_orphan_count", store_totals_.deleted_object_count},
            {"reclaimed_bytes", store_totals_.reclaimed_bytes},
            {"problems", problems_}};
  }

  const std::vector<std::string>& problems() const { return problems_; }

 private:
  Task<> CollectShard(GroupId shard) {
    CollectGarbageRequest request{shard};
    request.progress = CollectionProgress();
    request.keeps_deleted_snapshots = !purges_snapshots_;
    for (const TimePoint deadline = admin_.runtime().GetDeadline(timeout_); admin_.runtime().Now() < deadline;) {
      const auto report = co_await admin_.CallGroup(shard, request, kShardRoundTimeout);
      if (!report.ok()) {
        problems_.push_back(fmt::format("{}: {}", GetGroupName(shard), report.status()));
        co_return;
      }
      request.progress = report->progress;
      shard_totals_.deleted_object_count += report->deleted_object_count;
      shard_totals_.deleted_bytes += report->deleted_bytes;
      shard_totals_.relocated_bytes += report->relocated_bytes;
      progress_line_.Update(FormatTotals());
      if (!report->has_more_work) co_return;
    }
    problems_.push_back(
        fmt::format("{} has more garbage after --timeout {:g} s", GetGroupName(shard), ConvertToSeconds(timeout_)));
  }

  Task<> CollectStore(NodeInfo store) {
    const auto report = co_await admin_.connection().rpc_client->Call(store.address, CollectStoreGarbageRequest{},
                                                                      timeout_, kStoreSilenceTimeout);
    if (!report.ok()) {
      problems_.push_back(fmt::format("{}: {}", store.name, report.status()));
      co_return;
    }
    store_totals_.deleted_object_count += report->deleted_object_count;
    store_totals_.reclaimed_bytes += report->reclaimed_bytes;
    progress_line_.Update(FormatTotals());
  }

  Task<> CollectBucket(PlacementGroupId group) {
    const Result<S3SweepReport> report = co_await CallS3Proxy(admin_, SweepS3ClassRequest{group}, timeout_);
    if (!report.ok()) {
      problems_.push_back(report.status().ToString());
      co_return;
    }
    store_totals_.deleted_object_count += report->deleted_object_count;
    store_totals_.reclaimed_bytes += report->deleted_bytes;
  }

  AdminClient& admin_;
  Duration timeout_;
  bool purges_snapshots_;
  GarbageReport shard_totals_;
  StoreGarbageReport store_totals_;
  std::vector<std::string> problems_;
  ProgressLine progress_line_;
};

Status RunGc(const GlobalOptions& options, const GcArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  GarbageCollection collection(*admin, arguments);
  admin->runtime().Run(collection.Run());
  PrintResult(options, collection.ConvertToJson(), collection.FormatTotals());
  if (collection.problems().empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "collection is incomplete: {}", fmt::join(collection.problems(), "; "));
}

}  // namespace

void AddGcCommand(Command& root) {
  root.AddCommand("gc", "Reclaim the space of deleted files and overwritten data now", RunGc);
}

}  // namespace rowan
