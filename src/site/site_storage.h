// Owns a site's payload, maps and staging, and replaces the maps when they or the payload index turn out to be damaged.
#pragma once

#include <atomic>
#include <memory>

#include "runtime/space_reserve.h"
#include "site/map_verifier.h"
#include "site/stager.h"

namespace rowan {

class SiteStorage {
 public:
  SiteStorage(NodeContext context, const SiteOptions& options);

  Task<Status> Start();

  // kUnavailable while the maps are damaged or being replaced. The pointer is valid until the next co_await.
  Result<MapStore*> GetMaps();
  // The channels whose staged releases contain `view`. If there is none: kStale once the view has been retired, and
  // otherwise kUnavailable.
  Task<Result<std::vector<std::string>>> FindChannels(View view);
  // Increases whenever a result of FindChannels may change. Any thread may read it.
  const std::atomic<uint64_t>& view_change_count() const { return view_change_count_; }
  Result<VersionedAnswer> AnswerQuery(const ViewQuery& query);
  SitePayload& payload() { return *payload_; }
  ReadAdvisor& advisor() { return advisor_; }
  // These four require that GetMaps succeeds.
  MapState GetMapState(const View& view) const { return staging_->stager.GetMapState(view); }
  Status CheckMapsAreVerified() const { return staging_->verifier.CheckIsVerified(); }
  DifferenceRelay& relay() { return staging_->context.relay; }
  // Notified when a map grows or is complete, and when an object ceases to be pending.
  WaitQueue& transfer_advanced() { return transfer_advanced_; }

 private:
  struct Staging {
    Staging(SiteStorage& storage, std::unique_ptr<MapStore> opened_maps);

    std::unique_ptr<MapStore> maps;
    StagingContext context;
    MapVerifier verifier{context};
    Stager stager;
  };

  Task<Status> OpenPayloadAndMaps();
  Task<Status> OpenMaps();
  Status CheckMaps() const;
  Status RefuseUnstagedView(const View& view);
  Task<> MonitorMaps();
  Task<> MonitorExcludedChannels();
  void RecordPresence(const ObjectId& object, bool is_present);
  void FillSyncRequest(SyncSiteRequest& request);
  void FillNodeReport(NodeReport& report);

  NodeContext context_;
  const SiteOptions& options_;
  uint64_t& refusal_count_ = context_.runtime.metrics().GetValue("site_unstaged_refusals_total");
  std::atomic<uint64_t> view_change_count_ = 0;
  bool has_presence_changed_ = false;  // Since MonitorMaps last flushed the maps.
  WaitQueue plan_changed_;
  WaitQueue transfer_advanced_;
  SpaceReserve reserve_;
  std::unique_ptr<SitePayload> payload_;
  PlanFollower follower_;
  ReadAdvisor advisor_;
  std::unique_ptr<Staging> staging_;
  TaskGroup tasks_;
};

}  // namespace rowan
