// The transactions of one attached volume: their views, and the commands that begin and end them
// (journal/transaction-views.md). The inodes in a view are the volume's LiveFileSystem's, like any others.
//
// The transaction of a `transaction run` ends with this mount's session, and is aborted once the command's directory
// handle is released. A failed commit ends both dependencies, so that the changes stay.
//
// A caller reaches a view, and ends its transaction, through the transaction's directory or that directory's parent. So
// the kernel's checks of the path, such as the modes of its ancestors and bind mounts, apply to the view too. From a
// higher ancestor, the mount makes those checks.
#pragma once

#include "client/transactions/mount_protocol.h"
#include "client/volume_client.h"
#include "fuse/caller/caller.h"
#include "fuse/device/fuse_connection.h"
#include "fuse/live/moved_directories.h"
#include "fuse/live/node_map.h"
#include "fuse/transactions/view_table.h"

namespace rowan {

class VolumeTransactions {
 public:
  // That of an ioctl.
  struct OpenDirectory {
    InodeId inode;
    uint64_t node = 0;
    uint64_t handle = 0;
  };

  // `has_open_writers` tells whether this host has yet to close a writable file of that branch.
  VolumeTransactions(FuseConnection& connection, VolumeClient& client, ViewTable& views, uint32_t volume_index,
                     InodeId mounted_directory, std::function<bool(BranchTag)> has_open_writers);

  // Continues the predecessor's aborts.
  void StartServing();
  // Whether the session must stay open.
  bool IsInUse() { return settlements_.size() > 0 || !views_.ListJobViews(volume_index_).empty(); }

  // The handler of a LOOKUP of the view of `id`. Runs `live_lookup` unless `directory` shows that view.
  Task<Status> LookUpView(fuse_req_t request, InodeId directory, TransactionId id, Task<Status> live_lookup,
                          MovedDirectories& moved_directories);
  // Whether `name` is on the path that a `transaction run` covers. Its lookups then need LookUpCoveredName.
  bool IsCoveredName(std::string_view name);
  // Runs `live_lookup`, unless the caller belongs to such a job and the path has stopped leading to its view.
  Task<Status> LookUpCoveredName(fuse_req_t request, LookupQuery lookup, Task<Status> live_lookup);
  // Answers a kTransactionIoctl of 0.5, which sends no write probe, and returns true. A job that has begun may end.
  bool RefuseOldCommand(fuse_req_t request, uint64_t handle, const TransactionBuffer& buffer);
  // The handler of any other, whose write probe has been checked.
  Task<Status> AnswerCall(fuse_req_t request, OpenDirectory directory, TransactionBuffer buffer);
  bool IsJobHandle(uint64_t handle);
  void ReleaseDirectory(uint64_t handle);

  // Whether the caller is the owner or root.
  bool MayUse(fuse_req_t request, uint32_t owner_id);
  // False if the caller belongs to a `transaction run` whose path leads to the live volume again.
  bool MayUseLiveVolume(fuse_req_t request);

 private:
  Caller GetCaller(fuse_req_t request) {
    return {*fuse_req_ctx(request), connection_.inspector(), client_.volume().is_root_squashed};
  }
  NodeMap GetNodeMap() { return NodeMap(volume_index_, mounted_directory_, &views_); }
  ViewTable::View* FindView(TransactionId id) { return views_.FindView(volume_index_, id); }
  // The parent of the live `directory`, or InodeId() if it has been removed or may not be read.
  Task<Result<InodeId>> FindParent(InodeId directory);
  Task<Result<bool>> IsInMountedDirectory(InodeId directory);
  // Whether the name of the view of `transaction` is valid in the live `directory`.
  Task<Result<bool>> ShowsView(InodeId directory, TransactionInfo transaction);
  // Whether `ancestor` is above the parent of the live `directory`, and the caller may search all that lie between.
  Task<Result<bool>> MaySearchDownTo(fuse_req_t request, InodeId ancestor, InodeId directory);
  // Whether `lookup`, which has returned `found`, is of a symlink on the path of the job of `id` that has changed.
  Task<Result<bool>> IsRetargeted(TransactionId id, LookupQuery lookup, Result<Attributes> found);
  // As FindTransaction, but also kNotFound if its directory is outside the mounted one.
  Task<Result<TransactionInfo>> FindMountedTransaction(TransactionId id);
  // kNotFound unless the view is in the table afterwards, with its root's attributes, and has not ended.
  Task<Status> RefreshView(TransactionId id);
  void RecordEnd(TransactionId id);

  Result<std::vector<std::string>> FindSubmounts(fuse_req_t request, OpenDirectory directory,
                                                 const TransactionCall& call);
  Task<Status> Begin(fuse_req_t request, OpenDirectory directory, TransactionCall call, TransactionReply& reply);
  // Checks that the caller may end the transaction `id` through `directory`.
  Task<Status> CheckEndDirectory(fuse_req_t request, OpenDirectory directory, TransactionCall call, TransactionId id);
  Task<Status> End(fuse_req_t request, OpenDirectory directory, TransactionCall call, TransactionReply& reply);
  Task<Status> Commit(TransactionInfo transaction, uint32_t user_id, TransactionCall call, TransactionReply& reply);
  Task<Status> Abort(TransactionId id, uint32_t user_id);
  Task<bool> WaitForCloses(TransactionInfo transaction);

  void StartSettlement();
  Task<> RunSettlements();
  // Aborts or keeps each transaction that depends on this session and has no job. False if it must be repeated.
  Task<bool> SettleTransactions();

  FuseConnection& connection_;
  Runtime& runtime_ = connection_.runtime();
  VolumeClient& client_;
  ViewTable& views_;
  const uint32_t volume_index_;
  const InodeId mounted_directory_;
  const std::function<bool(BranchTag)> has_open_writers_;
  size_t begin_count_ = 0;  // Of the Begin calls in progress.
  bool needs_settlement_ = false;
  TaskGroup settlements_;
};

}  // namespace rowan
