#include "fuse/transactions/volume_transactions.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/log.h"
#include "client/jobs/job_tag.h"
#include "client/transactions/transaction_client.h"
#include "client/transactions/view_name.h"
#include "client/transactions/view_namespace.h"
#include "fuse/device/replies.h"
#include "fuse/live/permissions.h"

namespace rowan {
namespace {

// The kernel sends RELEASE after `close` has returned, on this host and on others.
constexpr Duration kReleaseTimeout = 2s;
// For a RELEASE that has arrived. It may wait for the exit of a writer, or through a failover.
constexpr Duration kCloseTimeout = 60s;
constexpr Duration kMinPollInterval = 200us;
constexpr Duration kMaxPollInterval = 200ms;
constexpr Duration kSettlementRetryInterval = 1s;
constexpr size_t kMaxErrorBytes = sizeof(TransactionBuffer::bytes) - 1000;

bool IsOpen(const TransactionInfo& transaction) {
  return transaction.state == TransactionState::kOpen || transaction.state == TransactionState::kCommitting;
}

bool IsOnCoveredPath(const ViewTable::View& view, std::string_view name) {
  return (view.state.covered_path + "/").find(fmt::format("/{}/", name)) != std::string::npos;
}

}  // namespace

VolumeTransactions::VolumeTransactions(FuseConnection& connection, VolumeClient& client, ViewTable& views,
                                       uint32_t volume_index, InodeId mounted_directory,
                                       std::function<bool(BranchTag)> has_open_writers)
    : connection_(connection),
      client_(client),
      views_(views),
      volume_index_(volume_index),
      mounted_directory_(mounted_directory),
      has_open_writers_(std::move(has_open_writers)) {}

void VolumeTransactions::StartServing() {
  if (views_.HasViews(volume_index_)) StartSettlement();
}

bool VolumeTransactions::MayUse(fuse_req_t request, uint32_t owner_id) {
  const Caller caller = GetCaller(request);
  return caller.user_id() == owner_id || caller.user_id() == 0 || connection_.IsRefreshThread(caller.thread_id());
}

bool VolumeTransactions::MayUseLiveVolume(fuse_req_t request) {
  for (ViewTable::View* view : views_.ListJobViews(volume_index_)) {
    if (!IsOutsideView(fuse_req_ctx(request)->pid, FormatViewName(view->state.id), view->state.covered_path)) continue;
    view->state.has_job_escaped = true;
    view->Store();
    return false;
  }
  return true;
}

bool VolumeTransactions::IsCoveredName(std::string_view name) {
  return std::ranges::any_of(views_.ListJobViews(volume_index_),
                             [&](const ViewTable::View* view) { return IsOnCoveredPath(*view, name); });
}

// A rename on this host takes the bind mount along, and another may bring it back before the job ends. The caller's
// mount table is slow to read, so that happens only when an entry has changed.
Task<Status> VolumeTransactions::LookUpCoveredName(fuse_req_t request, LookupQuery lookup, Task<Status> live_lookup) {
  std::vector<TransactionId> job_ids;
  for (const ViewTable::View* view : views_.ListJobViews(volume_index_)) {
    const uint32_t job_tag = ComputeJobTag(FormatViewName(view->state.id));
    if (IsOnCoveredPath(*view, lookup.name) &&
        HasJobTag(fuse_req_ctx(request)->pid, job_tag, /*checks_timer_slack=*/false)) {
      job_ids.push_back(view->state.id);
    }
  }
  if (job_ids.empty()) co_return co_await live_lookup;
  const Result<Attributes> found = co_await client_.reader().RunQuery(lookup);
  for (const TransactionId id : job_ids) {
    ViewTable::View* const view = FindView(id);
    if (view == nullptr || !found.ok()) continue;
    InodeId& known_inode = view->path_entries[{lookup.directory, lookup.name}];
    if (known_inode != found->inode && !MayUseLiveVolume(request)) co_return MakeError(ErrorCode::kStale);
    known_inode = found->inode;
  }
  const Status status = co_await live_lookup;
  co_return status.ok() || MayUseLiveVolume(request) ? status : MakeError(ErrorCode::kStale);
}

Task<Result<TransactionInfo>> VolumeTransactions::FindMountedTransaction(TransactionId id) {
  ROWAN_CO_ASSIGN_OR_RETURN(const TransactionInfo transaction, co_await FindTransaction(client_, id));
  if (mounted_directory_ == kRootInode || FindView(id) != nullptr) co_return transaction;
  for (InodeId directory = RemoveBranchTag(transaction.root); directory != mounted_directory_;) {
    const auto page = co_await client_.reader().RunQuery(ReadDirectoryQuery{directory, 0, /*max_entry_count=*/1});
    if (IsRetryable(page.code())) co_return page.status();
    if (!page.ok() || !page->parent || directory == kRootInode) {
      co_return MakeError(ErrorCode::kNotFound, "transaction {} does not exist in the mounted directory", id);
    }
    directory = page->parent;
  }
  co_return transaction;
}

void VolumeTransactions::RecordEnd(TransactionId id) {
  ViewTable::View* const view = FindView(id);
  if (view == nullptr) return;
  view->state.has_ended = true;
  view->Store();
}

Task<Status> VolumeTransactions::RefreshView(TransactionId id) {
  if (FindView(id) == nullptr) {
    ROWAN_CO_ASSIGN_OR_RETURN(const TransactionInfo transaction, co_await FindMountedTransaction(id));
    if (!IsOpen(transaction)) co_return MakeError(ErrorCode::kNotFound);
    ROWAN_CO_RETURN_IF_ERROR(views_.AddView(
        {.volume_index = volume_index_, .id = id, .root = transaction.root, .user_id = transaction.user_id},
        runtime_.Now()));
  }
  if (FindView(id)->state.has_ended) co_return MakeError(ErrorCode::kNotFound);
  const GetAttributesQuery query{FindView(id)->state.root, /*is_for_traversal=*/true};
  const Result<Attributes> root = co_await client_.reader().RunQuery(query);
  ViewTable::View* const view = FindView(id);
  if (view == nullptr) co_return co_await RefreshView(id);
  if (root.code() == ErrorCode::kStale || view->state.has_ended) co_return MakeError(ErrorCode::kNotFound);
  if (root.ok()) view->root_attributes = *root;
  // In an outage the next request fails instead: after a failed lookup, `getcwd` would fail in the view.
  co_return view->root_attributes ? Status() : root.status();
}

Task<Status> VolumeTransactions::LookUpView(fuse_req_t request, InodeId directory, TransactionId id,
                                            Task<Status> live_lookup) {
  const Status status = co_await RefreshView(id);
  if (status.code == ErrorCode::kNotFound) co_return co_await live_lookup;
  ROWAN_CO_RETURN_IF_ERROR(status);
  ViewTable::View& view = *FindView(id);
  // The kernel gives a directory one path. Another user must neither move that, nor remove it by a failed lookup.
  if (view.state.parent != directory) {
    if (!MayUse(request, view.state.user_id)) co_return MakeError(ErrorCode::kPermissionDenied);
    view.state.parent = directory;
    view.Store();
  }
  view.last_use_time = runtime_.Now();
  co_return ReplyEntry(request,
                       MakeEntry(*view.root_attributes, NodeMap::GetViewNode(view.state.slot, view.state.root), 0));
}

Task<Status> VolumeTransactions::AnswerCall(fuse_req_t request, InodeId directory, uint64_t handle,
                                            TransactionBuffer buffer) {
  ROWAN_CO_ASSIGN_OR_RETURN(const TransactionCall call, DecodeBuffer<TransactionCall>(buffer));
  TransactionReply reply;
  const Status status =
      co_await (call.action == TransactionAction::kBegin ? Begin(request, directory, handle, call.covered_path, reply)
                                                         : End(request, call, reply));
  reply.error_code = status.code;
  reply.error_message =
      status.message.size() <= kMaxErrorBytes ? status.message : status.message.substr(0, kMaxErrorBytes) + "...";
  buffer = EncodeBuffer(reply);
  fuse_reply_ioctl(request, 0, &buffer, sizeof(buffer));
  co_return Status{};
}

Task<Status> VolumeTransactions::Begin(fuse_req_t request, InodeId directory, uint64_t handle, std::string covered_path,
                                       TransactionReply& reply) {
  if (GetBranchTag(directory)) co_return MakeError(ErrorCode::kInvalidArgument, "it is already in a transaction");
  const bool is_for_job = !covered_path.empty();
  ++begin_count_;
  const absl::Cleanup finish = [&] {
    --begin_count_;
    // The mutation may have applied although this call has failed or been cancelled.
    if (is_for_job && reply.view_name.empty()) StartSettlement();
  };
  Caller caller = GetCaller(request);
  if (!client_.mutation_journal().HasInheritedMutation()) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes,
                              co_await client_.reader().RunQuery(GetAttributesQuery{directory, true}));
    const Status permission = co_await CheckPermissionBits(client_.reader(), caller, attributes, S_IWOTH | S_IXOTH);
    if (permission.code == ErrorCode::kPermissionDenied) co_return MakeSystemError(EACCES, "it is not writable");
    ROWAN_CO_RETURN_IF_ERROR(permission);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const BegunTransaction transaction,
                            co_await BeginOnVolume(client_, {directory, caller.user_id(), is_for_job}));
  ROWAN_CO_ASSIGN_OR_RETURN(const ViewTable::View* const view, views_.AddView({.volume_index = volume_index_,
                                                                               .id = transaction.id,
                                                                               .root = transaction.root,
                                                                               .user_id = caller.user_id(),
                                                                               .job_handle = is_for_job ? handle : 0,
                                                                               .covered_path = std::move(covered_path)},
                                                                              runtime_.Now()));
  reply.view_name = FormatViewName(transaction.id);
  reply.view_node = NodeMap::GetViewNode(view->state.slot, view->state.root);
  co_return Status{};
}

