// The root of `mount --all`, which lists the granted volumes. It also answers for the root directory of a volume that
// is not attached, by fresh reads without a session, so that `ls -l` attaches nothing.
//
// The kernel caches a volume's name for a second, so most path walks send no request for it. A deletion does not wait
// for that: every request for a deleted volume fails with ESTALE, upon which the kernel looks the name up again.
#pragma once

#include <map>
#include <set>

#include "fuse/live/volume_table.h"

namespace rowan {

class VolumeListFileSystem final : public FileSystem {
 public:
  VolumeListFileSystem(FuseConnection& connection, ServerPool& pool, VolumeTable& volumes);

  // Whether the last lookup of the thread of `request` led to `volume` by a name that no server had confirmed. The
  // request must then fail, even if the outage has just ended. Returns true once for each such lookup.
  bool TakeFailedLookup(fuse_req_t request, VolumeId volume);
  // Whether `request`, which is for the root of `volume`, may come from a descriptor that such a lookup has given out.
  bool NeedsConfirmation(fuse_req_t request, const VolumeTable::Volume& volume) const;
  // Fails with kStale if `volume` has lost the name of that lookup.
  Task<Status> ConfirmName(VolumeTable::Volume& volume);

 private:
  // For kernels before Linux 5.14, which ignore a new generation and so leave the descriptors of a former name valid.
  struct UnconfirmedName {
    std::string name;
    // Those whose last lookup of the volume has failed.
    std::set<pid_t> thread_ids;
  };

  struct FailedLookup {
    pid_t thread_id = 0;
    VolumeId volume;
    TimePoint expiry_time;
  };

  struct KnownName {
    fuse_ino_t node = 0;
    Attributes attributes;
    bool is_cacheable = false;
  };

  Result<InodeLocation> LocateInode(fuse_ino_t node) override;
  const Attributes* FindFixedAttributes(fuse_ino_t node) const override {
    return node == FUSE_ROOT_ID ? &root_attributes_ : nullptr;
  }
  Task<Status> Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) override;
  Task<Result<VolumeInfo>> FindVolume(std::string name);
  Task<Result<KnownName>> ResolveName(std::string name);
  void RecordLookup(VolumeTable::Volume& volume, const std::string& name, pid_t thread_id, bool is_confirmed);
  Task<Status> FetchVolumes();
  Task<> RefreshRootTimes(Future<Status> result);
  Task<Status> GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> FetchAvailableBytes();
  Task<Status> GetUsage(fuse_req_t request, fuse_ino_t node) override;
  Task<Status> GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity) override;
  Task<Status> ReadDirectory(fuse_ino_t node, DirectoryReply reply) override;

  ServerPool& pool_;
  // Set by a request that follows a permission check of the root. Until then the kernel may lack the root's mode, and
  // would refuse a caller whose GETATTR reply an invalidation has overtaken.
  bool is_root_checked_ = false;
  VolumeTable& volumes_;
  Attributes root_attributes_;
  absl::flat_hash_map<std::string, KnownName> known_names_;
  std::vector<FailedLookup> failed_lookups_;
  std::map<VolumeId, UnconfirmedName> unconfirmed_names_;
  // Fetched when a listing starts or the root's attributes have expired, and sorted by cookie.
  std::vector<VolumeInfo> listed_volumes_;
  uint64_t listing_sequence_ = 0;  // Of the fetch of `listed_volumes_`.
  uint64_t started_listing_count_ = 0;
  uint64_t available_bytes_ = 0;
  TaskGroup refreshes_;
};

}  // namespace rowan
