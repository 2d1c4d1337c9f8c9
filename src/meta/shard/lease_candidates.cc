#include "meta/shard/lease_candidates.h"

#include <sys/stat.h>

#include "lease/lease_keys.h"

namespace rowan {
namespace {

constexpr size_t kPrefetchDistance = 8;

// Files are often read right after they were written, so they need no quiet period. A finished file is leased whole,
// even under a name that keeps being replaced: its readers would otherwise take watches, for which the replacement
// waits too. The lookup of any other gets a lease on its name and permissions, which answers several later requests of
// the same system call.
std::optional<LeaseGrant> GrantLease(LeaseAuthority& leases, LeaseHolderId holder, const LeaseCandidate& candidate,
                                     std::optional<TimePoint> settled_time) {
  if (candidate.tree_root) {
    std::optional<LeaseGrant> tree = leases.GrantTree(holder, candidate.volume, candidate.tree_root, settled_time);
    if (!tree || !tree->holder) return tree;  // A refusal, or only an offer.
  }
  std::optional<LeaseGrant> grant = leases.Grant(holder, candidate.keys, candidate.volume, settled_time);
  if (!grant && candidate.is_finished_file) {
    grant = leases.GrantAfterChange(holder, candidate.keys, candidate.volume, settled_time,
                                    /*allows_contended_entry=*/true);
  }
  if (grant || !candidate.partial_subject) return grant;
  const LeaseKeys partial_keys{candidate.partial_subject, candidate.keys.entry};
  grant = leases.Grant(holder, partial_keys, candidate.volume, settled_time);
  if (grant || !candidate.is_regular_file) return grant;
  return leases.GrantAfterChange(holder, partial_keys, candidate.volume, settled_time);
}

}  // namespace

void AppendLeaseCandidate(volume::ShardQueries state, const ViewQuery& query, const VersionedAnswer& answer,
                          size_t answer_index, std::vector<LeaseCandidate>& candidates) {
  const LeaseKeys keys = GetAnswerKeys(query, answer.answer, /*is_file_changing=*/false);
  if (!keys.subject) return;
  LeaseCandidate& candidate =
      candidates.emplace_back(query.view.volume, keys, LeaseKey(), query.tree_root, answer_index);
  const Attributes* file = GetAttributes(answer.answer);
  if (file == nullptr || S_ISDIR(file->mode)) return;
  if (std::holds_alternative<LookupQuery>(query.query)) {
    const LeaseKey subject = GetAnswerKeys(query, answer.answer, /*is_file_changing=*/true).subject;
    if (subject != keys.subject) candidate.partial_subject = subject;
  }
  candidate.is_regular_file = S_ISREG(file->mode);
  candidate.is_finished_file =
      candidate.is_regular_file && file->size > 0 && state.IsFinished(query.view.volume, file->inode);
}

std::vector<std::optional<LeaseGrant>> GrantLeases(LeaseAuthority& leases, LeaseHolderId holder,
                                                   std::span<const LeaseCandidate> candidates,
                                                   std::optional<TimePoint> settled_time) {
  std::vector<std::optional<LeaseGrant>> grants;
  grants.reserve(candidates.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (index + kPrefetchDistance < candidates.size()) leases.Prefetch(candidates[index + kPrefetchDistance].keys);
    grants.push_back(GrantLease(leases, holder, candidates[index], settled_time));
  }
  return grants;
}

}  // namespace rowan
