#include "client/cache_group/owned_blocks.h"

#include "client/cache_group/sharing_policy.h"
#include "rpc/schema/gateway.h"

namespace rowan {
namespace {

constexpr size_t kCapacityBytes = 256 * kMiB;
// A Block with its proof.
constexpr size_t kBlockOverheadBytes = 3 * kKiB;
constexpr Duration kIdleTimeout = 10min;
// A block takes about six fetches if it is filled by the tile, and each delays a reader and costs the site a message.
constexpr int kWholeBlockCallerCount = 2;
constexpr int kPopularCallerCount = 4;
constexpr uint64_t kMaxFetchingBytes = 16 * kMiB;
// Each byte that the site sends without queueing permits this many bytes that no reader waits for.
constexpr uint64_t kGuessBytesPerFastByte = 2;
constexpr uint64_t kMaxGuessAllowanceBytes = 1 * kMiB;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kSilenceTimeout = 400ms;
// Ends the waits that have begun before the site was known to queue.
constexpr Duration kMaxWaitBeforeRedirect = 40ms;
constexpr int kAveragedFetchCount = 4;
// The pause between two fetches for redirected callers, as a multiple of a fetch's time.
constexpr int kFillPauseFactor = 2;
// Members meanwhile ask the site themselves, and so fail over if it is down.
constexpr Duration kFailedSiteDelay = 500ms;

}  // namespace

OwnedBlocks::OwnedBlocks(Runtime& runtime, const RpcClientOptions& rpc_options, std::string channel)
    : runtime_(runtime), rpc_client_(runtime, rpc_options), channel_(std::move(channel)), blocks_(kCapacityBytes) {}

void OwnedBlocks::SetMembership(const Membership& membership) {
  rpc_client_.SetPeerDirectory(membership.directory);
  site_ = membership.site;
  if (std::exchange(key_id_, membership.self.key_id) == membership.self.key_id) return;
  blocks_.Clear();
  fetch_resume_time_ = TimePoint::min();
  // Opens the link, so that no read waits for the handshake.
  rpc_client_.Send(site_, ListServersRequest{.is_probe = true});
}

Task<Result<SharedPages>> OwnedBlocks::ReadPages(ReadSharedPagesRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(request.block.CheckPages(request.pages));
  last_read_time_ = runtime_.Now();
  if (expiry_.size() == 0) expiry_.Spawn(DropBlocksWhenIdle());
  const std::shared_ptr<Block>* cached = blocks_.Find(request.block);
  const std::shared_ptr<Block> block =
      cached != nullptr ? *cached : blocks_.Insert(request.block, std::make_shared<Block>(), kBlockOverheadBytes);
  block->caller_bits |= uint64_t{1} << request.caller.member_id % 64;

  SharedPages response;
  const TimePoint deadline =
      last_read_time_ + (request.accepts_redirect ? kMaxWaitBeforeRedirect : ReadSharedPagesRequest::kMaxWait);
  while ((request.pages & ~block->present_pages) != 0) {
    if (!block->is_fetching) {
      const PageMask pages = response.fetched_bytes == 0 ? ChoosePagesToFetch(request, *block) : 0;
      if (pages == 0) {
        co_return SharedPages{.has_waited = ShouldRedirect(request), .is_site_busy = ShouldRedirect(request)};
      }
      response.fetched_bytes = request.block.CountBytes(pages);
      fetching_bytes_ += response.fetched_bytes;
      block->is_fetching = true;
      const bool needs_proof = block->present_pages == 0;
      fetches_.Spawn(FetchPages({channel_, request.snapshot, request.block, pages, needs_proof, key_id_}, block));
    }
    response.has_waited = true;
    response.is_site_busy = ShouldRedirect(request) || !co_await WaitUntil(runtime_, block->fetch_ended, deadline);
    if (response.is_site_busy) co_return response;
  }
  for (PageMask remaining = request.pages; remaining != 0; remaining &= remaining - 1) {
    response.pages.data.Append(block->pages[std::countr_zero(remaining)]);
  }
  response.pages.proof = block->proof;
  co_return response;
}

bool OwnedBlocks::ShouldRedirect(const ReadSharedPagesRequest& request) const {
  return request.accepts_redirect && IsSiteReadSlow(fetch_time_, rpc_client_.GetRoundTripTime(site_));
}

PageMask OwnedBlocks::ChoosePagesToFetch(const ReadSharedPagesRequest& request, const Block& block) {
  const TimePoint now = runtime_.Now();
  if (request.caller.key_id != key_id_ || now < fetch_resume_time_ || fetching_bytes_ >= kMaxFetchingBytes) return 0;
  const PageMask missing_pages = request.block.GetAllPages() & ~block.present_pages;
  const int caller_count = std::popcount(block.caller_bits);
  if (ShouldRedirect(request) &&
      (caller_count < kWholeBlockCallerCount || fetching_bytes_ > 0 || now < next_fill_time_)) {
    return 0;
  }
  if (!request.is_guess) return caller_count < kWholeBlockCallerCount ? request.pages & missing_pages : missing_pages;
  const uint64_t guessed_bytes = request.block.CountBytes(missing_pages);
  if (caller_count < kPopularCallerCount || guessed_bytes > guess_allowance_bytes_) return 0;
  guess_allowance_bytes_ -= guessed_bytes;
  return missing_pages;
}

Task<> OwnedBlocks::FetchPages(ReadProvenPagesRequest request, std::shared_ptr<Block> block) {
  const uint64_t byte_count = request.block.CountBytes(request.pages);
  const uint64_t initial_key_id = key_id_;
  const TimePoint start_time = runtime_.Now();
  Result<ProvenPages> response = co_await rpc_client_.Call(site_, request, kFetchTimeout, kSilenceTimeout);
  fetching_bytes_ -= byte_count;
  block->is_fetching = false;
  block->fetch_ended.NotifyAll();
  if (key_id_ != initial_key_id) co_return;

  const TimePoint now = runtime_.Now();
  if (IsRetryable(response.code())) fetch_resume_time_ = now + kFailedSiteDelay;
  fetch_time_ += (now - start_time - fetch_time_) / kAveragedFetchCount;
  next_fill_time_ = now + kFillPauseFactor * (now - start_time);
  const bool is_fast = response.ok() && !IsSiteReadSlow(now - start_time, rpc_client_.GetRoundTripTime(site_));
  guess_allowance_bytes_ =
      is_fast ? std::min(guess_allowance_bytes_ + kGuessBytesPerFastByte * byte_count, kMaxGuessAllowanceBytes) : 0;
  if (!response.ok() || response->data.size() != byte_count) co_return;

  // A slice would keep the whole receive buffer alive.
  const Buffer data = Buffer::Copy(response->data.Flatten().view());
  uint64_t offset = 0;
  for (PageMask remaining = request.pages; remaining != 0; remaining &= remaining - 1, offset += kSharedPageBytes) {
    block->pages[std::countr_zero(remaining)] = data.Slice(offset, std::min(kSharedPageBytes, byte_count - offset));
  }
  if (request.needs_proof) block->proof = std::move(response->proof);
  block->present_pages |= request.pages;
  fetched_bytes_ += byte_count;
  blocks_.Insert(request.block, block, kBlockOverheadBytes + request.block.CountBytes(block->present_pages));
}

Task<> OwnedBlocks::DropBlocksWhenIdle() {
  while (runtime_.Now() < last_read_time_ + kIdleTimeout) {
    co_await runtime_.Sleep(last_read_time_ + kIdleTimeout - runtime_.Now());
  }
  blocks_.Clear();
}

}  // namespace rowan
