// A channel: releases/N/VOLUME/..., which is immutable, and the symlink `current`, which is looked up in every path
// walk. Each release has its own node for `current`, because the kernel caches a symlink's target.
//
// A release is in use (I14) while the kernel remembers the directory releases/N. When it is due to retire, that entry
// is invalidated: the kernel then forgets it, unless an open file, a mapping or a working directory lies below it.
// An invalidation detaches the mounts below the entry and fails getcwd in it, so it waits until /proc shows no such
// use.
#pragma once

#include <map>

#include "base/lru_cache.h"
#include "client/jobs/open_releases.h"
#include "client/jobs/process_pins.h"
#include "client/release/job_tracer.h"
#include "client/release/release_client.h"
#include "client/release/release_prefetcher.h"
#include "fuse/device/device_connection.h"
#include "fuse/immutable/current_links.h"
#include "fuse/immutable/immutable_file_system.h"

namespace rowan {

class ReleaseFileSystem final : public ImmutableFileSystem {
 public:
  // `channel_key` is as for ProcessPins.
  ReleaseFileSystem(DeviceConnection& connection, ReleaseClient& client, ServerPool& sites, ReleaseContent& content,
                    const std::string& channel_key);
  ~ReleaseFileSystem() override;

  // Takes over the pinned jobs of the previous mount, and all state of a predecessor. Call it before serving.
  Task<> RestoreState();
  void EnablePrefetching(std::string channel) {
    job_tracer_.emplace(sites_, channel, content_, directories());
    prefetcher_.emplace(sites_, std::move(channel), content_, directories());
  }
  fuse_lowlevel_ops GetOperations() const override;
  bool HasConcurrentLookups() const override { return true; }
  std::optional<fuse_entry_out> TryLookUpConcurrently(fuse_ino_t directory, std::string_view name,
                                                      pid_t thread_id) override;

 private:
  // The second part of the NodeKey of a node above the volumes; the third is its release.
  // A kDeferredLink is the `current` of one path walk, which its READLINK or GETATTR resolves. Its third part is an
  // index.
  enum class NodeKind : uint64_t { kRoot, kReleaseList, kCurrentLink, kRelease, kDeferredLink };

  struct ReleaseUse {
    // Absent until releases/N is looked up.
    std::optional<Release> release;
    RetainedRecord record;  // Of `release`.
    TimePoint last_lookup_time;
    TimePoint next_invalidation_time;
    Duration invalidation_interval{};
    bool is_retiring = false;  // Or retired.
  };

  using Trees = std::vector<std::shared_ptr<ViewReader>>;
  struct ResolvedHandle {
    FoundNode node;
    ReleaseNumber release;
  };

  // About 16 MiB.
  static constexpr size_t kMaxResolvedHandleCount = 65536;

  static NodeKey MakeKey(NodeKind kind, ReleaseNumber release = {});
  // Empty for a node of a volume.
  std::optional<std::pair<NodeKind, ReleaseNumber>> DescribeNode(fuse_ino_t node) const;

  void Forget(fuse_ino_t node, int64_t lookup_count) override;
  Task<Status> Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) override;
  Task<Status> LookUpCurrent(fuse_req_t request);
  Status ReplyWithDeferredLink(fuse_req_t request);
  Task<Result<ReleaseNumber>> ResolveDeferredLink();
  Task<Status> GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> LookUpRelease(fuse_req_t request, fuse_ino_t directory, std::string name);
  // Prepares the node releases/`number`, and returns its attributes.
  Task<Result<Attributes>> LoadRelease(ReleaseNumber number, bool is_pinned);
  Attributes MakeReleaseListAttributes() const;
  Attributes MakeLinkAttributes(ReleaseNumber number) const;
  Task<Status> LookUpVolume(fuse_req_t request, fuse_ino_t directory, ReleaseNumber number, std::string name);
  Task<Status> ListDirectory(fuse_ino_t directory, DirectoryReply reply) override;
  Task<Status> ListReleases(fuse_ino_t directory, DirectoryReply reply);
  Task<Status> Read(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info file) override;
  Task<Result<BufferList>> ReadRange(fuse_ino_t node, const InodeLocation& location, ByteRange range) override;
  Task<Status> ReadSymlink(fuse_req_t request, fuse_ino_t node) override;
  Task<Status> AnswerIoctl(fuse_req_t request, fuse_ino_t node, unsigned command, std::string input);
  // VOLUME/PATH, or an empty string if a part of it is not known.
  std::string FormatPath(fuse_ino_t node) const;

  std::vector<ReleaseNumber> ListUsedReleases(const std::vector<ReleaseNumber>& retiring_releases);
  std::vector<ReleaseNumber> SelectIdleReleases(std::vector<ReleaseNumber> releases);
  void UpdateDirectoryTimes(ReleaseNumber current, const std::vector<ReleaseNumber>& releases);
  bool IsKnownToKernel(ReleaseNumber number) const;
  Task<> DropIdleEntries(std::vector<ReleaseNumber> numbers);
  int GetTreeRank(View view) const override;
  void UpdateTreeRanks();

  // release_file_handles.cc
  Task<Result<FoundNode>> ResolveNodeId(fuse_ino_t id, bool may_use_cache) override;
  Task<Result<FoundNode>> FindParent(NodeKey key, std::shared_ptr<ViewReader> reader) override;
  bool HasFixedTimes(const NodeKey& key) const override;
  Task<Result<FoundNode>> FindVirtualNode(NodeKind kind, ReleaseNumber number);
  // Searches the last of `numbers` first.
  Task<Result<FoundNode>> SearchReleases(fuse_ino_t id, std::vector<ReleaseNumber> numbers);
  // Empty if the release is retired.
  Task<Result<Trees>> LoadHandleTrees(ReleaseNumber number);

  DeviceConnection& device_;
  ReleaseClient& client_;
  ServerPool& sites_;
  ReleaseContent& content_;
  std::optional<ReleasePrefetcher> prefetcher_;
  std::optional<JobTracer> job_tracer_;
  WallTime mount_time_;
  std::string release_listing_;  // Of `releases`, as for RecordListing.
  std::vector<ReleaseNumber> listed_releases_;
  // The volumes of those `listed_releases_` that were searched for a file handle. They keep no release in use.
  std::map<ReleaseNumber, Trees> handle_trees_;
  // The kernel forgets the inode of a handle at each close, and an NFS server opens one for most requests.
  LruCache<fuse_ino_t, ResolvedHandle> resolved_handles_{kMaxResolvedHandleCount};
  std::map<ReleaseNumber, ReleaseUse> releases_;
  std::map<View, int> tree_ranks_;  // Of the volumes of `releases_`.
  bool is_resolution_stalled_ = false;
  // The latest results of ResolveDeferredLink. A walk may reach them without a node of `current`.
  std::set<ReleaseNumber> deferred_releases_;
  ProcessPins pins_;
  const uint32_t job_tag_;
  OpenReleaseFinder open_releases_;
  CurrentLinks current_links_;
  TaskGroup invalidations_;
};

}  // namespace rowan
