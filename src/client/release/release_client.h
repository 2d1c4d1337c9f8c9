// A host's view of one channel, through a ServerPool of sites. Read a release's volumes with ViewReader.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/connection/server_pool.h"
#include "rpc/schema/release.h"

namespace rowan {

struct ReleaseClientOptions {
  std::string channel;
  std::string host_name;
  // A file on Runtime::disk() for the floor.
  std::string state_path;
  Duration report_interval = 5s;
  // With `channel`, the key of the floor, so that one state file can serve several clusters and channels in turn.
  ClusterId cluster_id;
};

class ReleaseClient {
 public:
  // kNotFound if the channel has no release.
  static Task<Result<std::unique_ptr<ReleaseClient>>> Open(ServerPool& pool, ReleaseClientOptions options);
  virtual ~ReleaseClient() = default;

  // A fresh read, never below the floor; a higher floor is saved, as by StateFile::Save, before this completes (I11).
  virtual Task<Result<ReleaseNumber>> ResolveCurrent() = 0;
  // For any thread: the result of ResolveCurrent while the lease of an earlier call lasts, and else ReleaseNumber().
  virtual ReleaseNumber FindLeasedCurrent() const = 0;
  // kNotFound if the release is not active yet or is retired, or if it is retiring and the host would start to use it.
  virtual Task<Result<Release>> GetRelease(ReleaseNumber number, bool is_in_use) = 0;
  Task<Result<Release>> GetRelease(ReleaseNumber number) { return GetRelease(number, /*is_in_use=*/false); }
  // The active releases that are not retiring, or that this host uses, in ascending order.
  virtual Task<Result<std::vector<ReleaseNumber>>> ListReleases() = 0;

  // `lister` returns the releases that the host still uses, which are then not retired (I14). It is called for each
  // report, with the releases that are waiting to be retired or that were retired while it used them, so that the
  // host can drop its idle references to them.
  virtual void SetUsedReleaseLister(
      std::function<std::vector<ReleaseNumber>(const std::vector<ReleaseNumber>& retiring_releases)> lister) = 0;
  // `lister` is called for each report with the used releases below the current one, and returns those that are idle,
  // as in HostReport.
  virtual void SetIdleReleaseLister(std::function<std::vector<ReleaseNumber>(std::vector<ReleaseNumber>)> lister) = 0;
  // `observer` is called whenever a site has described the channel, so at least once for each report. `releases` is as
  // the result of ListReleases.
  using ChannelObserver = std::function<void(ReleaseNumber current, const std::vector<ReleaseNumber>& releases)>;
  virtual void SetChannelObserver(ChannelObserver observer) = 0;
  // Releases that the lister still returns are kept until the session expires.
  virtual Task<Status> Close() = 0;
};

}  // namespace rowan
