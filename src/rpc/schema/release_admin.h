// Administration of releases, at the catalog's leader. The conventions are those of catalog_admin.h.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "rpc/schema/release.h"
#include "rpc/schema/release_site.h"
#include "rpc/schema/request_id.h"

namespace rowan {

struct PublishSource {
  using Format = FrozenValueFormat;
  std::string volume_name;
  std::string snapshot_name;  // Empty for the live volume.
};

struct PublishPath {
  using Format = FrozenValueFormat;
  std::string volume_name;
  std::string path;  // From the volume's root.
};

// Starts a publish, which then completes without the caller; follow it with GetPublishStatusRequest. It creates the
// channel if necessary. The publishes of one channel take their snapshots, and their numbers, in the order of arrival.
struct PublishReleaseRequest {
  static constexpr Method kMethod{240, "PublishRelease", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string channel;
  // If empty: the live volumes of the channel's latest publish, or for a new channel the volume that has its name.
  std::vector<PublishSource> sources;
  // How long to wait for files that are still being written.
  Duration unfinished_file_timeout = 30s;

  static constexpr size_t kBaseFieldCount = 4;
  bool allows_unfinished_snapshots = false;  // Whether a named snapshot may contain unfinished files (I17).
  // The channel's volumes that the release may lack. Never in the log: see catalog/releases/publish_policy.h.
  std::set<std::string> dropped_volumes;
  // An older leader ignores the next two fields, so the sender must check for feature version 5.
  // The release is staged and readable by its number, but only an ActivateCandidateRequest makes it current.
  bool is_candidate = false;
  // In place of `sources`: the release is the current one, with these paths as they are in the live volumes.
  std::vector<PublishPath> only_paths;
  // The publish fails, with a message that ends in kUncommittedChangeAdvice, if a live volume has changed outside a
  // transaction or a finished import since its last full release. Ignored before feature version 6.
  bool refuses_uncommitted_changes = false;
};

inline constexpr std::string_view kUncommittedChangeAdvice =
    "; if these changes are complete, pass --allow-uncommitted or publish a snapshot as VOLUME@SNAPSHOT, and to avoid "
    "this question make changes with `rowan transaction run` or `rowan import`";

// Starts a publish of an earlier release's content, under a new number (I10).
struct RollBackReleaseRequest {
  static constexpr Method kMethod{241, "RollBackRelease", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string channel;
  ReleaseNumber number;  // ReleaseNumber() is the release before the one that introduced the current content.
};

// Makes a staged candidate the current release. kConflict once the channel has a later release that is no candidate
// (I10). Feature version 5.
struct ActivateCandidateRequest {
  static constexpr Method kMethod{248, "ActivateCandidate", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string channel;
  ReleaseNumber number;
};

enum class PublishPhase : uint8_t { kSnapshotting, kStaging, kActivated, kFailed };

struct SiteReleaseStatus {
  std::string site_name;
  bool is_live = false;
  bool is_staged = false;
  StagingProgress progress;  // Empty unless the site is staging this release.

  static constexpr size_t kBaseFieldCount = 4;
  bool lacks_payload = false;  // See SyncSiteRequest::incomplete_releases.
};

struct PublishStatus {
  PublishPhase phase = PublishPhase::kSnapshotting;
  ReleaseNumber number;        // From kStaging on.
  Status error;                // In kFailed.
  std::string waiting_reason;  // In kSnapshotting: the shard's message about an unfinished file, if any.
  std::vector<SiteReleaseStatus> sites;
};

// Returns as soon as the publish or rollback `request_id` is activated or has failed, and otherwise after `max_wait`
// (at most 10 s). kActivated is committed: every later resolution gives `number` or a higher one (I11). For a
// candidate it means only that the staging has ended.
struct GetPublishStatusRequest {
  static constexpr Method kMethod{242, "GetPublishStatus", Role::kAdmin};
  using Response = PublishStatus;

  RequestId request_id;
  Duration max_wait{};
};

enum class ReleaseState : uint8_t { kStaging, kActive, kRetiring };

struct ReleaseOverview {
  Release release;
  ReleaseState state = ReleaseState::kStaging;
  std::string publisher;
  ReleaseNumber rollback_source;  // Set if this release repeats that one.
  std::vector<std::string> holds;
  uint32_t host_count = 0;              // Host sessions that report it as used, and not as idle.
  std::vector<std::string> host_names;  // The first 8 of them.
  std::vector<SiteReleaseStatus> sites;

  static constexpr size_t kBaseFieldCount = 8;
  bool is_candidate = false;  // It has never been activated.
};

struct ChannelOverview {
  std::string name;
  ReleaseNumber current;
  uint32_t retention_count = 0;
  uint32_t host_count = 0;
  std::vector<ReleaseOverview> releases;  // Not yet retired, in ascending order.

  static constexpr size_t kBaseFieldCount = 5;
  // The host counts are lower bounds, because a session of an earlier leader may not have reported yet.
  bool may_have_unknown_hosts = false;
};

// A fresh read, for `release list`, `release status` and `release diff`.
struct ListChannelsRequest {
  static constexpr Method kMethod{243, "ListChannels", Role::kServer};
  using Response = std::vector<ChannelOverview>;

  std::string channel;  // Empty for all channels; otherwise kNotFound if it does not exist.
  bool includes_sites = false;
};

// Adds or removes a named hold. A release with a hold is not retired.
struct SetReleaseHoldRequest {
  static constexpr Method kMethod{244, "SetReleaseHold", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string channel;
  ReleaseNumber number;
  std::string hold_name;
  bool is_held = true;

  static constexpr size_t kBaseFieldCount = 5;
  // Set by the catalog for a client, which may change only the holds that it has added. Feature version 5.
  std::string owner;
};

// Keeps the newest `retention_count` activated releases (1 to 256; 5 by default).
struct SetRetentionRequest {
  static constexpr Method kMethod{245, "SetRetention", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string channel;
  uint32_t retention_count = 0;
};

// Ends the channel: it has no current release, and its releases retire as their hosts stop using them. kBusy while it
// has a hold or an unfinished publish. A later publish continues the numbering.
struct DeleteChannelRequest {
  static constexpr Method kMethod{246, "DeleteChannel", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string channel;
};

// Fails every publish of the channel that is not activated yet, and withdraws its candidates; kNotFound if there is
// none of either. Numbers are not reused.
struct CancelPublishRequest {
  static constexpr Method kMethod{247, "CancelPublish", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string channel;
};

}  // namespace rowan
