// Serves the administrative requests of catalog_admin.h and release_admin.h, and the lookups of catalog.h.
#pragma once

#include <vector>

#include "catalog/releases/publish_controller.h"
#include "catalog/releases/retirement_controller.h"
#include "catalog/releases/staging_controller.h"
#include "catalog/topology/node_monitor.h"
#include "rpc/schema/clone.h"
#include "rpc/schema/delegation.h"
#include "rpc/schema/maintenance.h"
#include "rpc/schema/mirrored_settings.h"
#include "rpc/schema/site_channels.h"
#include "rpc/schema/storage_class.h"
#include "rpc/schema/volume_name.h"

namespace rowan {

class AdminHandlers {
 public:
  AdminHandlers(CatalogReplica& replica, NodeMonitor& monitor, PublishController& publishes, StagingController& staging,
                RetirementController& retirement)
      : replica_(replica), monitor_(monitor), publishes_(publishes), staging_(staging), retirement_(retirement) {}

  void RegisterHandlers();

 private:
  // Commits `request`, logs it, and waits until the nodes have any topology change that it made.
  template <typename Request>
  Task<Result<Outcome>> ExecuteMutation(const PeerIdentity& peer, Request request);
  template <typename Request>
  Task<Result<Empty>> HandleMutation(const PeerIdentity& peer, Request request);
  template <typename Request>
  Task<Result<VolumeInfo>> HandleVolumeMutation(const PeerIdentity& peer, Request request);
  // For a request that changes a channel's releases, and that a client may send.
  template <typename Request>
  Task<Result<Empty>> HandlePublish(const PeerIdentity& peer, Request request);
  // kBusy if `key` is a candidate that most running sites lack: they may have changed since its publish. The state
  // machine decides every other case.
  Status CheckCandidateIsStaged(const ReleaseKey& key) const;
  // For a drain or a removal.
  template <typename Request, NodeState kState>
  Task<Result<Empty>> HandleNodeStateChange(const PeerIdentity& peer, Request request);
  template <typename Request>
  Task<Result<Empty>> RecordRefusal(const PeerIdentity& peer, Request request, Status refusal);
  // Refuses `request`, which gives `name` to a volume, if a gateway could still confirm a name of one of `deletions`.
  template <typename Request>
  Task<Status> PrepareName(const PeerIdentity& peer, Request request, std::string name,
                           std::vector<RecordVolumeDeletionRequest> deletions);
  template <typename Request>
  Task<Result<VolumeInfo>> HandleNewVolume(const PeerIdentity& peer, Request request);
  Task<Result<VolumeInfo>> HandleCreateVolume(const PeerIdentity& peer, CreateVolumeRequest request);
  Task<Result<VolumeInfo>> HandleRestoreVolume(const PeerIdentity& peer, RestoreVolumeRequest request);
  Task<Result<VolumeInfo>> HandleSetRedundancy(const PeerIdentity& peer, SetRedundancyRequest request);
  // Whether `redundancy` may be logged.
  Status CheckRedundancy(Redundancy redundancy) const;
  Task<Result<VolumeInfo>> HandleSetColdPolicy(const PeerIdentity& peer, SetColdPolicyRequest request);
  Status CheckStorageClassesAreSupported() const;
  Task<Result<std::vector<NodeInfo>>> HandleAddNodes(const PeerIdentity& peer, AddNodesRequest request);
  Task<Result<Empty>> HandleSetMaintenance(const PeerIdentity& peer, SetMaintenanceRequest request);
  Task<Result<Empty>> HandleSetSiteChannels(const PeerIdentity& peer, SetSiteChannelsRequest request);
  Task<Result<Empty>> HandleRevokeCertificate(const PeerIdentity& peer, RevokeCertificateRequest request);
  Task<Result<Empty>> HandlePurgeVolume(const PeerIdentity& peer, PurgeVolumeRequest request);

  // Runs the wrapped request as its client, if that may publish the channel.
  template <typename Request, auto kHandler>
  Task<Result<typename Request::Response>> HandleForwarded(const PeerIdentity& peer,
                                                           ForwardedRequest<Request> forwarded);

  // Answers a request with AnswerQuery, as a fresh read.
  template <typename Request>
  Task<Result<typename Request::Response>> HandleQuery(const PeerIdentity& peer, Request request);
  Result<std::vector<CloneOverview>> AnswerQuery(const ListClonesRequest& request) const;
  Result<Topology> AnswerQuery(const GetTopologyRequest& request) const;
  Result<VolumeInfo> AnswerQuery(const LookUpVolumeRequest& request) const;
  Result<std::optional<GroupId>> AnswerQuery(const LocateVolumeRequest& request) const;
  Result<std::vector<VolumeOverview>> AnswerQuery(const ListVolumesRequest& request) const;
  Result<std::vector<ChannelOverview>> AnswerQuery(const ListChannelsRequest& request) const;
  Result<MirroredSettings> AnswerQuery(const GetMirroredSettingsRequest& request) const;

  Task<Result<PublishStatus>> HandleGetPublishStatus(const PeerIdentity& peer, GetPublishStatusRequest request);
  Result<PublishStatus> GetPublishStatus(RequestId request_id) const;

  CatalogReplica& replica_;
  NodeMonitor& monitor_;
  PublishController& publishes_;
  StagingController& staging_;
  RetirementController& retirement_;
  // Each publish is resolved against a state that includes the previous one.
  Semaphore publish_mutex_{1};
  // Likewise each drain, removal or maintenance.
  Semaphore node_mutex_{1};
};

}  // namespace rowan
