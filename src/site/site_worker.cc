#include "site/site_worker.h"

#include "cluster/load_meter.h"
#include "site/listed_xattrs.h"
#include "site/site_storage.h"

namespace rowan {
namespace {

constexpr size_t kMapCacheBytes = 16 * kMiB;
// About 16 MiB.
constexpr size_t kMaxCachedEntryCount = 80'000;

}  // namespace

SiteWorker::SiteWorker(NodeContext context, const Shared& shared)
    : context_(context),
      shared_(shared),
      query_count_(context.runtime.metrics().GetValue("site_queries_total")),
      listings_(kMaxCachedEntryCount),
      queries_(context.runtime, {}, std::bind_front(&SiteWorker::SendQueries, this)),
      store_health_(context, shared.options.payload),
      stores_(context, shared.options.payload, store_health_),
      payload_(context.runtime, shared.block_cache, std::bind_front(&SiteWorker::ReadBlocks, this)),
      file_reader_(context.runtime, payload_, kMapCacheBytes, "site") {
  LoadMeter& load_meter = context.cluster.load_meter();
  load_meter.RegisterMetered(context.rpc_server, this, &SiteWorker::HandleQuery);
  load_meter.RegisterMetered(context.rpc_server, this, &SiteWorker::HandleRead);
  load_meter.RegisterMetered(context.rpc_server, this, &SiteWorker::HandlePrefetch);
  load_meter.RegisterMetered(context.rpc_server, this, &SiteWorker::HandleReadProvenPages);
  context.rpc_server.Register(this, &SiteWorker::HandleListDirectory);
}

const std::vector<std::string>* SiteWorker::FindCachedChannels(View view) {
  const uint64_t change_count = shared_.view_change_count;
  if (std::exchange(view_change_count_, change_count) != change_count) channels_by_view_.clear();
  const auto cached = channels_by_view_.find(view);
  return cached != channels_by_view_.end() ? &cached->second : nullptr;
}

template <typename T>
Task<Result<T>> SiteWorker::RunIfPermitted(const PeerIdentity& peer, View view, Task<Result<T>> task) {
  const std::vector<std::string>* cached = FindCachedChannels(view);
  if (cached != nullptr && CheckAccess(peer, *cached).ok()) return task;
  const auto check_and_run = [](SiteWorker& worker, const PeerIdentity& caller, View requested_view,
                                Task<Result<T>> permitted_task) -> Task<Result<T>> {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<std::string> channels, co_await worker.LoadChannels(requested_view));
    ROWAN_CO_RETURN_IF_ERROR(worker.CheckAccess(caller, channels));
    co_return co_await permitted_task;
  };
  return check_and_run(*this, peer, view, std::move(task));
}

Task<Result<VersionedAnswer>> SiteWorker::HandleQuery(const PeerIdentity& peer, QueryRequest request) {
  ++query_count_;
  const View view = request.query.view;
  const bool is_listing = std::holds_alternative<ReadDirectoryQuery>(request.query.query);
  return RunIfPermitted(peer, view,
                        is_listing ? AnswerListing(std::move(request.query)) : RunQuery(std::move(request.query)));
}

Task<Result<VersionedAnswer>> SiteWorker::AnswerListing(ViewQuery query) {
  Result<ReleaseListing> listing = co_await ListDirectory({query.view, std::get<ReadDirectoryQuery>(query.query)});
  if (listing.ok()) co_return VersionedAnswer{query.view.snapshot, Answer(std::move(listing->page))};
  co_return co_await RunQuery(std::move(query));  // It tells an error of the view from one of the site.
}

Task<Result<ReleaseListing>> SiteWorker::HandleListDirectory(const PeerIdentity& peer,
                                                             ListReleasedDirectoryRequest request) {
  ++query_count_;
  return RunIfPermitted(peer, request.view, ListDirectory(request));
}

Task<Result<ReleaseListing>> SiteWorker::ListDirectory(ListReleasedDirectoryRequest request) {
  const std::string key = EncodeToString(request);
  if (const auto* cached = listings_.Find(key)) co_return co_await cached->Get();
  const auto listing = listings_.Insert(key, {});
  listing_loads_.Spawn(LoadListing(key, request, listing));
  co_return co_await listing.Get();
}

Task<> SiteWorker::LoadListing(std::string key, ListReleasedDirectoryRequest request,
                               Future<Result<ReleaseListing>> listing) {
  const auto read_listing = [request](SiteStorage& storage) -> Task<Result<ReleaseListing>> {
    const auto answer_query = [&](Query query) -> Result<Answer> {
      ROWAN_ASSIGN_OR_RETURN(VersionedAnswer response, storage.AnswerQuery({request.view, {}, std::move(query)}));
      return std::move(response.answer);
    };
    ROWAN_CO_ASSIGN_OR_RETURN(Answer answer, answer_query(request.query));
    ReleaseListing result{std::get<DirectoryPage>(std::move(answer))};
    result.xattrs = CollectXattrs(result.page, answer_query);
    co_return result;
  };
  Result<ReleaseListing> response = co_await shared_.storage.CallOrRun(context_.runtime, read_listing);
  if (response.ok()) {
    const size_t xattr_cost = EncodeToString(response->xattrs).size() / sizeof(DirectoryEntry);
    listings_.Insert(key, listing, 1 + response->page.entries.size() + xattr_cost);
  } else {
    listings_.Erase(key);
  }
  listing.Set(std::move(response));
}

