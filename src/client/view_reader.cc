#include "client/view_reader.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include "client/client_leases.h"
#include "client/directory_prefetcher.h"
#include "client/read_cache.h"
#include "lease/answer_cache.h"

namespace rowan {

struct ViewReader::LeasedState {
  LeasedState(ViewReader& reader, ServerPool& pool, uint64_t cache_bytes)
      : leases(pool, reader.view().volume),
        answers(cache_bytes / 4),
        blocks(cache_bytes / 16 * 11, std::bind_front(&ViewReader::ReadUnderLease, &reader)),
        directories(reader, leases, cache_bytes / 16),
        hit_count(pool.runtime().metrics().GetValue("client_leased_answers_total")) {}

  // The cached answer, if it is fresh for the read that began with `claim`.
  const AnswerCache::Entry* FindAnswer(LeaseClaim claim, VolumeId volume, const Query& query) {
    const AnswerCache::Entry* entry = claim.is_in_term && claim.accepts_grants ? answers.Find(volume, query) : nullptr;
    return entry != nullptr && leases.CanAnswer(claim, entry->ticket) ? entry : nullptr;
  }

  // The inode's attributes, if they are fresh for the read that began with `claim`.
  std::optional<std::pair<Attributes, LeaseTicket>> FindAttributes(LeaseClaim claim, VolumeId volume,
                                                                   GetAttributesQuery query) {
    const AnswerCache::Entry* entry = FindAnswer(claim, volume, query);
    const auto* attributes = entry && entry->answer.ok() ? std::get_if<Attributes>(&*entry->answer) : nullptr;
    return attributes != nullptr ? std::optional(std::pair(*attributes, entry->ticket)) : std::nullopt;
  }

  // The cached answer, or one that follows from other leases.
  std::optional<Result<Answer>> AnswerLocally(LeaseClaim claim, VolumeId volume, const Query& query) {
    if (const AnswerCache::Entry* entry = FindAnswer(claim, volume, query)) return entry->answer;
    if (const auto* lookup = std::get_if<LookupQuery>(&query); lookup && directories.IsAbsent(claim, *lookup)) {
      return MakeError(ErrorCode::kNotFound);
    }
    if (const auto* xattr = std::get_if<GetXattrQuery>(&query)) {
      auto inode = FindAttributes(claim, volume, {xattr->inode});
      if (!inode) inode = FindAttributes(claim, volume, {xattr->inode, /*is_for_traversal=*/true});
      if (inode && !inode->first.has_xattrs) return MakeError(ErrorCode::kNoAttribute);
    }
    return std::nullopt;
  }

  void RecordMiss(VolumeId volume, const Query& query, bool was_found) {
    const auto* lookup = std::get_if<LookupQuery>(&query);
    const auto parent = lookup ? FindAttributes(leases.BeginRead(), volume, {lookup->directory}) : std::nullopt;
    if (parent) directories.RecordMiss(*lookup, was_found, parent->second);
  }

  ClientLeases leases;
  AnswerCache answers;
  ReadCache blocks;
  DirectoryPrefetcher directories;
  uint64_t& hit_count;
};

ViewReader::ViewReader(ServerPool& pool, View view) : pool_(pool), view_(view) {
  if (!view.snapshot) leased_ = std::make_unique<LeasedState>(*this, pool, pool.options().cache_bytes);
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

Task<> ViewReader::Prefetch(Query query) { std::ignore = co_await AskUntyped(std::move(query), /*is_prefetch=*/true); }

Task<Result<Answer>> ViewReader::AskUntyped(Query query, bool is_prefetch) {
  const LeaseClaim claim = leased_ ? leased_->leases.BeginRead() : LeaseClaim{};
  if (auto answer = leased_ ? leased_->AnswerLocally(claim, view_.volume, query) : std::nullopt) {
    ++leased_->hit_count;
    co_return *std::move(answer);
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
        if (!is_prefetch) leased_->RecordMiss(view_.volume, request.query.query, response->answer.ok());
      }
      co_return std::move(response->answer);
    }
    if (!co_await attempts.PrepareRetry(error)) co_return error;
  }
}

Task<Result<BufferList>> ViewReader::Read(InodeId inode, ByteRange range) {
  const LeaseClaim claim = leased_ ? leased_->leases.BeginRead() : LeaseClaim{};
  const auto file = leased_ ? leased_->FindAttributes(claim, view_.volume, {inode}) : std::nullopt;
  if (file && S_ISREG(file->first.mode) && range.length <= kMaxIoBytes) {
    if (std::optional<BufferList> data = co_await leased_->blocks.Read(file->first, file->second, range)) {
      ++leased_->hit_count;
      co_return *std::move(data);
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(ReadResponse response, co_await ReadFromServer(inode, range, claim));
  // The file has become quiet. With its size under the lease, later reads can use the cache.
  if (leased_ && leased_->leases.Accept(response.lease) && claim.is_in_term && !file) {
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
