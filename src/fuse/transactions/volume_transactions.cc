#include "fuse/transactions/volume_transactions.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/log.h"
#include "client/jobs/job_tag.h"
#include "client/jobs/submounts.h"
#include "client/read/granted_paths.h"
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
  return (view.state.covered_path + "/").find(fmt::format("/{}/", name)) != std::string::npos ||
         std::ranges::count(view.state.followed_symlinks, name, &FollowedSymlink::name) > 0;
}

uint32_t GetJobTag(const ViewTable::View& view) {
  return GetViewJobTag(view.state.job_tag, FormatViewName(view.state.id));
}

void SendReply(fuse_req_t request, const Status& status, TransactionReply reply) {
  reply.error_code = status.code;
  reply.error_message =
      status.message.size() <= kMaxErrorBytes ? status.message : status.message.substr(0, kMaxErrorBytes) + "...";
  const TransactionBuffer buffer = EncodeBuffer(reply);
  fuse_reply_ioctl(request, 0, &buffer, sizeof(buffer));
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
  if (connection_.is_exported_by_nfs() && connection_.IsFromNfsServer(request)) return false;  // It acts for any user.
  const Caller caller = GetCaller(request);
  return caller.user_id() == owner_id || caller.user_id() == 0 || connection_.IsRefreshThread(caller.thread_id());
}

bool VolumeTransactions::MayUseLiveVolume(fuse_req_t request) {
  for (ViewTable::View* view : views_.ListJobViews(volume_index_)) {
    if (!IsOutsideView(fuse_req_ctx(request)->pid, GetJobTag(*view), FormatViewName(view->state.id),
                       view->state.covered_path)) {
      continue;
    }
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
    if (IsOnCoveredPath(*view, lookup.name) &&
        HasJobTag(fuse_req_ctx(request)->pid, GetJobTag(*view), /*checks_timer_slack=*/false)) {
      job_ids.push_back(view->state.id);
    }
  }
  if (job_ids.empty()) co_return co_await live_lookup;
  const Result<Attributes> found = co_await client_.reader().RunQuery(lookup);
  for (const TransactionId id : job_ids) {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_retargeted, co_await IsRetargeted(id, lookup, found));
    ViewTable::View* const view = FindView(id);
    if (view != nullptr && is_retargeted) {
      view->state.has_job_escaped = true;
      view->Store();
      co_return MakeError(ErrorCode::kStale);
    }
    if (view == nullptr || !found.ok()) continue;
    InodeId& known_inode = view->path_entries[{lookup.directory, lookup.name}];
    if (known_inode != found->inode && !MayUseLiveVolume(request)) co_return MakeError(ErrorCode::kStale);
    known_inode = found->inode;
  }
  const Status status = co_await live_lookup;
  co_return status.ok() || MayUseLiveVolume(request) ? status : MakeError(ErrorCode::kStale);
}

Task<Result<bool>> VolumeTransactions::IsRetargeted(TransactionId id, LookupQuery lookup, Result<Attributes> found) {
  const ViewTable::View* const view = FindView(id);
  if (view == nullptr) co_return false;
  const auto symlink = std::ranges::find_if(view->state.followed_symlinks, [&](const FollowedSymlink& followed) {
    return followed.name == lookup.name && followed.directory_node == GetNodeMap().GetNode(lookup.directory);
  });
  if (symlink == view->state.followed_symlinks.end()) co_return false;
  const std::string expected_target = symlink->target;
  if (found.code() != ErrorCode::kNotFound) ROWAN_CO_RETURN_IF_ERROR(found);
  if (!found.ok() || !S_ISLNK(found->mode)) co_return true;
  ROWAN_CO_ASSIGN_OR_RETURN(const std::string target,
                            co_await client_.reader().RunQuery(ReadSymlinkQuery{found->inode}));
  co_return target != expected_target;
}

Task<Result<InodeId>> VolumeTransactions::FindParent(InodeId directory) {
  const auto page = co_await client_.reader().RunQuery(ReadDirectoryQuery{directory, 0, /*max_entry_count=*/1});
  if (IsRetryable(page.code())) co_return page.status();
  co_return page.ok() && directory != kRootInode ? page->parent : InodeId();
}

