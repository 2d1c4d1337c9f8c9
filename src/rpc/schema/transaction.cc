#include "rpc/schema/transaction.h"

#include <algorithm>

#include "base/quantities.h"

namespace rowan {
namespace {

std::string DescribeProblem(const CommitProblem& problem) {
  if (problem.required_disk_bytes != 0) {
    return fmt::format(
        "needs {} on the meta servers' disks, which lack that room; free space there and commit again, or abort and "
        "use "
        "smaller transactions",
        FormatSize(problem.required_disk_bytes));
  }
  switch (problem.kind) {
    case CommitProblemKind::kOpenForWriting:
      return "is open for writing";
    case CommitProblemKind::kUnfinished:
      return "is unfinished, and must be written again or removed";
    case CommitProblemKind::kChanged:
      return "has also been changed outside the transaction, in its content, name or permissions";
    case CommitProblemKind::kNotEmpty:
      return "is removed, but has got an entry outside the transaction";
    case CommitProblemKind::kMovedOut:
      return "has been moved out of the transaction's directory";
    case CommitProblemKind::kLocked:
      return "is locked outside the transaction";
    case CommitProblemKind::kRemoved:
      return "has been removed outside the transaction";
    case CommitProblemKind::kCycle:
      return "would contain itself, because of a rename outside the transaction";
    case CommitProblemKind::kReverted:
      return "belongs to a volume that has been reverted or demoted since the transaction began";
    case CommitProblemKind::kQuotaExceeded:
      return "would exceed the quota of its new owner";
  }
  return "cannot be committed";
}

}  // namespace

Status DescribeRefusal(const TransactionInfo& transaction) {
  const std::vector<CommitProblem>& problems = transaction.problems;
  const bool is_busy = std::ranges::all_of(
      problems, [](const CommitProblem& problem) { return problem.kind == CommitProblemKind::kOpenForWriting; });
  Status error = MakeError(is_busy ? ErrorCode::kBusy : ErrorCode::kTransactionConflict,
                           "transaction {} was not committed:", transaction.id);
  for (const CommitProblem& problem : problems) {
    const char* const separator = &problem == problems.data() ? "" : ";";
    error.message += fmt::format("{} {:?} {}", separator, problem.path, DescribeProblem(problem));
  }
  if (problems.size() == kMaxCommitProblems) error.message += "; and possibly more";
  return error;
}

}  // namespace rowan