Task<Result<ReadResponse>> SiteWorker::HandleRead(const PeerIdentity& peer, ReadRequest request) {
  RecordRead(std::min<uint64_t>(request.range.length, kMaxIoBytes));
  return RunIfPermitted(peer, request.view, file_reader_.Read(*this, request));
}

void SiteWorker::RecordRead(uint64_t byte_count) {
  send_monitor_.StartSampling();
  shared_.spare_capacity.RecordRead(byte_count);
}

Task<Result<PrefetchResponse>> SiteWorker::HandlePrefetch(const PeerIdentity& peer, PrefetchRequest request) {
  return RunIfPermitted(peer, request.view, ReadIfAdmitted(peer, request));
}

Task<Result<PrefetchResponse>> SiteWorker::ReadIfAdmitted(const PeerIdentity& peer, PrefetchRequest request) {
  if (request.further_ranges.size() >= kMaxPrefetchRangeCount || request.GetMaxReplySize() > kMaxIoBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a prefetch of {} ranges exceeds {} ranges or {} bytes",
                        1 + request.further_ranges.size(), kMaxPrefetchRangeCount, kMaxIoBytes);
  }
  send_monitor_.StartSampling();
  const auto decision = shared_.spare_capacity.AdmitPrefetch(peer, request.GetCostBytes(), context_.runtime.Now());
  if (!decision.is_admitted()) {
    ++refused_prefetch_count_;
    co_return PrefetchResponse{.retry_delay = decision.retry_delay};
  }
  std::vector<Task<Result<ReadResponse>>> reads;
  reads.push_back(file_reader_.Read(*this, request.ToReadRequest()));
  for (const auto& [inode, range] : request.further_ranges) {
    reads.push_back(file_reader_.Read(*this, {.view = request.view, .inode = inode, .range = range}));
  }
  BufferList data;
  for (const Result<ReadResponse>& response : co_await RunAll(std::move(reads))) {
    ROWAN_CO_RETURN_IF_ERROR(response);
    data.Append(response->data);
  }
  prefetched_bytes_ += data.size();
  co_return PrefetchResponse{std::move(data), decision.bytes_per_second};
}

// The owner passes the pages to any host of `request.channel`, so its own grants on other channels do not count (I20).
Task<Result<ProvenPages>> SiteWorker::HandleReadProvenPages(const PeerIdentity& peer, ReadProvenPagesRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckAccess(peer, {request.channel}));
  const View view{request.block.volume, request.snapshot};
  const std::vector<std::string>* cached = FindCachedChannels(view);
  if (cached == nullptr || std::ranges::count(*cached, request.channel) == 0) {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<std::string> channels, co_await LoadChannels(view));
    if (std::ranges::count(channels, request.channel) == 0) {
      co_return MakeError(ErrorCode::kPermissionDenied, "no release of channel {:?} has snapshot {} of volume {}",
                          request.channel, view.snapshot, view.volume);
    }
  }
  RecordRead(request.GetMaxReplySize());
  co_return co_await prover_.ReadPages(std::move(request));
}

Task<Result<std::vector<std::string>>> SiteWorker::LoadChannels(View view) {
  const uint64_t initial_change_count = view_change_count_;
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<std::string> channels,
                            co_await shared_.storage.CallOrRun(
                                context_.runtime, [view](SiteStorage& storage) { return storage.FindChannels(view); }));
  if (view_change_count_ == initial_change_count) channels_by_view_[view] = channels;
  co_return channels;
}

Status SiteWorker::CheckAccess(const PeerIdentity& peer, const std::vector<std::string>& channels) const {
  Status access = MakeError(ErrorCode::kPermissionDenied);
  for (size_t index = 0; index < channels.size() && !access.ok(); ++index) {
    access = context_.cluster.CheckAccess(peer, GrantScope::kChannel, channels[index], Access::kRead);
  }
  return access;
}

Task<Result<VersionedAnswer>> SiteWorker::RunQuery(ViewQuery query) { return queries_.Submit(std::move(query)); }

Task<Result<std::vector<Result<VersionedAnswer>>>> SiteWorker::SendQueries(std::vector<ViewQuery> queries,
                                                                           Duration /*timeout*/) {
  auto answer_all =
      [queries = std::move(queries)](SiteStorage& storage) -> Task<Result<std::vector<Result<VersionedAnswer>>>> {
    std::vector<Result<VersionedAnswer>> answers;
    answers.reserve(queries.size());
    for (const ViewQuery& query : queries) answers.push_back(storage.AnswerQuery(query));
    co_return answers;
  };
  return shared_.storage.CallOrRun(context_.runtime, std::move(answer_all));
}

Task<Result<Buffer>> SiteWorker::ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count) {
  Result<Buffer> staged = co_await shared_.storage.CallOrRun(context_.runtime, [=](SiteStorage& storage) {
    return storage.payload().ReadBlocksForHost(object, first_block, block_count);
  });
  if (staged.ok()) co_return staged;
  co_return co_await stores_.ReadBlocks(object, first_block, block_count);
}

}  // namespace rowan