Task<Result<bool>> VolumeTransactions::IsInMountedDirectory(InodeId directory) {
  while (directory && directory != mounted_directory_) {
    ROWAN_CO_ASSIGN_OR_RETURN(directory, co_await FindParent(directory));
  }
  co_return directory == mounted_directory_;
}

Task<Result<bool>> VolumeTransactions::ShowsView(InodeId directory, TransactionInfo transaction) {
  const InodeId original = RemoveBranchTag(transaction.root);
  if (directory == original) co_return true;
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeId parent, co_await FindParent(original));
  if (directory == parent) co_return true;

  // The path that `begin` has printed stays valid after a move of the transaction's directory. After a removal, whose
  // conflict must keep the changes reachable, the last existing directory of that path shows the view.
  Result<std::vector<std::string>> names = SplitGrantedPath(client_.volume(), transaction.path);
  if (!names.ok() || names->empty()) co_return false;
  names->pop_back();
  InodeId last_directory = GetGrantedRoot(client_.volume());
  for (const std::string& name : *names) {
    const Result<Attributes> found = co_await client_.reader().RunQuery(LookupQuery{last_directory, name});
    if (IsRetryable(found.code())) co_return found.status();
    if (found.ok() && S_ISDIR(found->mode)) {
      last_directory = found->inode;
      continue;
    }
    if (directory != last_directory) co_return false;
    const Result<Attributes> attributes = co_await client_.reader().RunQuery(GetAttributesQuery{original});
    if (IsRetryable(attributes.code())) co_return attributes.status();
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_reachable, co_await IsInMountedDirectory(original));
    co_return !is_reachable || !attributes.ok() || attributes->link_count == 0;
  }
  co_return directory == last_directory;
}

Task<Result<bool>> VolumeTransactions::MaySearchDownTo(fuse_req_t request, InodeId ancestor, InodeId directory) {
  Caller caller = GetCaller(request);
  while (true) {
    ROWAN_CO_ASSIGN_OR_RETURN(directory, co_await FindParent(directory));
    if (!directory || directory == ancestor) co_return directory == ancestor;
    const Result<Attributes> attributes = co_await client_.reader().RunQuery(GetAttributesQuery{directory, true});
    const Status access = attributes.ok() ? co_await CheckPermissionBits(client_.reader(), caller, *attributes, S_IXOTH)
                                          : attributes.status();
    if (IsRetryable(access.code)) co_return access;
    if (!access.ok()) co_return false;
  }
}

Task<Result<TransactionInfo>> VolumeTransactions::FindMountedTransaction(TransactionId id) {
  ROWAN_CO_ASSIGN_OR_RETURN(const TransactionInfo transaction, co_await FindTransaction(client_, id));
  if (mounted_directory_ == kRootInode || FindView(id) != nullptr) co_return transaction;
  ROWAN_CO_ASSIGN_OR_RETURN(const bool is_mounted, co_await IsInMountedDirectory(RemoveBranchTag(transaction.root)));
  if (is_mounted) co_return transaction;
  co_return MakeError(ErrorCode::kNotFound, "transaction {} does not exist in the mounted directory", id);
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
                                            Task<Status> live_lookup, MovedDirectories& moved_directories) {
  const bool is_in_alias = connection_.GetCurrentNode() != GetNodeMap().GetNode(directory);
  const ViewTable::View* const known_view = FindView(id);
  bool is_adjacent = known_view != nullptr && known_view->adjacent_parent == directory;
  // Another user's next request fails.
  const bool keeps_entry =
      known_view != nullptr && known_view->state.parent == directory && !MayUse(request, known_view->state.user_id);
  if (!is_adjacent && !keeps_entry) {
    const Result<TransactionInfo> transaction = co_await FindTransaction(client_, id);
    if (transaction.code() == ErrorCode::kNotFound) co_return co_await live_lookup;
    ROWAN_CO_RETURN_IF_ERROR(transaction);
    ROWAN_CO_ASSIGN_OR_RETURN(is_adjacent, co_await ShowsView(directory, *transaction));
    if (!is_adjacent) {
      ROWAN_CO_ASSIGN_OR_RETURN(const bool is_reachable,
                                co_await MaySearchDownTo(request, directory, RemoveBranchTag(transaction->root)));
      // Without a descriptor, this succeeds only if the caller has no mount point in this file system.
      if (!is_reachable || !connection_.inspector().FindSubmounts(fuse_req_ctx(request)->pid, {}).ok()) {
        co_return co_await live_lookup;
      }
    }
  }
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
  view.adjacent_parent = is_adjacent ? directory : InodeId();
  view.last_use_time = runtime_.Now();
  const Attributes root = *view.root_attributes;
  // The kernel cannot move the view's entry here while any rename between directories runs.
  if (co_await moved_directories.NeedsAlias(fuse_req_ctx(request)->pid, directory, is_in_alias, FormatViewName(id),
                                            root.inode)) {
    co_return ReplyEntry(request, moved_directories.MakeAliasEntry(GetNodeMap(), directory, is_in_alias, root));
  }
  co_return ReplyEntry(request, MakeEntry(root, GetNodeMap().GetNode(root.inode), 0));
}

