#include "client/read/view_reader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <map>

#include "client/jobs/job_meter.h"
#include "client/read/directory_prefetcher.h"
#include "client/read/follow_up_policy.h"
#include "client/read/read_cache.h"
#include "client/read/sequence_prefetcher.h"
#include "lease/answer_cache.h"
#include "lease/lease_keys.h"
#include "rpc/schema/lock_wait.h"

namespace rowan {
namespace {

constexpr Duration kLeaseRenewalTimeout = 2s;
constexpr Duration kLeaseCheckInterval = 20ms;

}  // namespace

struct ViewReader::LeasedState {
  LeasedState(ViewReader& reader, ServerPool& pool, uint64_t cache_bytes)
      : leases(pool, reader.view().volume),
        answers(cache_bytes / 4),
        blocks(cache_bytes / 16 * 11, std::bind_front(&ViewReader::ReadUnderLease, &reader),
               [this](const LeaseTicket& ticket) { return leases.Holds(ticket); }),
        directories(reader, cache_bytes / 16),
        sequences(std::bind_front(&ViewReader::PrefetchFrame, &reader), cache_bytes / 4),
        hit_count(pool.runtime().metrics().GetValue("client_leased_answers_total")) {}

  // The cached answer, if it is fresh for the read that began with `claim`.
  const AnswerCache::Entry* FindAnswer(LeaseClaim claim, VolumeId volume, const Query& query) {
    const AnswerCache::Entry* entry =
        claim.is_unexpired && claim.accepts_grants ? answers.Find(volume, query) : nullptr;
    return entry != nullptr && leases.CanAnswer(claim, entry->ticket) ? entry : nullptr;
  }

  // The inode's attributes, if they are fresh for the read that began with `claim`.
  std::optional<std::pair<Attributes, LeaseTicket>> FindAttributes(LeaseClaim claim, VolumeId volume,
                                                                   GetAttributesQuery query) {
    const AnswerCache::Entry* entry = FindAnswer(claim, volume, query);
    const Attributes* attributes = entry ? GetAttributes(entry->answer) : nullptr;
    return attributes != nullptr ? std::optional(std::pair(*attributes, entry->ticket)) : std::nullopt;
  }

  bool IsAbsentUnderNameLease(LeaseClaim claim, VolumeId volume, const LookupQuery& lookup) {
    const AnswerCache::Entry* entry = FindAnswer(claim, volume, MakeNamesQuery(lookup.directory));
    const auto* page = entry != nullptr && entry->answer.ok() ? std::get_if<DirectoryPage>(&*entry->answer) : nullptr;
    if (page == nullptr || !IsListableName(lookup.name) ||
        std::ranges::count(page->entries, lookup.name, &DirectoryEntry::name) > 0) {
      return false;
    }
    follow_ups.RecordNameLeaseHit(lookup.directory);
    return true;
  }

  // The cached answer, or one that follows from other leases.
  std::optional<Result<Answer>> AnswerLocally(LeaseClaim claim, VolumeId volume, const Query& query) {
    if (std::holds_alternative<WatchInodeQuery>(query)) return std::nullopt;  // Its cached answer is not fresh.
    if (const AnswerCache::Entry* entry = FindAnswer(claim, volume, query)) return entry->answer;
    if (const auto* get = std::get_if<GetAttributesQuery>(&query); get != nullptr && get->is_for_traversal) {
      if (const AnswerCache::Entry* entry = FindAnswer(claim, volume, GetAttributesQuery{get->inode})) {
        return entry->answer;
      }
    }
    if (const auto* lookup = std::get_if<LookupQuery>(&query)) {
      const auto parent = FindAttributes(claim, volume, {lookup->directory});
      if (parent && directories.IsAbsent(parent->first, lookup->name)) return MakeError(ErrorCode::kNotFound);
      if (IsAbsentUnderNameLease(claim, volume, *lookup)) return MakeError(ErrorCode::kNotFound);
    }
    if (const auto* listing = std::get_if<ReadDirectoryQuery>(&query)) {
      const auto directory = FindAttributes(claim, volume, {listing->directory});
      if (auto page = directory ? directories.FindEmptyPage(directory->first, listing->after_cookie) : std::nullopt) {
        return Answer(*std::move(page));
      }
    }
    if (const auto* xattr = std::get_if<GetXattrQuery>(&query)) {
      auto inode = FindAttributes(claim, volume, {xattr->inode});
      if (!inode) inode = FindAttributes(claim, volume, {xattr->inode, /*is_for_traversal=*/true});
      if (inode && !inode->first.has_xattrs) return MakeError(ErrorCode::kNoAttribute);
      const AnswerCache::Entry* list = FindAnswer(claim, volume, ListXattrsQuery{xattr->inode});
      const auto* names = list && list->answer.ok() ? std::get_if<ListXattrsQuery::Answer>(&*list->answer) : nullptr;
      if (names != nullptr && std::ranges::count(*names, xattr->name) == 0) return MakeError(ErrorCode::kNoAttribute);
    }
    return std::nullopt;
  }

