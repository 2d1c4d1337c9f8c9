// What sites ask of the catalog's leader (GroupClient for kCatalogGroup). All of it is safe to retry.
#pragma once

#include <string>
#include <vector>

#include "rpc/schema/lease.h"
#include "rpc/schema/release.h"
#include "rpc/schema/topology.h"

namespace rowan {

struct ReleaseKey {
  using Format = FrozenValueFormat;
  std::string channel;
  ReleaseNumber number;

  auto operator<=>(const ReleaseKey&) const = default;
};

struct StagingProgress {
  ReleaseKey release;
  uint64_t staged_bytes = 0;
  uint64_t total_bytes = 0;  // 0 while unknown.
  std::string problem;       // Why staging does not advance, if it does not.

  static constexpr size_t kBaseFieldCount = 4;
  uint64_t staged_record_count = 0;  // Of the maps, which precede the payload.
  bool has_corrupt_map = false;      // Even the whole map from the shard does not balance, so a retry cannot help.
};

struct PlannedRelease {
  Release release;
  // The peer sites to pull from, best first; if empty, the shards and stores. The first may still be staging: wait for
  // it while it answers. Try the next if it fails, and the shards and stores only if all do. Sources never form a
  // cycle, and only 2 sites have none, so the stores send twice the changed bytes. Empty once this site has staged it.
  std::vector<NodeId> sources;
};

struct SitePlan {
  uint64_t digest = 0;
  // Every release that is not retired, by channel and ascending number, including those that await activation. A fresh
  // read: a release that the site had before the call and that is not listed is retired, and can be dropped.
  std::vector<PlannedRelease> releases;

  static constexpr size_t kBaseFieldCount = 2;
  // Those that `releases` omits, because the site does not carry their channels. It drops them too, but must not tell a
  // host that they are retired. Feature version 5.
  std::vector<Release> excluded_releases;
  bool omits_volumes = false;  // As requested. A catalog of release 0.5 always sends them.
};

// A long poll that carries the site's state. It returns the plan as soon as its digest differs from `known_digest`, and
// otherwise, with that digest and no releases, after `max_wait` (at most 10 s; 1 s is suitable). Call it in a loop.
// When `staged_releases` changes, cancel the call and make a new one at once: activation waits for it.
struct SyncSiteRequest {
  static constexpr Method kMethod{250, "SyncSite", Role::kServer};
  using Response = SitePlan;

  NodeId site;
  uint64_t known_digest = 0;  // 0 before the first plan.
  Duration max_wait{};
  std::vector<ReleaseKey> staged_releases;  // Complete and flushed.
  std::vector<StagingProgress> progress;

  static constexpr size_t kBaseFieldCount = 5;
  bool is_disk_unwritable = false;  // Activation then does not wait for this site.
  // Those of `staged_releases` with payload that did not fit or was evicted. It is only displayed.
  std::vector<ReleaseKey> incomplete_releases;
  // The plan's releases then have no volumes. The site reads those of each release once, by a ReadReleasesRequest.
  bool omits_volumes = false;

  NodeId GetSender() const { return site; }
};

// Returns a prefix of `releases` of bounded size, with at least one. kNotFound if one of those has been retired.
struct ReadReleasesRequest {
  static constexpr Method kMethod{252, "ReadReleases", Role::kServer};
  using Response = std::vector<Release>;

  std::vector<ReleaseKey> releases;
};

// One host session's use of one channel (I14). A host reports every few seconds through any site, and its session
// expires after 60 s of silence. The session begins when its first report is answered; it uses no release before that.
//
// The host's promise: it starts no use of a retiring release that it has omitted from a report since it learned of the
// retirement, nor of one that was already retiring in the session's first answer, unless a later ChannelState shows
// that release as no longer retiring. Reports may be repeated or reordered.
struct HostReport {
  SessionId session;  // Random, for each mount.
  std::string channel;
  std::string host_name;
  // The ChannelState::version whose `retiring_releases` the host knew before it listed `used_releases`.
  LogIndex known_version;
  std::vector<ReleaseNumber> used_releases;
  bool is_closing = false;

  static constexpr size_t kBaseFieldCount = 6;
  // Those of `used_releases` with only cached names: no open file and no pin. It is only displayed.
  std::vector<ReleaseNumber> idle_releases;
};

struct ChannelState {
  std::string channel;
  LogIndex version;       // Increases with every change of the channel.
  ReleaseNumber current;  // ReleaseNumber() if the channel does not exist or has no activated release.
  std::vector<ReleaseNumber> active_releases;    // Activated and not retired, in ascending order.
  std::vector<ReleaseNumber> retiring_releases;  // The subset that will be retired once no host uses it.
  std::optional<LeaseGrant> lease;               // Covers `current` alone.

  static constexpr size_t kBaseFieldCount = 6;
  // Of `active_releases`; empty from a server of release 0.3. They tell apart the releases that get one number when a
  // cluster is restored from a backup.
  std::vector<WallTime> creation_times;
  // The first release of each of the last leaders, with its creation time, which no release up to the next entry
  // precedes. It does the same for retired releases.
  std::map<ReleaseNumber, WallTime> history;
};

// Records `host_reports`, then makes a fresh read (I11) of `channels`, which it returns in the same order. A site
// batches its clients' resolutions and reports into it, and answers each client from a call that began after that
// client's request arrived. At most 4096 channels and 4096 reports.
struct ReadChannelsRequest {
  static constexpr Method kMethod{251, "ReadChannels", Role::kServer};
  using Response = std::vector<ChannelState>;

  std::vector<std::string> channels;
  std::vector<HostReport> host_reports;
  LeaseHolderId lease_holder;
};

}  // namespace rowan