bool VolumeTransactions::IsJobHandle(uint64_t handle) {
  return std::ranges::any_of(views_.ListJobViews(volume_index_),
                             [&](const ViewTable::View* view) { return view->state.job_handle == handle; });
}

bool VolumeTransactions::RefuseOldCommand(fuse_req_t request, uint64_t handle, const TransactionBuffer& buffer) {
  const Result<TransactionCall> call = DecodeBuffer<TransactionCall>(buffer);
  if (!call.ok() || call->descriptor || IsJobHandle(handle) || client_.mutation_journal().HasInheritedMutation()) {
    return false;
  }
  SendReply(request, MakeError(ErrorCode::kNotSupported, "the `rowan` command is older than the mount; upgrade it"),
            {});
  return true;
}

Task<Status> VolumeTransactions::AnswerCall(fuse_req_t request, OpenDirectory directory, TransactionBuffer buffer) {
  ROWAN_CO_ASSIGN_OR_RETURN(const TransactionCall call, DecodeBuffer<TransactionCall>(buffer));
  TransactionReply reply;
  const Status status = co_await (call.action == TransactionAction::kBegin ? Begin(request, directory, call, reply)
                                                                           : End(request, directory, call, reply));
  SendReply(request, status, std::move(reply));
  co_return Status{};
}

Result<std::vector<std::string>> VolumeTransactions::FindSubmounts(fuse_req_t request, OpenDirectory directory,
                                                                   const TransactionCall& call) {
  return connection_.inspector().FindSubmounts(
      fuse_req_ctx(request)->pid, {directory.node, GetNodeMap().GetNode(directory.inode), call.descriptor});
}

Task<Status> VolumeTransactions::Begin(fuse_req_t request, OpenDirectory directory, TransactionCall call,
                                       TransactionReply& reply) {
  if (GetBranchTag(directory.inode)) co_return MakeError(ErrorCode::kInvalidArgument, "it is already in a transaction");
  const bool is_for_job = !call.covered_path.empty();
  ++begin_count_;
  const absl::Cleanup finish = [&] {
    --begin_count_;
    // The mutation may have applied although this call has failed or been cancelled.
    if (is_for_job && reply.view_name.empty()) StartSettlement();
  };
  Caller caller = GetCaller(request);
  if (!client_.mutation_journal().HasInheritedMutation()) {
    // A view has no submounts, so it would show, and let the caller change, what they cover.
    ROWAN_CO_ASSIGN_OR_RETURN(const auto submounts, FindSubmounts(request, directory, call));
    ROWAN_CO_RETURN_IF_ERROR(CheckNoSubmount(submounts));
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes,
                              co_await client_.reader().RunQuery(GetAttributesQuery{directory.inode, true}));
    const Status permission = co_await CheckPermissionBits(client_.reader(), caller, attributes, S_IWOTH | S_IXOTH);
    if (permission.code == ErrorCode::kPermissionDenied) co_return MakeSystemError(EACCES, "it is not writable");
    ROWAN_CO_RETURN_IF_ERROR(permission);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const BegunTransaction transaction,
                            co_await BeginOnVolume(client_, {directory.inode, caller.user_id(), is_for_job}));
  ViewTable::RetainedView state{
      .volume_index = volume_index_, .id = transaction.id, .root = transaction.root, .user_id = caller.user_id()};
  if (is_for_job) {
    state.job_handle = directory.handle;
    state.covered_path = std::move(call.covered_path);
    state.followed_symlinks = std::move(call.followed_symlinks);
    // Transactions of different volumes can have the same number.
    if (call.descriptor) state.job_tag = ComputeJobTag(std::to_string(runtime_.GetRandom()));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const ViewTable::View* const view, views_.AddView(std::move(state), runtime_.Now()));
  reply.job_tag = view->state.job_tag;
  reply.view_name = FormatViewName(transaction.id);
  reply.view_node = NodeMap::GetViewNode(view->state.slot, view->state.root);
  co_return Status{};
}

