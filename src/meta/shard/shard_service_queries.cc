// The part of ShardService that answers the queries of gateways, and grants leases on the answers.
#include <algorithm>

#include "lease/lease_keys.h"
#include "meta/shard/shard_service.h"

namespace rowan {
namespace {

constexpr uint64_t kMinStreamedFileBytes = 512 * kKiB;
// Even at their longest encoding, they fit into one message.
constexpr size_t kMaxExtentsPerBatch = 2 * kMaxExtentsPerAnswer;

size_t CountExtents(const VersionedAnswer& answer) {
  const auto* map = answer.answer.ok() ? std::get_if<ExtentMap>(&*answer.answer) : nullptr;
  return map != nullptr ? map->extents.size() : 0;
}

Task<Status> AnswerQueries(Shard& shard, const std::vector<ViewQuery>& queries, std::vector<VersionedAnswer>& answers) {
  answers.resize(queries.size());
  shard.state().queries().PrefetchAnswers(queries);
  size_t extent_count = 0;
  // The gateway then splits the batch, or reads the range in pages.
  Status size_error;
  ROWAN_CO_RETURN_IF_ERROR(co_await shard.group().RunBatchReads(queries.size(), [&](size_t index) {
    if (!size_error.ok()) return;
    VersionedAnswer& answer = answers[index];
    extent_count -= CountExtents(answer);
    answer = shard.state().queries().AnswerQuery(queries[index]);
    extent_count += CountExtents(answer);
    if (answer.answer.code() == ErrorCode::kTooLarge) size_error = answer.answer.status();
    if (extent_count > kMaxExtentsPerBatch) {
      size_error = MakeError(ErrorCode::kTooLarge, "the answers have more than {} extents", kMaxExtentsPerBatch);
    }
  }));
  ROWAN_CO_RETURN_IF_ERROR(shard.CheckStorage());
  co_return size_error;
}

// Without a `holder`, the leases are only offers. Returns true if any answer has got one.
bool GrantLeases(LeaseAuthority& leases, LeaseHolderId holder, const std::vector<ViewQuery>& queries,
                 std::vector<VersionedAnswer>& answers) {
  bool has_granted = false;
  for (size_t index = 0; index < queries.size(); ++index) {
    const ViewQuery& query = queries[index];
    VersionedAnswer& answer = answers[index];
    answer.lease =
        leases.Grant(holder, GetAnswerKeys(query, answer.answer, /*is_file_changing=*/false), query.view.volume);
    if (!answer.lease && std::holds_alternative<LookupQuery>(query.query)) {
      answer.lease =
          leases.Grant(holder, GetAnswerKeys(query, answer.answer, /*is_file_changing=*/true), query.view.volume);
    }
    const auto* watch = std::get_if<WatchInodeQuery>(&query.query);
    if (watch != nullptr && answer.answer.ok() && !query.view.snapshot) {
      answer.lease = leases.GrantWatch(holder, query.view.volume, *watch);
    }
    has_granted |= answer.lease.has_value();
  }
  return has_granted;
}

// As GrantLeases, but without the quiet period, for files that are often read right after they were written. A large
// file that its writers have closed is leased whole, because a host reads ahead only under a lease. The lookup of any
// other gets a lease on its name and permissions, which answers several later requests of the same system call.
bool LeaseChangedFiles(ShardState& state, LeaseAuthority& leases, LeaseHolderId holder,
                       const std::vector<ViewQuery>& queries, std::vector<VersionedAnswer>& answers) {
  bool has_granted = false;
  for (size_t index = 0; index < queries.size(); ++index) {
    const ViewQuery& query = queries[index];
    VersionedAnswer& answer = answers[index];
    const Attributes* file = GetAttributes(answer.answer);
    if (file == nullptr || !S_ISREG(file->mode)) continue;
    LeaseKeys file_keys = GetAnswerKeys(query, answer.answer, /*is_file_changing=*/false);
    const LeaseKey whole_key = file_keys.subject;
    if (!whole_key || (answer.lease && answer.lease->keys.subject == whole_key)) continue;
    if (file->size < kMinStreamedFileBytes || !state.queries().IsFinished(query.view.volume, file->inode)) {
      file_keys = GetAnswerKeys(query, answer.answer, /*is_file_changing=*/true);
      if (answer.lease || file_keys.subject == whole_key) continue;
    }
    if (const std::optional<LeaseGrant> grant = leases.GrantAfterChange(holder, file_keys, query.view.volume)) {
      answer.lease = grant;
      has_granted = true;
    }
  }
  return has_granted;
}

}  // namespace

Task<Result<ValidateResponse>> ShardService::HandleValidate(const PeerIdentity& peer, ValidateRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  const Term term = leadership_->term;
  if (!request.polls_followers) ROWAN_CO_RETURN_IF_ERROR(co_await shard_.group().ConfirmLeadership());
  ValidateResponse response;
  ROWAN_CO_RETURN_IF_ERROR(co_await AnswerQueries(shard_, request.queries, response.answers));
  if (shard_.group().GetLeaderTerm() != term) co_return shard_.group().MakeNotLeaderError();

  Leadership& leadership = *leadership_;
  const LeaseHolderId holder = request.polls_followers ? LeaseHolderId() : request.lease_holder;
  bool is_any_leasable = GrantLeases(*leadership.leases, holder, request.queries, response.answers);
  is_any_leasable |= LeaseChangedFiles(shard_.state(), *leadership.leases, holder, request.queries, response.answers);
  if (is_any_leasable && holder != request.lease_holder) {
    // A lease saves more than the quorum round that it needs.
    request.polls_followers = false;
    co_return co_await HandleValidate(peer, std::move(request));
  }
  if (request.polls_followers) response.expected_term_reports = shard_.group().ListExpectedTermReports();
  response.commit_point = shard_.GetCommitPoint();
  response.batch_interval = leadership.pacer.RecordBatch(context_.runtime.Now());
  response.allows_term_polls = leadership.pacer.IsLightlyLoaded();
  co_return response;
}

Task<Result<LeaseUpdate>> ShardService::HandleSyncLeases(const PeerIdentity& /*peer*/, SyncShardLeasesRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  if (request.sync.kind == LeaseSyncKind::kRenew) {
    ROWAN_CO_RETURN_IF_ERROR(co_await shard_.group().ConfirmLeadership());
    ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  }
  const std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  co_return co_await leases->HandleSync(request.sync);
}

}  // namespace rowan
