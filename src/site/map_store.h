// A site's durable metadata, in one key-value store: the maps, the objects that they name and that have yet to be
// fetched, and the releases that are staged.
//
// A page of a map and its pending objects are written atomically, a pending object is removed only after its payload is
// durable, and a release is recorded only after its maps are complete and each of its volumes has no pending object or
// is marked as having a backlog. So no crash ends the staging of a recorded release. Everything here can be staged
// again, so a damaged store is discarded.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "rpc/schema/release_site.h"
#include "runtime/batcher.h"
#include "site/block_set.h"
#include "site/site_options.h"
#include "volume/replica/snapshot_replica.h"

namespace rowan {

// Names the server at which a difference cursor is valid: a shard, or one incarnation of a peer's maps.
struct CursorSource {
  using Format = StoredRecordFormat;
  GroupId shard;
  uint64_t replica_id = 0;

  bool operator==(const CursorSource&) const = default;
};

struct PendingObject {
  using Format = StoredRecordFormat;
  ObjectId object;
  BlockSet blocks;
  std::set<ChunkId> chunks;  // Those that named the blocks.
};

class MapStore {
 public:
  // Starts empty if the store is damaged, or was written for another `payload_index_id` (ObjectLog::index_id).
  static Task<Result<std::unique_ptr<MapStore>>> Open(Runtime& runtime, const SiteOptions& options,
                                                      uint64_t payload_index_id);
  // Requires that no MapStore is open.
  static Task<Status> Remove(Runtime& runtime);

  SnapshotReplica& replica() { return *replica_; }
  // Check it before a result that was computed from this store leaves the process.
  const Status& status() const { return store_.status(); }
  // Has the maps reopened, or discarded if `error` is kCorrupt.
  void SetError(Status error) { store_.SetError(std::move(error)); }
  Task<Result<bool>> VerifyNextPart() { return backing_store_->VerifyNextPart(); }
  // See MapVerifier.
  bool IsVerified();
  void MarkVerified();
  uint64_t replica_id() const { return replica_id_; }
  uint64_t payload_index_id() const { return header_.payload_index_id; }

  // Makes all earlier updates durable.
  Task<Status> Flush() { return writes_.Submit(Durability::kSynced); }
  // Called between steps of a long job: bounds the unwritten updates, and lets requests run. The job continues
  // while one checkpoint is written.
  Task<Status> YieldAndCheckpoint();

  const std::map<ReleaseKey, Release>& staged_releases() const { return staged_releases_; }
  // The channels whose staged releases contain `view`; null if there is none.
  const std::vector<std::string>* FindChannels(const View& view) const;
  // `handler` is called whenever a result of FindChannels may have changed.
  void SetViewChangeHandler(std::function<void()> handler) { view_change_handler_ = std::move(handler); }
  // The release counts as staged once it is durable.
  Task<Status> AddStagedRelease(Release release);
  void RemoveStagedRelease(const ReleaseKey& key);

  // `volume` is the one that is being staged, which is the object's own or a clone of it.
  // Adds to what is pending for the object already.
  void AddPendingObject(VolumeId volume, PendingObject pending);
  // For its own volume.
  bool IsObjectPending(const ObjectId& object);
  std::optional<PendingObject> FindPendingObject(VolumeId volume, const ObjectId& object);
  bool HasPendingObjects(VolumeId volume) { return !ListPendingObjects(volume, std::nullopt, 1).empty(); }
  void RemovePendingObject(VolumeId volume, const ObjectId& object);
  // In the order in which the objects were written, which is the same at every site.
  std::vector<PendingObject> ListPendingObjects(VolumeId volume, const std::optional<ObjectId>& after,
                                                size_t max_count);

  // A volume has a backlog while its pending objects include some that a staged release has deferred.
  bool HasBacklog(VolumeId volume);
  void SetBacklog(VolumeId volume, bool has_backlog);

  // An object is absent if it did not fit or was evicted. With `is_superseded`, the newest snapshot does not name it.
  void AddAbsentObject(const ObjectId& object, bool is_superseded);
  void RemoveAbsentObject(const ObjectId& object);
  // It may also be true if only another snapshot of the volume names the absent objects.
  bool HasAbsentObjects(const View& view);

  CursorSource GetCursorSource(VolumeId volume);
  void SetCursorSource(VolumeId volume, CursorSource source);

 private:
  struct Header {
    using Format = StoredRecordFormat;
    uint32_t format_version = 0;
    uint64_t payload_index_id = 0;
  };

  MapStore(Runtime& runtime, const SiteOptions& options, std::unique_ptr<KeyValueStore> backing_store);
  static Task<Result<std::unique_ptr<MapStore>>> OpenExisting(Runtime& runtime, const SiteOptions& options,
                                                              uint64_t payload_index_id);
  Status Load(uint64_t payload_index_id);
  Task<Result<std::vector<Status>>> WriteUpdates(std::vector<Durability> requests);
  Task<> WriteInBackground();
  void IndexViews();
  template <typename T>
  T DecodeValue(const std::optional<std::string_view>& value);

  Runtime& runtime_;
  const SiteOptions& options_;
  std::unique_ptr<KeyValueStore> backing_store_;
  WriteBehindStore store_;
  std::unique_ptr<SnapshotReplica> replica_;
  const uint64_t replica_id_ = runtime_.GetRandom() | 1;
  Header header_;
  std::map<ReleaseKey, Release> staged_releases_;
  absl::flat_hash_map<View, std::vector<std::string>> channels_by_view_;
  // By volume and `is_superseded`: whether any object is absent. Each report asks for each volume of each release.
  absl::flat_hash_map<std::pair<VolumeId, bool>, bool> has_absent_objects_;
  std::function<void()> view_change_handler_;
  // Serializes checkpoints, and keeps a cancelled caller from interrupting one.
  Batcher<Durability, Status> writes_;
  bool has_write_failed_ = false;
  TaskGroup background_checkpoint_;
};

}  // namespace rowan