Task<Status> VolumeTransactions::CheckEndDirectory(fuse_req_t request, OpenDirectory directory, TransactionCall call,
                                                   TransactionId id) {
  const ViewTable::View* const view = FindView(id);
  if (client_.mutation_journal().HasInheritedMutation() ||
      (view != nullptr && (view->state.has_ended || view->state.job_handle == directory.handle))) {
    co_return Status{};
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const TransactionInfo transaction, co_await FindTransaction(client_, id));
  if (!IsOpen(transaction)) co_return Status{};
  const InodeId original = RemoveBranchTag(transaction.root);
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeId parent, co_await FindParent(original));
  const bool is_commit = call.action == TransactionAction::kCommit;
  if (directory.inode != original && directory.inode != parent) {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_reachable, co_await MaySearchDownTo(request, directory.inode, original));
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_shown, co_await ShowsView(directory.inode, transaction));
    if (!is_reachable && !is_shown) {
      co_return MakeError(ErrorCode::kNotFound,
                          "transaction {} is not in this directory; name its view in or beside its own directory", id);
    }
    // The caller may have no writable path to the directory's present place.
    if (!is_reachable && is_commit) {
      co_return MakeError(ErrorCode::kTransactionConflict,
                          "the directory {:?} of transaction {} was moved or removed; name the view in or beside the "
                          "moved directory, or copy what you need and abort it",
                          transaction.path, id);
    }
  }
  if (!is_commit) co_return Status{};
  // It may have begun in another mount namespace.
  ROWAN_CO_ASSIGN_OR_RETURN(const auto submounts, FindSubmounts(request, directory, call));
  if (directory.inode != parent) co_return CheckNoSubmount(submounts);
  for (const std::string& path : submounts) {
    const LookupQuery lookup{directory.inode, path.substr(0, path.find('/'))};
    const Result<Attributes> found = co_await client_.reader().RunQuery(lookup);
    if (found.code() != ErrorCode::kNotFound) ROWAN_CO_RETURN_IF_ERROR(found);
    if (found.ok() && found->inode == original) co_return CheckNoSubmount(submounts, lookup.name);
  }
  co_return Status{};
}

Task<Status> VolumeTransactions::End(fuse_req_t request, OpenDirectory directory, TransactionCall call,
                                     TransactionReply& reply) {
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
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckEndDirectory(request, directory, call, *id));
  if (call.action != TransactionAction::kCommit) co_return co_await Abort(*id, user_id);

  const Status status = co_await Commit(transaction, user_id, call, reply);
  // A deleted volume can be restored with its transactions.
  reply.is_kept = status.cause == ErrorCause::kVolumeDeleted ||
                  (!status.ok() && status.code != ErrorCode::kStale && status.code != ErrorCode::kNotFound);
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
        "{:?} was moved or removed outside the transaction, or a symlink to it has changed, so the command may not "
        "have seen its changes",
        view->state.covered_path);
  }
  // Before feature version 6, the servers know only the files that have been changed.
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
