// What a live mount serves. It passes each request to the file system that owns its node (journal/mount-roots.md): a
// volume's LiveFileSystem, which receives inodes in place of node ids, the `.snapshots` trees, or the list of volumes.
//
// It refuses changes of read-only nodes with EROFS, and requests that span two owners with EXDEV. A request for a
// volume that is not attached waits for the attachment, and is then dispatched again. The view of a transaction is part
// of its volume, and only its owner and root may enter it.
#pragma once

#include "base/lru_cache.h"
#include "fuse/immutable/snapshot_file_system.h"
#include "fuse/live/deferred_calls.h"
#include "fuse/live/tree_call_handler.h"
#include "fuse/live/volume_list_file_system.h"

namespace rowan {

class RoutingFileSystem final : public MountedFileSystem {
 public:
  RoutingFileSystem(FuseConnection& connection, ServerPool& pool, const LiveMountOptions& options,
                    VolumeClientOptions client_options);

  fuse_lowlevel_ops GetOperations() const override;
  MutationJournal* FindMutationJournal(fuse_ino_t node) override;
  uint32_t GetNodeGeneration(fuse_ino_t node) override;
  uint32_t GetSourceGeneration(fuse_ino_t node) override;
  void RecordCreationStamp(fuse_ino_t node, uint32_t stamp) override;
  Task<> PrepareHandover() override { return volumes_.PrepareHandover(); }

  VolumeTable& volumes() { return volumes_; }

 private:
  enum class Use : uint8_t {
    kInspection,  // What `ls -l` does with an entry. For a volume's root, it needs no attachment.
    kRead,
    kSearch,        // Of a directory.
    kHandleChange,  // Needs no write access, but is not safe to repeat.
    kChange,
    kDataChange,  // Through a handle that a kChange has opened.
  };

  static RoutingFileSystem& FromRequest(fuse_req_t request) {
    return static_cast<RoutingFileSystem&>(FuseConnection::FromRequest(request).file_system());
  }
  // Starts the member function `kHandler` of `node`'s owner. From kChange on, that is always a LiveFileSystem.
  template <auto kHandler, Use kUse, typename... Arguments>
  static void Forward(fuse_req_t request, fuse_ino_t node, Arguments... arguments);
  // As Forward, for the requests that DeferredCalls runs.
  template <auto kHandler, typename... Arguments>
  static void ForwardNameChange(fuse_req_t request, fuse_ino_t node, Arguments... arguments);
  // For the names "." and "..", by which the kernel resolves a file handle.
  static void ForwardHandleLookup(fuse_req_t request, fuse_ino_t node, const char* name);
  static void ForwardLookup(fuse_req_t request, fuse_ino_t directory, const char* name);
  // As Forward, for a request that creates `name`.
  template <auto kHandler, typename... Arguments>
  static void ForwardNewName(fuse_req_t request, fuse_ino_t directory, const char* name, Arguments... arguments);
  static void ForwardIoctl(fuse_req_t request, fuse_ino_t node, unsigned command, void* argument, fuse_file_info* file,
                           unsigned flags, const void* input, size_t input_size, size_t output_size);
  static void ForwardCreation(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode,
                              fuse_file_info* file);
  static void ForwardWritableOpen(fuse_req_t request, fuse_ino_t node, fuse_file_info* file);
  static void ForwardAttributeChange(fuse_req_t request, fuse_ino_t node, struct stat* values, int mask,
                                     fuse_file_info* file);
  // smbd serves an SMB client on one thread, and repeats only opens. So while a drain waits for that client's close,
  // it must not defer the change that `handler` makes.
  static Task<Status> RunWithSambaBypass(fuse_req_t request, LiveFileSystem& owner, Task<Status> handler);
  // For the `handler` of a writable open of `node`.
  static Task<Status> RunAndRecordOpener(fuse_req_t request, LiveFileSystem& owner, fuse_ino_t node,
                                         Task<Status> handler);
  static void AddIrregularOperations(fuse_lowlevel_ops& operations);

  void StartTreeCall(fuse_req_t request, fuse_ino_t node, uint64_t handle, const TransactionBuffer& buffer);
  void StartTransactionCall(fuse_req_t request, fuse_ino_t node, uint64_t handle, const TransactionBuffer& buffer);
  // Whether the kernel has shown that the caller of a changing ioctl has the directory `node` of the attached `volume`
  // in a writable mount. Otherwise it refuses the request. See kWriteProbeXattrName.
  bool CheckWriteProbe(fuse_req_t request, const VolumeTable::Volume& volume, fuse_ino_t node, uint64_t handle);
  // Null unless `node` is of a live volume.
  VolumeTable::Volume* FindVolume(fuse_ino_t node);
  // Null if the request has been refused or deferred. It converts `node` to the owner's name for it.
  FileSystem* SelectOwner(fuse_req_t request, fuse_ino_t& node, Use use);
  // The errno with which the transactions of the attached `volume` refuse the request, or 0.
  int CheckTransactionAccess(fuse_req_t request, VolumeTable::Volume& volume, fuse_ino_t node, Use use);
  // As SelectOwner, for Use::kChange.
  LiveFileSystem* SelectLiveOwner(fuse_req_t request, fuse_ino_t& node);
  // Tells `deferred_calls_` if the path walk of `request` may have used up the kernel's one repetition.
  void RecordUsedRepetition(fuse_req_t request, LiveFileSystem& owner);
  // Converts the second node of a change likewise. Refuses the request and returns false if it has another owner.
  bool ConvertOtherNode(fuse_req_t request, fuse_ino_t node, fuse_ino_t& other_node);
  Task<Status> SyncVolumes(fuse_req_t request);
  Task<Status> ConfirmNameAndRepeat(fuse_req_t request, VolumeTable::Volume& volume);
  Task<Status> AttachAndRepeat(fuse_req_t request, VolumeTable::Volume& volume);

  FuseConnection& connection_;
  const bool has_volume_list_;
  SnapshotFileSystem snapshots_;
  VolumeTable volumes_;
  VolumeListFileSystem volume_list_;
  DeferredCalls deferred_calls_{connection_};
  TreeCallHandler tree_calls_{connection_.runtime(), connection_.inspector()};
  LruCache<pid_t, fuse_ino_t> write_probes_{/*capacity=*/1024};  // See kWriteProbeXattrName.
};

}  // namespace rowan
