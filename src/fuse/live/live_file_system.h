// A live volume. Every answer is a fresh read (I5), and the kernel caches only what KernelCache allows. Only mmap and
// splice go through the page cache, which PageCache keeps consistent. MappableFiles has the exception.
//
// The handlers receive inodes, which RoutingFileSystem has converted. Every id that goes to the kernel needs `nodes_`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/device/file_system.h"
#include "fuse/device/nfs_export.h"
#include "fuse/live/append_parts.h"
#include "fuse/live/attribute_resolver.h"
#include "fuse/live/kernel_cache.h"
#include "fuse/live/live_mount.h"
#include "fuse/live/lock_waiters.h"
#include "fuse/live/moved_directories.h"
#include "fuse/live/node_map.h"
#include "fuse/live/open_file.h"
#include "fuse/live/pending_truncations.h"
#include "fuse/live/permissions.h"
#include "fuse/live/privilege_remover.h"
#include "fuse/live/split_reads.h"
#include "fuse/live/split_writes.h"
#include "fuse/live/write_pauses.h"
#include "fuse/page_cache/mappable_files.h"
#include "fuse/page_cache/page_cache.h"

namespace rowan {

class SnapshotFileSystem;

class LiveFileSystem final : public FileSystem {
 public:
  // FUSE_CAP_ATOMIC_O_TRUNC is left out, because the kernel can refuse an open after the reply to its OPEN (I19).
  // So is FUSE_CAP_AUTO_INVAL_DATA, with which a `stat` drops all pages after this host's own write.
  static constexpr unsigned kCapabilities = FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_DONT_MASK;

  LiveFileSystem(FuseConnection& connection, VolumeClient& client, NodeMap nodes, SnapshotFileSystem& snapshots,
                 const LiveMountOptions& options);
  ~LiveFileSystem() override;

  bool HasOpenFiles() const { return !open_files_.empty(); }
  // Whether a file of that branch has a writable handle, or the volume has yet to learn of its close.
  bool HasOpenWriters(BranchTag tag) const;
  // Whether the servers have refused a change that the mount had permitted. The grant may then have been narrowed.
  bool was_change_refused() const { return was_change_refused_; }
  void ReleaseDirectory(InodeId inode, uint64_t handle) {
    kernel_permissions_.RemoveHandle(inode, handle);
    watcher_.RemoveHandle(inode, handle);
    nfs_listings_.RemoveHandle(handle);
  }
  // Call it before the first handler runs, once the connection has INIT and the requests that it repeats.
  void StartServing();
  // Call it next. The kernel sends no RELEASE for a handle that the predecessor has added for a request that fails.
  void StartRemovalOfUnclaimedHandles();
  // As in MountedFileSystem.
  Task<> PrepareHandover();
  // As VolumeClient::Flush, for every open file. Returns the first error.
  Task<Status> FlushOpenFiles();
  // Commits the queued writes after the connection has ended. Files that were still open stay unfinished.
  Task<Status> Shutdown();

 private:
  friend class RoutingFileSystem;  // Starts the handlers.
  // rowan-failover reads it from its lock file. The kernel passes the namespace only for CAP_SYS_ADMIN.
  static constexpr std::string_view kFailoverProbeName = "trusted.rowan.failover";
  // Removes its handle unless the kernel has received it.
  class PendingHandle;

  Result<InodeLocation> LocateInode(fuse_ino_t node) override;
  std::vector<InodeId> ListHeldInodes() const;
  std::shared_ptr<OpenFile> FindOpenFile(fuse_ino_t node) const;
  bool IsOpenForWriting(InodeId inode) const;
  bool IsOpenFileLimitReached() const { return open_files_.size() + creation_count_ >= max_open_file_count_; }
  // As OpenFile::CheckHandle.
  Status CheckHandle(fuse_ino_t node, uint64_t handle) const;
  Caller GetCaller(fuse_req_t request) const {
    return {*fuse_req_ctx(request), inspector(), client_.volume().is_root_squashed};
  }
  Task<Result<Attributes>> FetchAttributes(InodeId inode) { return QueryInode(inode.value(), GetAttributesQuery{}); }
  // As InodeWatcher::KernelUpdater.
  Task<> UpdateKernel(Attributes attributes, bool includes_content);
  // Refuses a caller outside this process's PID namespace. All of them have the thread id 0, so their calls cannot be
  // told apart or inspected. The kernel's own requests have that id too, so it is only for those that begin a call.
  Status CheckPidNamespace(fuse_req_t request);
  void RecordRefusal(const Status& status);
  // It checks the caller's permissions first.
  Task<Result<MutationResult>> Mutate(fuse_req_t request, Operation operation);
  Task<Result<Attributes>> MutateInode(fuse_req_t request, Operation operation);
  Task<Status> MutateAndReply(fuse_req_t request, Operation operation);
  Task<Status> MutateAndReplyEntry(fuse_req_t request, Operation operation);

