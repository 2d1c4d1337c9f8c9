#include "client/view_reader.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include "client/client_leases.h"
#include "client/read_cache.h"
#include "lease/answer_cache.h"

namespace rowan {

struct ViewReader::LeasedState {
  // The cached answer, if it is fresh for the read that began with `claim`.
  const AnswerCache::Entry* FindAnswer(LeaseClaim claim, VolumeId volume, const Query& query) {
    const AnswerCache::Entry* entry = claim.is_in_term && claim.accepts_grants ? answers.Find(volume, query) : nullptr;
    return entry != nullptr && leases.CanAnswer(claim, entry->ticket) ? entry : nullptr;
  }

  ClientLeases leases;
  AnswerCache answers;
  ReadCache blocks;
  uint64_t& hit_count;
};

ViewReader::ViewReader(ServerPool& pool, View view) : pool_(pool), view_(view) {
  if (view.snapshot) return;
  const uint64_t cache_bytes = pool.options().cache_bytes;
  leased_.reset(new LeasedState{{pool, view.volume},
                                AnswerCache(cache_bytes / 4),
                                {cache_bytes - cache_bytes / 4, std::bind_front(&ViewReader::ReadUnderLease, this)},
                                pool.runtime().metrics().GetValue("client_leased_answers_total")});
}

ViewReader::~ViewReader() = default;

Task<> ViewReader::ReturnLeases() {
  if (leased_) co_await leased_->leases.Close();
}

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
  const LeaseClaim claim = leased_ ? leased_->leases.BeginRead() : LeaseClaim{};
  if (const AnswerCache::Entry* entry = leased_ ? leased_->FindAnswer(claim, view_.volume, query) : nullptr) {
    ++leased_->hit_count;
    co_return entry->answer;
  }
  QueryRequest request{{.view = view_, .query = std::move(query)}, claim};
  for (ServerPool::Attempts attempts(pool_);;) {
    request.query.floor = floor_;
    Result<VersionedAnswer> response = co_await attempts.Call(request);
    Status error = response.status();
    if (response.ok()) {
      // These errors describe no version of the view.
      const ErrorCode code = response->answer.code();
      const bool has_version = !IsRetryable(code) && (response->answer.ok() || response->version);
      error = has_version ? AcceptVersion(response->version, request.query.floor) : response->answer.status();
    }
    if (response.ok() && error.ok()) {
      if (const std::optional<LeaseTicket> ticket = leased_ ? leased_->leases.Accept(response->lease) : std::nullopt) {
        leased_->answers.Insert(view_.volume, request.query.query, {response->answer, response->version, *ticket});
      }
      co_return std::move(response->answer);
    }
    if (!co_await attempts.PrepareRetry(error)) co_return error;
  }
}

Task<Result<BufferList>> ViewReader::Read(InodeId inode, ByteRange range) {
  const LeaseClaim claim = leased_ ? leased_->leases.BeginRead() : LeaseClaim{};
  const AnswerCache::Entry* entry =
      leased_ ? leased_->FindAnswer(claim, view_.volume, GetAttributesQuery{inode}) : nullptr;
  const auto* file = entry != nullptr && entry->answer.ok() ? std::get_if<Attributes>(&*entry->answer) : nullptr;
  const bool is_leased = file != nullptr;
  if (is_leased && S_ISREG(file->mode) && range.length <= kMaxIoBytes) {
    if (std::optional<BufferList> data = co_await leased_->blocks.Read(*file, entry->ticket, range)) {
      ++leased_->hit_count;
      co_return *std::move(data);
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(ReadResponse response, co_await ReadFromServer(inode, range, claim));
  // The file has become quiet. With its size under the lease, later reads can use the cache.
  if (leased_ && leased_->leases.Accept(response.lease) && claim.is_in_term && !is_leased) {
    std::ignore = co_await AskUntyped(GetAttributesQuery{inode});
  }
  co_return std::move(response.data);
}

Task<std::optional<BufferList>> ViewReader::ReadUnderLease(InodeId inode, ByteRange range, LeaseTicket ticket) {
  Result<ReadResponse> response = co_await ReadFromServer(inode, range, leased_->leases.BeginRead());
  if (!response.ok() || !leased_->leases.CanAnswer(leased_->leases.BeginRead(), ticket)) co_return std::nullopt;
  co_return std::move(response->data);
}

Task<Result<ReadResponse>> ViewReader::ReadFromServer(InodeId inode, ByteRange range, LeaseClaim claim) {
  for (ServerPool::Attempts attempts(pool_);;) {
    const ReadRequest request{view_, floor_, inode, range, claim};
    Result<ReadResponse> response = co_await attempts.Call(request);
    const Status error = response.ok() ? AcceptVersion(response->version, request.floor) : response.status();
    if (error.ok()) co_return response;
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
