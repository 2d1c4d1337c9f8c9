// Serves the reads, queries and mutations of the clients that are connected to one of a gateway's event loops. It
// checks each request's grant, finds the volume's shard, and passes the request to the read path or the write pipeline.
#pragma once

#include <map>
#include <mutex>

#include "cluster/worker_group.h"
#include "gateway/gateway_options.h"
#include "gateway/recall_relay.h"
#include "gateway/released_views.h"
#include "gateway/write_pipeline.h"
#include "reader/file_reader.h"
#include "rpc/schema/release_read.h"

namespace rowan {

class SessionBalancer;

class GatewayWorker final : public Worker {
 public:
  // What all workers use. It outlives them.
  struct Shared {
    std::shared_ptr<GenerationState> GetGenerationState(GroupId group);
    void AddWorker(Remote<GatewayWorker> worker);
    std::vector<Remote<GatewayWorker>> ListWorkers();

    const GatewayOptions& options;
    Remote<SessionBalancer> balancer;
    std::shared_ptr<SharedBlockCache> block_cache;
    // Set by the main loop's worker, before any other exists.
    std::optional<Remote<GatewayWorker>> main_worker;
    UploadTable uploads;
    std::mutex mutex;  // Guards the following members.
    std::map<GroupId, std::shared_ptr<GenerationState>> generation_states;
    std::vector<Remote<GatewayWorker>> workers;
  };

  // Registers the handlers.
  GatewayWorker(NodeContext context, Shared& shared, size_t index);

  Task<> ReturnLeases() override;

 private:
  struct ShardLink {
    ShardLink(GatewayWorker& worker, GroupId group, InodeId tree_root = {}, Version tree_min_version = {});

    const GroupId group;
    Validator validator;
    Attachment attachment;
    WritePipeline writes;
    RecallRelay recalls;
    TaskGroup failure_reports;
  };

  struct TreeKey {
    GroupId group;
    VolumeId volume;
    InodeId root;
    Version min_version;

    auto operator<=>(const TreeKey&) const = default;
  };

  // Serves the path grants of one directory. Its caches and leases have only what the shard has answered for them.
  struct TreeLink {
    TreeLink(GatewayWorker& worker, TreeKey key);

    const TreeKey key;
    ShardLink shard;
    AnswerCache answers;
    FileReader file_reader;
  };

  // The grants that permit a request, besides those for the whole volume.
  struct AcceptedGrants {
    bool has_mirror_grant;
    bool has_path_grant;  // The handler must then confine the request to VolumeRoute::tree.
  };
  static constexpr AcceptedGrants kAcceptPathGrant{.has_path_grant = true};

  struct VolumeRoute {
    ShardLink* link = nullptr;
    // Both are decided together with the grant, because a volume that was just looked up need not be in the cache.
    bool is_root_squashed = false;
    bool may_mirror = false;
    TreeLink* tree = nullptr;  // For a path grant. `link` is then its own.
  };

  Task<Result<Generation>> HandleGetGeneration(const PeerIdentity& peer, GetGenerationRequest request);
  Task<Result<VersionedAnswer>> HandleQuery(const PeerIdentity& peer, QueryRequest request);
  Task<Result<ReadResponse>> HandleRead(const PeerIdentity& peer, ReadRequest request);
  Task<Result<ReadResponse>> HandleReadRelease(const PeerIdentity& peer, ReadReleaseRequest request);
  Task<Result<PlanReadResponse>> HandlePlanRead(const PeerIdentity& peer, PlanReadRequest request);
  Task<Result<UploadReservation>> HandleReserveUploads(const PeerIdentity& peer, ReserveUploadsRequest request);
  Task<Result<MutationResult>> HandleMutate(const PeerIdentity& peer, MutateRequest request);
  Task<Result<Version>> HandleRenewSession(const PeerIdentity& peer, RenewSessionRequest request);
  Task<Result<LeaseUpdate>> HandleSyncLeases(const PeerIdentity& peer, SyncClientLeasesRequest request);
  Task<Result<RecallNotice>> HandleWatchRecalls(const PeerIdentity& peer, WatchRecallsRequest request);
  Task<Result<RecallState>> HandleRecall(const PeerIdentity& peer, RecallRequest request);
  Task<Result<bool>> HandleWaitForLock(const PeerIdentity& peer, WaitForLockRequest request);

  ShardLink& GetLink(GroupId group) { return links_.try_emplace(group, *this, group).first->second; }
  Attachment::AttachFunction GetAttachFunction(GroupId group, bool is_for_tree);
  Task<> ReportFailureUntilAttached(Attachment& attachment);
  Task<Result<LeaseUpdate>> HandleForwardedSync(TreeKey key, LeaseSync sync);
  // Both check the peer's grant, and find the volume's shard.
  Task<Result<VolumeRoute>> ResolveRoute(const PeerIdentity& peer, VolumeId volume_id, Access access,
                                         AcceptedGrants accepted = {});
  Result<VolumeRoute> GetRoute(const PeerIdentity& peer, const VolumeInfo& volume, Access access,
                               AcceptedGrants accepted = {});
  Task<Result<ReadResponse>> ResolveRouteAndRead(const PeerIdentity& peer, ReadRequest request,
                                                 const FileReader::Delegate* delegate = nullptr);
  AnswerCache& GetAnswerCache(const VolumeRoute& route) { return route.tree ? route.tree->answers : answers_; }
  bool KnowsAllRevocations(uint64_t known_count) const;

  NodeContext context_;
  Shared& shared_;
  // Nullopt for the main loop's own.
  const std::optional<Remote<GatewayWorker>> main_worker_;
  uint64_t& query_count_;
  WriteCounters write_counters_{context_.runtime.metrics()};
  BatchGate short_write_gate_;
  PayloadClient payload_;
  AnswerCache answers_;
  FileReader file_reader_;
  ReleasedViews released_views_{context_.runtime, context_.cluster};
  std::map<GroupId, ShardLink> links_;
  std::map<TreeKey, TreeLink> tree_links_;
  CallReceiver<GatewayWorker> receiver_{context_.runtime, *this};
};

}  // namespace rowan
