#include "gateway/squashed_reads.h"

#include "base/overloaded.h"

namespace rowan {
namespace {

struct Requirement {
  InodeId inode;      // InodeId() if the query needs no permission.
  uint32_t bits = 0;  // 0 for reading a file's data.

  bool IsMet(const Attributes& attributes, bool has_acl) const {
    return bits == 0 ? MayReadData(Privilege::kAnyUserButRoot, attributes, has_acl)
                     : MayAccess(Privilege::kAnyUserButRoot, attributes, bits, has_acl);
  }
};

Requirement GetRequirement(const Query& query) {
  return std::visit(Overloaded{
                        [](const LookupQuery& lookup) { return Requirement{lookup.directory, S_IXOTH}; },
                        [](const ReadDirectoryQuery& listing) { return Requirement{listing.directory, S_IROTH}; },
                        [](const GetExtentsQuery& get) { return Requirement{get.inode}; },
                        [](const GetXattrQuery& get) {
                          return get.name.starts_with("user.") ? Requirement{get.inode, S_IROTH} : Requirement{};
                        },
                        [](const auto&) { return Requirement{}; },
                    },
                    query);
}

}  // namespace

Task<Status> CheckSquashedQuery(Validator& validator, AnswerCache& cache, QueryRequest request) {
  if (const auto* get = std::get_if<GetXattrQuery>(&request.query.query); get && get->name.starts_with("trusted.")) {
    co_return MakeSquashError(ErrorCode::kPermissionDenied, get->inode);
  }
  const Requirement requirement = GetRequirement(request.query.query);
  if (!requirement.inode) co_return {};
  request.query.query = GetAttributesQuery{requirement.inode, /*is_for_traversal=*/true};
  ROWAN_CO_ASSIGN_OR_RETURN(const VersionedAnswer response, co_await validator.AnswerClient(cache, request));
  ROWAN_CO_RETURN_IF_ERROR(response.answer);
  const auto* attributes = std::get_if<Attributes>(&*response.answer);
  if (attributes == nullptr) co_return MakeError(ErrorCode::kCorrupt, "the answer has no attributes");
  if (requirement.IsMet(*attributes, /*has_acl=*/false)) co_return {};
  request.query.query = GetXattrQuery{requirement.inode, std::string(kAccessAclName)};
  ROWAN_CO_ASSIGN_OR_RETURN(const VersionedAnswer acl, co_await validator.AnswerClient(cache, request));
  if (requirement.IsMet(*attributes, acl.answer.ok())) co_return {};
  co_return MakeSquashError(ErrorCode::kPermissionDenied, requirement.inode);
}

}  // namespace rowan
