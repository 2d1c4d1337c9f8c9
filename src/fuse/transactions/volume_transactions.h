// The transactions of one attached volume: their views, and the commands that begin and end them
// (journal/transaction-views.md). The inodes in a view are the volume's LiveFileSystem's, like any others.
//
// The transaction of a `transaction run` ends with this mount's session, and is aborted once the command's directory
// handle is released. A failed commit ends both dependencies, so that the changes stay.
#pragma once

#include "client/transactions/mount_protocol.h"
#include "client/volume_client.h"
#include "fuse/caller/caller.h"
#include "fuse/device/fuse_connection.h"
#include "fuse/live/node_map.h"
#include "fuse/transactions/view_table.h"

namespace rowan {

class VolumeTransactions {
 public:
  // `has_open_writers` tells whether this host has yet to close a writable file of that branch.
  VolumeTransactions(FuseConnection& connection, VolumeClient& client, ViewTable& views, uint32_t volume_index,
                     InodeId mounted_directory, std::function<bool(BranchTag)> has_open_writers);

  // Continues the predecessor's aborts.
  void StartServing();
  // Whether the session must stay open.
  bool IsInUse() { return settlements_.size() > 0 || !views_.ListJobViews(volume_index_).empty(); }

  // The handler of a LOOKUP of the view of `id`. Runs `live_lookup` if that is not an open transaction of this mount.
  Task<Status> LookUpView(fuse_req_t request, InodeId directory, TransactionId id, Task<Status> live_lookup);
  // Whether `name` is on the path that a `transaction run` covers. Its lookups then need LookUpCoveredName.
  bool IsCoveredName(std::string_view name);
  // Runs `live_lookup`, unless the caller belongs to such a job and the path has stopped leading to its view.
  Task<Status> LookUpCoveredName(fuse_req_t request, LookupQuery lookup, Task<Status> live_lookup);
  // The handler of kTransactionIoctl on the open `directory`.
  Task<Status> AnswerCall(fuse_req_t request, InodeId directory, uint64_t handle, TransactionBuffer buffer);
  void ReleaseDirectory(uint64_t handle);

  // Whether the caller is the owner or root.
  bool MayUse(fuse_req_t request, uint32_t owner_id);
  // False if the caller belongs to a `transaction run` whose path leads to the live volume again.
  bool MayUseLiveVolume(fuse_req_t request);

 private:
  Caller GetCaller(fuse_req_t request) {
    return {*fuse_req_ctx(request), connection_.inspector(), client_.volume().is_root_squashed};
  }
  ViewTable::View* FindView(TransactionId id) { return views_.FindView(volume_index_, id); }
  // As FindTransaction, but also kNotFound if its directory is outside the mounted one.
  Task<Result<TransactionInfo>> FindMountedTransaction(TransactionId id);
  // kNotFound unless the view is in the table afterwards, with its root's attributes, and has not ended.
  Task<Status> RefreshView(TransactionId id);
  void RecordEnd(TransactionId id);

  Task<Status> Begin(fuse_req_t request, InodeId directory, uint64_t handle, std::string covered_path,
                     TransactionReply& reply);
  Task<Status> End(fuse_req_t request, TransactionCall call, TransactionReply& reply);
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