Task<Status> VolumeTransactions::End(fuse_req_t request, TransactionCall call, TransactionReply& reply) {
  const std::optional<TransactionId> id = ParseViewName(call.view_name);
  if (!id) co_return MakeError(ErrorCode::kInvalidArgument, "{:?} is not the name of a transaction", call.view_name);
  const uint32_t user_id = GetCaller(request).user_id();
  TransactionInfo transaction{.id = *id};
  if (const ViewTable::View* const view = FindView(*id)) {
    transaction.root = view->state.root;
    transaction.user_id = view->state.user_id;
  } else {
    ROWAN_CO_ASSIGN_OR_RETURN(transaction, co_await FindMountedTransaction(*id));
  }
  if (!MayUse(request, transaction.user_id)) {
    co_return MakeError(ErrorCode::kNotPermitted, "transaction {} belongs to user {}", *id, transaction.user_id);
  }
  if (call.action != TransactionAction::kCommit) co_return co_await Abort(*id, user_id);

  const Status status = co_await Commit(transaction, user_id, call, reply);
  reply.is_kept = !status.ok() && status.code != ErrorCode::kStale && status.code != ErrorCode::kNotFound;
  if (!reply.is_kept) RecordEnd(*id);
  ViewTable::View* const view = FindView(*id);
  if (view == nullptr || !call.is_by_job) co_return status;
  view->state.is_kept = reply.is_kept;
  views_.RemoveJobHandle(*view);
  // In an outage, the transaction is kept if the session outlasts it.
  if (reply.is_kept && (IsRetryable(status.code) || !(co_await client_.Mutate(KeepTransaction{*id, user_id})).ok())) {
    StartSettlement();
  }
  co_return status;
}