  // File servers: live_export_handlers.cc.
  // For `lookup`, whose name is absent. kNotFound unless the NFS server has just listed it.
  Task<Result<Attributes>> FindListedEntry(pid_t thread_id, LookupQuery lookup);
  // Call it before the reply to a GETATTR of the NFS server.
  Task<Status> PrepareReplyToNfsServer(Attributes& attributes);
  // Ends the buffering of writes until the unmount. Fails if `lock_file` has lost its locks.
  Task<Status> AnswerFailoverProbe(fuse_req_t request, InodeId lock_file, size_t capacity);

  // Names and attributes: live_file_system.cc.
  // The last step of a LOOKUP, after KernelPermissions::PrepareReply.
  Task<Status> ReplyWithFoundInode(fuse_req_t request, Attributes found);
  // In file_handles.cc. `name` is "." or "..".
  Task<Status> LookUpHandle(fuse_req_t request, InodeId inode, std::string name);
  Task<Status> Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) override;
  Task<Status> ReplyLookupError(fuse_req_t request, LookupQuery lookup, Status error);
  Task<Status> OpenDirectory(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity) override;
  Task<std::optional<Attributes>> FindRemovedFifo(pid_t thread_id, InodeId inode);
  Task<Status> GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> ChangeAttributes(fuse_req_t request, fuse_ino_t node, struct stat values, int mask, fuse_file_info file);
  Task<Status> ReadDirectory(fuse_ino_t node, DirectoryReply reply) override;
  Task<Status> MakeNode(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode, dev_t device);
  Task<Status> MakeDirectory(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode);
  Task<Status> MakeSymlink(fuse_req_t request, fuse_ino_t directory, std::string name, std::string target);
  Task<Status> MakeLink(fuse_req_t request, fuse_ino_t node, fuse_ino_t directory, std::string name);
  Task<Status> RemoveFile(fuse_req_t request, fuse_ino_t directory, std::string name);
  // Tells RemovedDirectories which directory the request may remove, if only a predecessor has seen its lookup.
  Task<> RestoreRemovedNode(InodeId directory, std::string name);
  Task<Status> RemoveDirectory(fuse_req_t request, fuse_ino_t directory, std::string name);
  Task<Status> Rename(fuse_req_t request, fuse_ino_t source_directory, std::string source_name,
                      fuse_ino_t target_directory, std::string target_name, unsigned flags);
  Task<Status> WriteXattr(fuse_req_t request, fuse_ino_t node, std::string name, std::string value, int flags);
  Task<Status> RemoveXattr(fuse_req_t request, fuse_ino_t node, std::string name);

