#include "meta/snapshots/composite_builder.h"

#include <map>

#include "rpc/schema/composite_snapshot.h"
#include "runtime/synchronization.h"
#include "volume/branch/composite_planner.h"

namespace rowan {
namespace {

constexpr Duration kMaxResponseDelay = 200ms;
constexpr size_t kMaxKeptOutcomeCount = 256;
constexpr size_t kMaxPageRecordCount = 512;
constexpr size_t kMaxPageBytes = 64 * kKiB;

class CompositeBuilder {
 public:
  CompositeBuilder(NodeContext context, Shard& shard);

 private:
  Task<Result<Version>> HandleCompose(const PeerIdentity& peer, ComposeSnapshotRequest request);
  Task<> RunBuild(ComposeSnapshotRequest request, Future<Result<Version>> outcome);
  Task<Result<Version>> Build(ComposeSnapshotRequest request);

  Runtime& runtime_;
  Shard& shard_;
  // By volume and name. A build outlasts its request, and its outcome is kept for the next one.
  std::map<std::pair<VolumeId, std::string>, Future<Result<Version>>> builds_;
  TaskGroup tasks_;
};

CompositeBuilder::CompositeBuilder(NodeContext context, Shard& shard) : runtime_(context.runtime), shard_(shard) {
  context.rpc_server.Register(this, &CompositeBuilder::HandleCompose);
}

Task<Result<Version>> CompositeBuilder::HandleCompose(const PeerIdentity& /*peer*/, ComposeSnapshotRequest request) {
  if (request.group != shard_.group().id()) co_return MakeError(ErrorCode::kNotLeader);
  if (!shard_.group().GetLeaderTerm()) co_return shard_.group().MakeNotLeaderError();
  ROWAN_CO_RETURN_IF_ERROR(shard_.CheckRecordsAreUsable());
  if (builds_.size() > kMaxKeptOutcomeCount) {
    std::erase_if(builds_, [](const auto& entry) { return entry.second.is_set(); });
  }
  const std::pair key(request.volume, request.name);
  const auto [build, is_new] = builds_.try_emplace(key);
  const Future<Result<Version>> outcome = build->second;
  if (is_new) tasks_.Spawn(RunBuild(std::move(request), outcome));
  std::ignore = co_await RunWithTimeout(runtime_, kMaxResponseDelay, outcome.Get());
  if (!outcome.is_set()) co_return Version();
  builds_.erase(key);
  co_return co_await outcome.Get();
}

Task<> CompositeBuilder::RunBuild(ComposeSnapshotRequest request, Future<Result<Version>> outcome) {
  outcome.Set(co_await Build(std::move(request)));
}

Task<Result<Version>> CompositeBuilder::Build(ComposeSnapshotRequest request) {
  const VolumeId volume = request.volume;
  const Term term = shard_.group().GetLeaderTerm();
  ROWAN_CO_ASSIGN_OR_RETURN(
      const Version composite,
      co_await shard_.ProposeInTerm(term, BeginCompositeCommand{volume, request.name, request.base}));
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<Version> inputs,
                            shard_.state().transactions().GetCompositeInputs(volume, composite));
  if (inputs.empty()) co_return composite;

  const auto read_history = [&](std::function<void(volume::RecordHistory&)> read) -> Task<Status> {
    co_await runtime_.Yield();
    if (shard_.group().GetLeaderTerm() != term) co_return shard_.group().MakeNotLeaderError();
    co_return co_await shard_.RunQuery(
        [&](ShardState& state) { return state.transactions().ReadCompositeInputs(volume, composite, read); });
  };
  ROWAN_CO_ASSIGN_OR_RETURN(
      volume::Overrides overrides,
      co_await volume::PlanComposite(read_history,
                                     {composite, inputs[0], inputs[1], request.paths,
                                      /*records_transactions=*/shard_.GetFeatureVersion() >= kFeatureVersion6}));
  for (bool is_last = false; !is_last;) {
    ExtendCompositeCommand command{volume, composite};
    for (size_t byte_count = 0;
         !overrides.empty() && command.overrides.size() < kMaxPageRecordCount && byte_count < kMaxPageBytes;) {
      auto record = overrides.extract(overrides.begin());
      byte_count += record.mapped() ? record.mapped()->size() : 0;
      command.overrides.push_back({std::string(volume::Key(record.key())), std::move(record.mapped())});
    }
    is_last = command.is_last = overrides.empty();
    ROWAN_CO_RETURN_IF_ERROR(co_await shard_.ProposeInTerm(term, std::move(command)));
  }
  co_return composite;
}

Task<> OwnUntilCancelled([[maybe_unused]] std::unique_ptr<CompositeBuilder> builder) {
  WaitQueue cancellation;
  co_await cancellation.Wait();
}

}  // namespace

Task<> RunCompositeBuilder(NodeContext context, Shard& shard) {
  return OwnUntilCancelled(std::make_unique<CompositeBuilder>(context, shard));
}

}  // namespace rowan