// Returns false if a file stays open.
Task<bool> VolumeTransactions::WaitForCloses(TransactionInfo transaction) {
  const BranchTag tag = GetBranchTag(transaction.root);
  const auto is_in_view = [&](uint64_t node) {
    return NodeMap::IsViewNode(node) && NodeMap::GetViewSlot(node) == views_.FindSlot(volume_index_, tag);
  };
  const TimePoint start_time = runtime_.Now();
  TimePoint deadline = start_time + kReleaseTimeout;
  for (Backoff backoff(runtime_, kMinPollInterval, kMaxPollInterval); has_open_writers_(tag); co_await backoff.Wait()) {
    if (std::ranges::any_of(connection_.ListNodesOfRequests(FUSE_RELEASE), is_in_view)) {
      deadline = std::min(runtime_.Now() + kReleaseTimeout, start_time + kCloseTimeout);
    }
    if (runtime_.Now() >= deadline) co_return false;
  }
  co_return true;
}

Task<Status> VolumeTransactions::Commit(TransactionInfo transaction, uint32_t user_id, TransactionCall call,
                                        TransactionReply& reply) {
  const ViewTable::View* const view = FindView(transaction.id);
  const bool is_repeated = client_.mutation_journal().HasInheritedMutation() || (view && view->state.has_ended);
  if (call.is_by_job && view != nullptr && (call.has_job_escaped || view->state.has_job_escaped)) {
    co_return MakeError(
        ErrorCode::kTransactionConflict,
        "{:?} was moved or removed outside the transaction, so the command may not have seen its changes",
        view->state.covered_path);
  }
  // The servers know only the files that have been changed.
  if (!is_repeated && !co_await WaitForCloses(transaction)) {
    const Result<TransactionInfo> current = co_await FindTransaction(client_, transaction.id);
    if (!current.ok() || current->state == TransactionState::kOpen) {
      reply.has_local_writers = true;
      co_return MakeError(ErrorCode::kBusy, "a file is open for writing on this host");
    }
  }
  const TimePoint deadline = runtime_.Now() + kReleaseTimeout;
  for (Backoff backoff(runtime_, kMaxPollInterval / 10, kMaxPollInterval);; co_await backoff.Wait()) {
    const Status status = co_await CommitAndWait(runtime_, client_, transaction.id, user_id);
    if (status.code != ErrorCode::kBusy || runtime_.Now() >= deadline) co_return status;
  }
}