  // Returns false unless the answer is leased.
  bool CacheAnswer(VolumeId volume, const Query& query, const VersionedAnswer& response) {
    const std::optional<LeaseTicket> ticket = leases.Accept(response.lease);
    if (ticket) answers.Insert(volume, query, {response.answer, response.version, *ticket});
    return ticket.has_value();
  }

  // For each answer that a program has asked for, whether it was leased or not.
  void RecordAnswer(const Query& query, const Result<Answer>& answer) {
    directories.RecordAnswer(query, answer);
    follow_ups.RecordQuery(query);
    const auto* lookup = std::get_if<LookupQuery>(&query);
    const Attributes* file = lookup != nullptr ? GetAttributes(answer) : nullptr;
    if (file != nullptr && S_ISREG(file->mode) && file->size > DirectoryPrefetcher::kMaxPrefetchedBytes) {
      sequences.RecordLookup(*lookup, *file);
    }
  }

  void RecordResponse(VolumeId volume, const Query& query, const VersionedAnswer& response, bool is_prefetch) {
    const bool is_leased = CacheAnswer(volume, query, response);
    if (!is_prefetch) RecordAnswer(query, response.answer);
    const auto* listing = std::get_if<ReadDirectoryQuery>(&query);
    const auto* page = response.answer.ok() ? std::get_if<DirectoryPage>(&*response.answer) : nullptr;
    if (listing && page && FindAttributes(leases.BeginRead(), volume, {listing->directory})) {
      directories.RecordPage(*listing, *page, is_prefetch);
    }
    const auto* lookup = std::get_if<LookupQuery>(&query);
    if (lookup == nullptr || is_prefetch || (response.answer.ok() && !is_leased)) return;
    if (const auto parent = FindAttributes(leases.BeginRead(), volume, {lookup->directory})) {
      directories.RecordMiss(parent->first, *lookup, response.answer.ok());
    } else {
      directories.RecordMissWithoutLease(lookup->directory);
    }
  }

