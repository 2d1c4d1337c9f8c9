// The live volumes of one mount: either a single one, which has index 0 and stays attached, or any number of them, each
// attached on first use and detached when it is idle.
//
// A volume keeps its index for the lifetime of the mount, so the kernel's nodes stay valid while it is detached. Only
// an attached volume has a session and caches. Its retained records are in the scope of its index.
#pragma once

#include <absl/container/node_hash_map.h>

#include "fuse/live/creation_stamps.h"
#include "fuse/live/live_file_system.h"
#include "fuse/transactions/volume_transactions.h"

namespace rowan {

class VolumeTable {
 public:
  struct Attachment {
    std::unique_ptr<VolumeClient> client;
    std::unique_ptr<LiveFileSystem> file_system;  // Null while the volume is detached.
    std::unique_ptr<VolumeTransactions> transactions;
  };

  struct RetainedVolume {
    uint32_t index = 0;
    VolumeId id;
    std::string name;
    InodeId mounted_directory = kRootInode;
    bool is_attached = false;
    bool is_writable = false;

    static constexpr size_t kBaseFieldCount = 6;
    // The name by which a lookup has returned the volume during an outage, until a server confirms it.
    std::string unconfirmed_name;
    uint32_t root_generation = 0;  // In the kernel's sense.
    // As in MountedFileSystem. It stays 0 in a mount that version 0.4 has made, whose kernel has inodes with that.
    uint32_t source_generation = 0;
    // Absent in a mount that version 0.5 has made, whose kernel has inodes without their stamps.
    std::optional<CreationStamps> creation_stamps;
  };

  struct Volume {
    NodeMap GetNodeMap() const { return NodeMap(state.index, state.mounted_directory, &views); }

    RetainedVolume state;
    RetainedRecord record;  // Of `state`.
    RetainedMemory memory;
    ViewTable& views;
    Attachment attachment;
    // Set while the volume is being attached or detached.
    std::optional<Future<Status>> transition;
    Version floor;  // Of the reads without an attachment (I7).
    // Whoever uses the attachment resets it.
    Duration idle_time{};
    // Detaches the volume as soon as no file is open, so that it gets the host's current grant.
    bool needs_new_session = false;
    size_t flush_count = 0;  // Of the FlushOpenFiles calls in progress, which keep the volume attached.
  };

  // `client_options` applies to every volume; the table sets its fields that name one.
  VolumeTable(FuseConnection& connection, ServerPool& pool, SnapshotFileSystem& snapshots, LiveMountOptions options,
              VolumeClientOptions client_options);
  ~VolumeTable();

  // Takes over the predecessor's volumes without asking any server, or attaches the only volume.
  Task<Status> Start();
  // As in LiveFileSystem, for every present and future attachment.
  void StartServing();
  Task<> PrepareHandover();
  // As in LiveFileSystem, for every attached volume.
  Task<Status> FlushOpenFiles();
  // Commits the queued writes and closes the sessions, after the kernel connection has ended.
  Task<Status> Shutdown();

  // False for the node of some file handles that another mount has made.
  bool HasVolume(fuse_ino_t node) { return volumes_.contains(GetIndex(node)); }
  // `node` must be one that the mount has given to the kernel.
  Volume& GetVolume(fuse_ino_t node) { return volumes_.at(GetIndex(node)); }
  // Null unless `node` is in the view of a transaction, and the kernel may still have it.
  ViewTable::View* FindView(fuse_ino_t node) {
    return NodeMap::IsViewNode(node) ? views_.FindViewBySlot(NodeMap::GetViewSlot(node)) : nullptr;
  }
  // The index that the volume has, or that AddVolume would give it now.
  uint32_t ChooseIndex(VolumeId id) const;
  // Returns the existing entry if there is one. It does not attach the volume.
  Result<Volume*> AddVolume(const VolumeInfo& info);
  // Attaches `volume`, unless it is being detached: then this only waits for that. kStale if it has been deleted.
  Task<Status> AdvanceAttachment(Volume& volume);

 private:
  uint32_t GetIndex(fuse_ino_t node) {
    const ViewTable::View* const view = FindView(node);
    return view != nullptr ? view->state.volume_index : NodeMap::GetVolumeIndex(node);
  }
  Volume& InsertVolume(const RetainedVolume& state, std::optional<RetainedRecord> record = std::nullopt);
  std::vector<Volume*> ListAttachedVolumes();
  void StartTransition(Volume& volume, Task<Status> transition);
  Task<Result<std::unique_ptr<VolumeClient>>> OpenClient(Volume& volume);
  Task<Status> CheckClient(Volume& volume, VolumeClient& client);
  Task<Status> Attach(Volume& volume);
  // Attaches the volume if necessary. The mount must have seen it.
  Task<Result<VolumeClient*>> FindClient(VolumeId id);
  // Removes the attachment at once, and returns the task that closes it.
  Task<Status> Detach(Volume& volume);
  Task<> RunSweeps();
  void DetachIdleVolumes();
  void TrimIdleCaches();

  FuseConnection& connection_;
  ServerPool& pool_;
  SnapshotFileSystem& snapshots_;
  const LiveMountOptions options_;
  const VolumeClientOptions client_options_;
  bool is_serving_ = false;
  // The volume whose gateway advice the pool follows.
  const Volume* balanced_volume_ = nullptr;
  ViewTable views_;
  absl::node_hash_map<uint32_t, Volume> volumes_;  // By index.
  TaskGroup transitions_;
  TaskGroup sweeps_;
};

}  // namespace rowan