Task<Status> VolumeTransactions::Abort(TransactionId id, uint32_t user_id) {
  const Status status = (co_await client_.Mutate(AbortTransaction{id, user_id})).status();
  if (status.ok()) RecordEnd(id);
  co_return status;
}

void VolumeTransactions::ReleaseDirectory(uint64_t handle) {
  for (ViewTable::View* view : views_.ListJobViews(volume_index_)) {
    if (view->state.job_handle != handle) continue;
    views_.RemoveJobHandle(*view);
    if (!view->state.has_ended) StartSettlement();
  }
}

void VolumeTransactions::StartSettlement() {
  needs_settlement_ = true;
  if (settlements_.size() > 0) return;
  // Its mutations belong to no request and no user.
  const uint64_t request_id = std::exchange(current_task_context, 0);
  const uint32_t user_id = std::exchange(current_task_user_id, kUnknownUserId);
  settlements_.Spawn(RunSettlements());
  current_task_context = request_id;
  current_task_user_id = user_id;
}

Task<> VolumeTransactions::RunSettlements() {
  // A cancelled mutation counts as abandoned only once its task has been destroyed.
  co_await runtime_.Sleep(kMinPollInterval);
  while (std::exchange(needs_settlement_, false)) {
    if (co_await SettleTransactions()) continue;
    needs_settlement_ = true;
    co_await runtime_.Sleep(kSettlementRetryInterval);
  }
}

Task<bool> VolumeTransactions::SettleTransactions() {
  if (client_.feature_version() < kFeatureVersion5) co_return true;
  const Result<TransactionList> list = co_await client_.reader().RunQuery(ListTransactionsQuery{});
  if (!list.ok()) co_return !IsRetryable(list.code());
  bool is_complete = true;
  for (const TransactionInfo& transaction : list->transactions) {
    const ViewTable::View* const view = FindView(transaction.id);
    if (transaction.session != client_.session() || (view != nullptr && view->state.job_handle != 0)) continue;
    // Its job may be one whose Begin has yet to receive the result.
    if ((view == nullptr || view->state.covered_path.empty()) && begin_count_ > 0) {
      is_complete = false;
      continue;
    }
    Status status;
    if (view != nullptr && view->state.is_kept) {
      status = (co_await client_.Mutate(KeepTransaction{transaction.id, transaction.user_id})).status();
    } else {
      status = co_await Abort(transaction.id, transaction.user_id);
    }
    if (IsRetryable(status.code) || status.code == ErrorCode::kBusy) {
      is_complete = false;
    } else if (!status.ok() && status.code != ErrorCode::kConflict) {
      LogWarning("transaction {} stays open until the session ends: {}", transaction.id, status);
    }
  }
  co_return is_complete;
}

}  // namespace rowan