  ClientLeases leases;
  AnswerCache answers;
  ReadCache blocks;
  DirectoryPrefetcher directories;
  SequencePrefetcher sequences;
  FollowUpPolicy follow_ups;
  std::map<uint64_t, bool> opening_creations;  // `uses_content` of RunOpeningCreation, by current_task_context.
  uint64_t& hit_count;
};

ViewReader::ViewReader(ServerPool& pool, View view) : pool_(pool), view_(view) {
  if (!view.snapshot) leased_ = std::make_unique<LeasedState>(*this, pool, pool.options().cache_bytes);
}

ViewReader::~ViewReader() = default;

size_t ViewReader::GetCachedBytes() const { return leased_->answers.size_bytes() + leased_->blocks.size_bytes(); }

void ViewReader::ClearCaches() {
  leased_->answers.Clear();
  leased_->blocks.Clear();
}

Task<> ViewReader::ReturnLeases() {
  if (leased_) co_await leased_->leases.Close();
}

Status ViewReader::AcceptVersion(Version version, Version request_floor, LeaseClaim claim) {
  if (version < request_floor) {
    ++pool_.runtime().metrics().GetValue("client_replies_below_floor_total");
    return MakeError(ErrorCode::kUnavailable, "server answered at version {}, below the floor {}", version,
                     request_floor);
  }
  RaiseFloor(version);
  if (leased_) leased_->leases.ConfirmFloor(claim);
  return {};
}

Task<Result<BufferList>> ViewReader::ReadAfterBarrier(InodeId inode, ByteRange range) {
  ROWAN_CO_RETURN_IF_ERROR(co_await barrier_->WaitForResolution());
  co_return co_await ReadWithOverlay(inode, range);
}

Task<Result<DirectoryPage>> ViewReader::ListNames(ReadDirectoryQuery query) {
  if (!leased_) co_return co_await RunQuery(query);
  const auto directory = FindLeasedAttributes(GetAttributesQuery{query.directory});
  auto page = directory ? leased_->directories.FindNames(directory->attributes, query) : std::nullopt;
  if (!page) {
    ROWAN_CO_ASSIGN_OR_RETURN(page, co_await RunQuery(query));
  }
  leased_->directories.RecordListing(query.directory, *page);
  co_return *std::move(page);
}

std::optional<LeasedAttributes> ViewReader::FindLeasedAttributes(const Query& query) {
  if (IsBlocked()) return std::nullopt;
  const AnswerCache::Entry* entry = leased_->FindAnswer(leased_->leases.BeginRead(), view_.volume, query);
  const Attributes* attributes = entry ? GetAttributes(entry->answer) : nullptr;
  if (attributes == nullptr) return std::nullopt;
  return LeasedAttributes{*attributes, entry->ticket.keys};
}

std::optional<LeasedAttributes> ViewReader::FindHeldAttributes(const Query& query) {
  const AnswerCache::Entry* entry = IsBlocked() ? nullptr : leased_->answers.Find(view_.volume, query);
  const Attributes* attributes = entry && leased_->leases.Holds(entry->ticket) ? GetAttributes(entry->answer) : nullptr;
  if (attributes == nullptr) return std::nullopt;
  leased_->leases.KeepRenewing();
  return LeasedAttributes{*attributes, entry->ticket.keys};
}

bool ViewReader::HasUnexpiredLeases() const { return leased_->leases.BeginRead().is_unexpired; }

void ViewReader::SetExternalCache(ExternalCache* cache) { leased_->leases.SetExternalCache(cache); }

void ViewReader::ApplyNotice(const WatchInodeQuery& watch, const WatchNotice& notice) {
  const AnswerCache::Entry* entry = leased_->answers.Find(view_.volume, watch);
  if (entry == nullptr || !notice.attributes || notice.version <= entry->version) return;
  const Attributes& attributes = *notice.attributes;
  if (notice.version < floor_ || attributes.write_lease_holder || attributes.inode != watch.inode) {
    return leased_->answers.Erase(view_.volume, watch);
  }
  leased_->answers.Insert(view_.volume, watch, {Answer(attributes), notice.version, entry->ticket});
  RaiseFloor(notice.version);
}

void ViewReader::DropWatch(LeaseKey key) { leased_->leases.DropWatch(key); }

Task<> ViewReader::Prefetch(Query query) {
  std::ignore = co_await RunUntypedQuery(std::move(query), /*is_prefetch=*/true);
}

Task<std::optional<Attributes>> ViewReader::PeekAttributes(GetAttributesQuery query) {
  if (IsBlocked() && !(co_await barrier_->WaitForResolution()).ok()) co_return std::nullopt;
  std::optional<Result<Answer>> answer = overlay_ != nullptr ? overlay_->AnswerLocally(query) : std::nullopt;
  if (!answer) answer = co_await RunUntypedQuery(query, /*is_prefetch=*/true);
  const Attributes* const attributes = GetAttributes(*answer);
  co_return attributes != nullptr ? std::optional(*attributes) : std::nullopt;
}

Task<> ViewReader::PrefetchFile(InodeId inode) {
  co_await Prefetch(GetAttributesQuery{inode});
  const auto file = leased_->FindAttributes(leased_->leases.BeginRead(), view_.volume, {inode});
  if (!file || file->first.size > DirectoryPrefetcher::kMaxPrefetchedBytes) co_return;
  std::ignore = co_await leased_->blocks.Read(file->first, file->second, {0, file->first.size});
}

Task<> ViewReader::PrefetchFrame(LookupQuery lookup, uint64_t max_bytes) {
  const Result<Answer> answer = co_await RunUntypedQuery(std::move(lookup), /*is_prefetch=*/true);
  const Attributes* const found = GetAttributes(answer);
  if (found == nullptr || !S_ISREG(found->mode)) co_return;
  const auto file = leased_->FindAttributes(leased_->leases.BeginRead(), view_.volume, {found->inode});
  if (file && file->first.size <= max_bytes) co_await leased_->blocks.Prefetch(file->first, file->second);
}

Task<Result<Attributes>> ViewReader::RunOpeningCreation(bool uses_content, Task<Result<Attributes>> creation) {
  const uint64_t context = current_task_context;
  leased_->opening_creations[context] = uses_content;
  const absl::Cleanup finish = [&] { leased_->opening_creations.erase(context); };
  co_return co_await creation;
}

void ViewReader::PrepareMutation(MutateRequest& request) {
  if (!leased_) return;
  request.claim = leased_->leases.BeginRead();
  if (!request.claim.accepts_grants || !pool_.options().uses_leases) return;
  Mutation& mutation = request.mutation;
  if (requests_writer_leases_) leased_->follow_ups.RequestLeases(mutation);
  if (pool_.feature_version() < kFeatureVersion5) mutation.expected_rename_target.clear();
  // The leases that come with the result cover a write-only handle, but a file with a write lease gets none.
  if (const auto creation = leased_->opening_creations.find(current_task_context);
      creation != leased_->opening_creations.end() && (creation->second || mutation.requests_write_lease) &&
      std::holds_alternative<CreateInode>(mutation.operation) && pool_.feature_version() >= kFeatureVersion5) {
    mutation.watch_includes_content = creation->second;
  }
  // A wrong guess only leaves the true child's keys to be revoked.
  const auto find_child = [&](VolumeId volume, const LookupQuery& lookup) {
    const AnswerCache::Entry* entry = leased_->answers.Find(volume, MakePathLookup(lookup.directory, lookup.name));
    const Attributes* child = entry ? GetAttributes(entry->answer) : nullptr;
    return child != nullptr ? child->inode : InodeId();
  };
  std::vector<LeaseKey> keys;
  AppendChangedKeys(mutation, find_child, keys);
  // The lease that came with the file's creation has served its purpose, and would delay other hosts' changes.
  if (const auto* close = std::get_if<CloseFile>(&mutation.operation);
      close != nullptr && !leased_->follow_ups.IsLog(close->inode)) {
    keys.push_back(GetContentKey(view_.volume, close->inode));
  }
  // A grantor also counts the grants that this host has refused, and revoking one would end the writer leases.
  if (!mutation.requests_leases) std::erase_if(keys, [&](LeaseKey key) { return !leased_->leases.Holds(key); });
  request.lease_return = leased_->leases.ReturnKeys(keys);
}

void ViewReader::RecordMutation(const Operation& operation, const MutationResult& result) {
  if (!leased_) return;
  for (const auto& [query, response] : result.leased_answers) leased_->CacheAnswer(view_.volume, query, response);
  if (!requests_writer_leases_) return;
  leased_->directories.RecordMutation(operation, result);
  leased_->follow_ups.RecordMutation(operation, result);
}

Task<Result<Answer>> ViewReader::RunUntypedQuery(Query query, bool is_prefetch) {
  const LeaseClaim claim = leased_ ? leased_->leases.BeginRead() : LeaseClaim{};
  if (auto answer = leased_ ? leased_->AnswerLocally(claim, view_.volume, query) : std::nullopt) {
    ++leased_->hit_count;
    if (!is_prefetch) leased_->RecordAnswer(query, *answer);
    co_return *std::move(answer);
  }
  QueryRequest request{{.view = view_, .query = std::move(query)}, claim};
  auto* const listing = std::get_if<ReadDirectoryQuery>(&request.query.query);
  if (listing != nullptr) listing->accepts_empty_page = true;
  for (ServerPool::Attempts attempts(pool_);;) {
    request.query.floor = floor_;
    Result<VersionedAnswer> response = co_await attempts.Call(request);
    Status error = response.status();
    if (response.ok()) {
      RecordJobLoad(LoadKind::kQuery);
      // These errors describe no version of the view.
      const ErrorCode code = response->answer.code();
      const bool has_version = !IsRetryable(code) && (response->answer.ok() || response->version);
      error = has_version ? AcceptVersion(response->version, request.query.floor, claim) : response->answer.status();
    }
    if (response.ok() && error.ok()) {
      // Another host's write waits for a watch's renewal only as long as a lease lasts, and a flush may take longer.
      if (NeedsFloorSave(response->GetChangeVersion()) &&
          !std::holds_alternative<WatchInodeQuery>(request.query.query)) {
        ROWAN_CO_RETURN_IF_ERROR(co_await SaveFloor());
      }
      const auto* page = response->answer.ok() ? std::get_if<DirectoryPage>(&*response->answer) : nullptr;
      if (listing != nullptr && page != nullptr && page->resume_cookie > listing->after_cookie) {
        listing->after_cookie = page->resume_cookie;
        continue;
      }
      if (const std::optional<Recall> recall =
              is_prefetch ? std::nullopt : FindRecall(request.query.query, response->answer)) {
        ROWAN_CO_ASSIGN_OR_RETURN(const RecallState state, co_await RecallLease(recall->kind, recall->inode));
        if (state == RecallState::kEnded) continue;
      }
      if (leased_) leased_->RecordResponse(view_.volume, request.query.query, *response, is_prefetch);
      co_return std::move(response->answer);
    }
    RecordFailedAttempt(error);
    if (!co_await attempts.PrepareRetry(error)) co_return error;
  }
}

Task<Result<BufferList>> ViewReader::ReadCommitted(InodeId inode, ByteRange range) {
  const LeaseClaim claim = leased_ ? leased_->leases.BeginRead() : LeaseClaim{};
  const auto file = leased_ ? leased_->FindAttributes(claim, view_.volume, {inode}) : std::nullopt;
  if (file && S_ISREG(file->first.mode) && range.length <= kMaxIoBytes) {
    if (range.offset == 0) leased_->directories.RecordRead(inode);
    leased_->blocks.LimitReadAhead(pool_.download_window().GetCapacity());
    leased_->sequences.RecordRead(inode, range.length);
    if (std::optional<BufferList> data = co_await leased_->blocks.Read(file->first, file->second, range)) {
      ++leased_->hit_count;
      co_return *std::move(data);
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(ReadResponse response, co_await ReadFromServer(inode, range, claim, spreads_all_reads_));
  // The file has become quiet. With its size under the lease, later reads can use the cache.
  if (leased_ && leased_->leases.Accept(response.lease) && claim.is_unexpired && !file) {
    std::ignore = co_await RunUntypedQuery(GetAttributesQuery{inode});
  }
  co_return std::move(response.data);
}

Task<std::optional<BufferList>> ViewReader::ReadUnderLease(InodeId inode, ByteRange range, LeaseTicket ticket) {
  Result<ReadResponse> response =
      co_await ReadFromServer(inode, range, leased_->leases.BeginRead(), /*may_spread=*/true);
  if (!response.ok()) co_return std::nullopt;
  // Congestion delays renewals. Waiting for the next one costs less than fetching the bytes again.
  ClientLeases& leases = leased_->leases;
  for (Duration waited{}; !leases.CanAnswer(leases.BeginRead(), ticket); waited += kLeaseCheckInterval) {
    if (waited >= kLeaseRenewalTimeout || !pool_.rpc_client().IsCongested() || !leases.Holds(ticket.keys.subject)) {
      co_return std::nullopt;
    }
    co_await pool_.runtime().Sleep(kLeaseCheckInterval);
  }
  co_return std::move(response->data);
}

Task<Result<ReadResponse>> ViewReader::ReadFromServer(InodeId inode, ByteRange range, LeaseClaim claim,
                                                      bool may_spread) {
  TransferWindow::Transfer transfer(pool_.download_window(), range.length);
  if (!transfer.TryStart()) co_await transfer.WaitAndStart();
  may_spread = may_spread && !pool_.download_window().IsLinkSlow();
  bool is_direct = direct_reader_.ShouldPlan(range.length);
  // A plan is short, and this host's own gateway has the lease on the map.
  may_spread &= !is_direct || !direct_reader_.expects_plans();
  for (ServerPool::Attempts attempts(pool_, may_spread ? range.length : 0);;) {
    const ReadRequest request{view_, floor_, inode, range, claim};
    Result<ReadResponse> response =
        co_await (std::exchange(is_direct, false) ? direct_reader_.Read(attempts, request) : attempts.Call(request));
    const Status error = response.ok() ? AcceptVersion(response->version, request.floor, claim) : response.status();
    if (error.ok() && NeedsRecall(response->write_lease_holder)) {
      transfer.Release();
      ROWAN_CO_RETURN_IF_ERROR(co_await RecallLease(LeaseKind::kWriteLease, inode));
      continue;
    }
    if (error.ok()) {
      transfer.Finish(response->data.size());
      RecordJobLoad(LoadKind::kRead, response->data.size());
      if (NeedsFloorSave(response->GetChangeVersion())) ROWAN_CO_RETURN_IF_ERROR(co_await SaveFloor());
      co_return response;
    }
    // The host's other reads would wait behind it.
    if (error.cause == ErrorCause::kColdClassDown || IsDataLost(error)) transfer.Release();
    RecordFailedAttempt(error);
    if (!co_await attempts.PrepareRetry(error)) co_return error;
  }
}

// The texts are those of SiteStorage::FindChannels for a view that the site knows, and for one that it does not. Sites
// of 0.5 send them too, and have no ErrorCause for either.
void ViewReader::RecordFailedAttempt(const Status& error) {
  if (error.code != ErrorCode::kUnavailable) return;
  if (error.message.find(" has not staged snapshot ") != std::string::npos ||
      error.message.ends_with(" cannot reach the catalog")) {
    unstaged_time_ = pool_.runtime().Now();
  }
}

bool ViewReader::NeedsRecall(SessionId write_lease_holder) const {
  return write_lease_holder && !view_.snapshot &&
         (overlay_ == nullptr || overlay_->GetLeaseHolder() != write_lease_holder);
}

std::optional<Recall> ViewReader::FindRecall(const Query& query, const Result<Answer>& answer) const {
  if (!answer.ok()) return std::nullopt;
  return std::visit(
      [&]<typename TypedQuery>(const TypedQuery& typed_query) -> std::optional<Recall> {
        const auto* typed_answer = std::get_if<typename TypedQuery::Answer>(&*answer);
        if (typed_answer == nullptr) return std::nullopt;
        if constexpr (std::is_same_v<TypedQuery, TestLockQuery>) {
          if (typed_answer->delegation_epoch) return Recall{LeaseKind::kLockDelegation, typed_query.inode};
        } else if constexpr (std::is_same_v<TypedQuery, LookupQuery>) {
          if (NeedsRecall(typed_answer->write_lease_holder)) return Recall{.inode = typed_answer->inode};
        } else if constexpr (requires { typed_answer->write_lease_holder; }) {
          if (NeedsRecall(typed_answer->write_lease_holder)) return Recall{.inode = typed_query.inode};
        }
        return std::nullopt;
      },
      query);
}

Task<Result<RecallState>> ViewReader::RecallLease(LeaseKind kind, InodeId inode) {
  const RecallRequest request{view_.volume, kind, inode, floor_};
  const absl::Cleanup finish = [this, position = recalled_inodes_.insert(inode)] { recalled_inodes_.erase(position); };
  for (ServerPool::Attempts attempts(pool_);;) {
    Result<RecallState> state = co_await attempts.Call(request);
    if (state.ok() && *state != RecallState::kPending) co_return state;
    if (state.ok()) {
      state = MakeError(ErrorCode::kRecallNeeded, "another host is still saving its writes to inode {}", inode);
    }
    if (!co_await attempts.PrepareRetry(state.status())) co_return state;
  }
}

Task<Status> ViewReader::WaitForLockTurn(TestLockQuery query) {
  const WaitForLockRequest request{view_.volume, query.inode, query.session, query.lock};
  for (bool is_turn = false; !is_turn;) {
    ROWAN_CO_ASSIGN_OR_RETURN(is_turn,
                              co_await pool_.rpc_client().Call(pool_.current_address(), request, kMaxLockWait + 1s));
  }
  co_return Status();
}

Task<Result<Attributes>> ViewReader::ResolvePath(std::string path) {
  ROWAN_CO_ASSIGN_OR_RETURN(Attributes attributes, co_await RunQuery(GetAttributesQuery{kRootInode}));
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(path, '/', absl::SkipEmpty()))) {
    if (name == ".") continue;
    const Result<Attributes> child = co_await RunQuery(LookupQuery{attributes.inode, name});
    if (!child.ok()) co_return MakeError(child.code(), "path {:?}: {}", path, GetErrorName(child.code()));
    attributes = *child;
  }
  co_return attributes;
}

}  // namespace rowan