  // Open files: live_file_handlers.cc.
  void InheritOpenFiles();
  Task<> RemoveHandleIfUnclaimed(InodeId inode, uint64_t handle);
  Task<Status> Create(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode, fuse_file_info file);
  Task<Status> Open(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  // For a CREATE that has found `file` in `directory`.
  Task<Status> OpenInsteadOfCreating(fuse_req_t request, InodeId directory, Attributes file, int flags);
  // Empties `file` for the O_TRUNC of an open that has added its handle.
  Task<Result<Attributes>> TruncateForOpen(fuse_req_t request, Attributes file);
  // Commits a SETATTR. A truncation of a file that is open for writing makes it unfinished (I17).
  Task<Result<Attributes>> CommitAttributes(fuse_req_t request, SetAttributes change);
  Task<Status> Flush(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> Sync(fuse_req_t request, fuse_ino_t node, int is_data_only, fuse_file_info file) override;
  Task<Status> ReleaseFile(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> SaveChanges(fuse_req_t request, OpenFile& file, uint64_t handle);
  // Until the RELEASE of the writable `handle`, which finishes its file.
  Task<> HoldSuperblock(uint64_t handle);
  Task<> RemoveHandle(InodeId inode, uint64_t handle);
  // Forgets `file` once it has no handle and the volume has accepted its close.
  void ForgetFileIfClosed(OpenFile& file);
  Task<> RepeatRefusedCloses();
  Task<Status> TestRangeLock(fuse_req_t request, fuse_ino_t node, fuse_file_info file, struct flock range) override;
  Task<Status> SetRangeLock(fuse_req_t request, fuse_ino_t node, fuse_file_info file, struct flock range,
                            int waits) override;
  Task<Status> SetFlock(fuse_req_t request, fuse_ino_t node, fuse_file_info file, int operation) override;
  // It replies, and leaves the caller no new lock after an error.
  Task<Status> RunLockCall(fuse_req_t request, fuse_ino_t node, uint64_t handle, FileLock lock, bool waits);
  // Returns the reply's errno.
  Task<Result<int>> AcquireLock(fuse_req_t request, fuse_ino_t node, uint64_t handle, FileLock lock, bool waits);

  // Changes through a handle: live_change_handlers.cc.
  Task<Status> RunChange(fuse_ino_t node, pid_t thread_id, uint64_t handle, DataChangeKind kind, Task<Status> handler);
  Task<Status> RunWrite(fuse_req_t request, fuse_ino_t node, Buffer data, off_t offset, fuse_file_info file);
  Task<Status> RunAllocation(fuse_req_t request, fuse_ino_t node, int mode, off_t offset, off_t length,
                             fuse_file_info file);
  Task<Status> RunCopy(fuse_req_t request, fuse_ino_t source, off_t source_offset, fuse_file_info source_file,
                       fuse_ino_t target, off_t target_offset, fuse_file_info target_file, size_t length, int flags);
  Task<Status> RunAttributeChange(fuse_req_t request, fuse_ino_t node, struct stat values, int mask,
                                  fuse_file_info file);

  // kWouldBlock if `thread_id` is smbd, and its truncation to `size` would remove bytes that another has locked.
  Task<Status> CheckSambaTruncation(fuse_ino_t node, pid_t thread_id, uint64_t size);

  // Data: live_data_handlers.cc.
  bool MayHaveDirtyPages(InodeId inode) const { return page_cache_.IsCached(inode) && IsOpenForWriting(inode); }
  // The attributes by which a change of data removes privileges. Those of an open file may be as old as its open.
  Task<Result<Attributes>> GetPrivileges(InodeId inode);
  // As PrivilegeRemover::PrepareChange.
  Task<Result<bool>> RemovePrivileges(fuse_req_t request, InodeId inode);
  // As PrivilegeRemover::RemoveSetgid.
  Task<Status> RemoveSetgid(fuse_req_t request, InodeId inode);
  Task<Status> Read(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info file) override;
  Task<Status> ReadDirectly(fuse_req_t request, CallPart part);
  Task<Status> ReadPages(fuse_req_t request, CallPart part);
  Task<Status> Seek(fuse_req_t request, fuse_ino_t node, off_t offset, int whence, fuse_file_info file) override;
  Task<Status> Write(fuse_req_t request, fuse_ino_t node, Buffer data, off_t offset, fuse_file_info file);
  Task<Status> WriteDirectly(CallPart part, WriteData write, bool is_deferred, Buffer data);
  // For a write whose offset may be the kernel's size. kConflict unless it is certain to be the end of the file.
  Task<Status> WriteHiddenCallAtEnd(pid_t thread_id, WriteData write, bool is_deferred, Buffer data);
  // For the write-back of a shared mapping.
  Task<Status> WritePages(fuse_req_t request, InodeId inode, uint64_t offset, Buffer data);
  Task<Status> CheckQuota(InodeId inode, uint64_t length);
  Task<Status> Allocate(fuse_req_t request, fuse_ino_t node, int mode, off_t offset, off_t length, fuse_file_info file);
  Task<Status> CopyFileRange(fuse_req_t request, fuse_ino_t source, off_t source_offset, fuse_file_info source_file,
                             fuse_ino_t target, off_t target_offset, fuse_file_info target_file, size_t length,
                             int flags);

  VolumeClient& client_;
  const NodeMap nodes_;
  SnapshotFileSystem& snapshots_;
  const size_t max_open_file_count_;
  size_t creation_count_ = 0;  // Of the CREATE requests that may yet add an open file.
  bool has_refused_caller_ = false;
  bool was_change_refused_ = false;
  InodeWatcher watcher_;
  KernelCache kernel_cache_;
  PageCache page_cache_;
  MappableFiles mappable_files_;
  MovedDirectories moved_directories_;
  PendingTruncations pending_truncations_;
  KernelPermissions kernel_permissions_;
  WritePauses write_pauses_{connection()};
  PermissionChecker permissions_;
  AttributeResolver resolver_;
  PrivilegeRemover privileges_;
  AppendParts append_parts_{inspector()};
  LockWaiters lock_waiters_;
  NfsListings nfs_listings_;
  RetainedRecord failover_record_{client_.retained_memory(), RecordKind::kFailoverExport};
  std::optional<SplitReads> split_reads_;
  std::optional<SplitWrites> split_writes_;
  absl::flat_hash_map<InodeId, std::shared_ptr<OpenFile>> open_files_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<void>> superblock_holds_;  // By handle.
  std::set<InodeId> refused_closes_;
  size_t release_count_ = 0;  // Of unanswered RELEASE requests.
  TaskGroup write_back_stops_;
  TaskGroup close_retries_;
  TaskGroup handle_removals_;
};

}  // namespace rowan
