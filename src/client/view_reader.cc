#include "client/view_reader.h"

#include <absl/strings/str_split.h>

namespace rowan {

Status ViewReader::AcceptVersion(Version version, Version request_floor) {
  if (version < request_floor) {
    ++pool_.runtime().metrics().GetValue("client_replies_below_floor_total");
    return MakeError(ErrorCode::kUnavailable, "server answered at version {}, below the floor {}", version,
                     request_floor);
  }
  RaiseFloor(version);
  return {};
}

Task<Result<Answer>> ViewReader::AskUntyped(Query query) {
  QueryRequest request{{.view = view_, .query = std::move(query)}};
  for (ServerPool::Attempts attempts(pool_);;) {
    request.query.floor = floor_;
    Result<VersionedAnswer> response = co_await attempts.Call(request);
    Status error = response.status();
    if (response.ok()) {
      // These errors describe no version of the view.
      const ErrorCode code = response->answer.code();
      const bool has_version = !IsRetryable(code) && (response->answer.ok() || response->version);
      error = has_version ? AcceptVersion(response->version, request.query.floor) : response->answer.status();
      if (error.ok()) co_return std::move(response->answer);
    }
    if (!co_await attempts.PrepareRetry(error)) co_return error;
  }
}

Task<Result<BufferList>> ViewReader::Read(InodeId inode, ByteRange range) {
  for (ServerPool::Attempts attempts(pool_);;) {
    const ReadRequest request{view_, floor_, inode, range};
    Result<ReadResponse> response = co_await attempts.Call(request);
    const Status error = response.ok() ? AcceptVersion(response->version, request.floor) : response.status();
    if (error.ok()) co_return std::move(response->data);
    if (!co_await attempts.PrepareRetry(error)) co_return error;
  }
}

Task<Result<Attributes>> ViewReader::ResolvePath(std::string path) {
  ROWAN_CO_ASSIGN_OR_RETURN(Attributes attributes, co_await Ask(GetAttributesQuery{kRootInode}));
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(path, '/', absl::SkipEmpty()))) {
    if (name == ".") continue;
    const Result<Attributes> child = co_await Ask(LookupQuery{attributes.inode, name});
    if (!child.ok()) co_return MakeError(child.code(), "path {:?}: {}", path, GetErrorName(child.code()));
    attributes = *child;
  }
  co_return attributes;
}

}  // namespace rowan
