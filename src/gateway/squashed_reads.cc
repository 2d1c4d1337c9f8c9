#include "gateway/squashed_reads.h"

namespace rowan {
namespace {

bool HasAccess(RequiredAccess access, const Attributes& attributes, bool has_acl) {
  if (access == RequiredAccess::kReadOrExecute) {
    return MayReadData(Privilege::kAnyUserButRoot, attributes, has_acl);
  }
  return MayAccess(Privilege::kAnyUserButRoot, attributes, access == RequiredAccess::kSearch ? S_IXOTH : S_IROTH,
                   has_acl);
}

}  // namespace

Task<Status> CheckSquashedQuery(Validator& validator, AnswerCache& cache, QueryRequest request) {
  const QueryProperties properties = GetProperties(request.query.query);
  if (properties.access == RequiredAccess::kRoot) {
    co_return MakeSquashError(ErrorCode::kPermissionDenied, properties.inode);
  }
  if (properties.access == RequiredAccess::kNone) {
    co_return {};
  }
  request.query.query = GetAttributesQuery{properties.inode, /*is_for_traversal=*/true};
  ROWAN_CO_ASSIGN_OR_RETURN(const VersionedAnswer response, co_await validator.AnswerClient(cache, request));
  ROWAN_CO_RETURN_IF_ERROR(response.answer);
  const auto* attributes = std::get_if<Attributes>(&*response.answer);
  if (attributes == nullptr) co_return MakeError(ErrorCode::kCorrupt, "the answer has no attributes");
  if (HasAccess(properties.access, *attributes, /*has_acl=*/false)) co_return {};
  request.query.query = GetXattrQuery{properties.inode, std::string(kAccessAclName)};
  ROWAN_CO_ASSIGN_OR_RETURN(const VersionedAnswer acl, co_await validator.AnswerClient(cache, request));
  if (HasAccess(properties.access, *attributes, acl.answer.ok())) co_return {};
  co_return MakeSquashError(ErrorCode::kPermissionDenied, properties.inode);
}

}  // namespace rowan
