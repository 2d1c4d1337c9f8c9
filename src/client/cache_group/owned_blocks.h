// The blocks that a host keeps for its cache group. They have their own memory, so they displace nothing from the
// host's other caches. All come from the group's site, which has confirmed that they are of the channel (I20).
//
// A page is fetched once for all who ask. Until a second member asks for a block, only the pages that a reader waits
// for are fetched, so that the site sends no more of an unshared file than it would without the group. While the site
// queues, callers with gateways do not wait, and the owner fills only shared blocks, at a pace that keeps the queue
// short.
#pragma once

#include <array>

#include "base/lru_cache.h"
#include "client/cache_group/membership.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace rowan {

class OwnedBlocks {
 public:
  OwnedBlocks(Runtime& runtime, const RpcClientOptions& rpc_options, std::string channel);

  // Drops all blocks if the site's key has changed.
  void SetMembership(const Membership& membership);
  // Completes within ReadSharedPagesRequest::kMaxWait.
  Task<Result<SharedPages>> ReadPages(ReadSharedPagesRequest request);

 private:
  struct Block {
    std::array<Buffer, kSharedBlockBytes / kSharedPageBytes> pages;
    PageMask present_pages = 0;
    BlockProof proof;  // Set with the first pages.
    // Each member that has asked sets one bit.
    uint64_t caller_bits = 0;
    bool is_fetching = false;
    WaitQueue fetch_ended;
  };

  // Whether the caller should use its other source for the pages that are absent.
  bool ShouldRedirect(const ReadSharedPagesRequest& request) const;
  // Zero if the request is declined. A guess is charged to `guess_allowance_bytes_`.
  PageMask ChoosePagesToFetch(const ReadSharedPagesRequest& request, const Block& block);
  Task<> FetchPages(ReadProvenPagesRequest request, std::shared_ptr<Block> block);
  Task<> DropBlocksWhenIdle();

  Runtime& runtime_;
  RpcClient rpc_client_;
  const std::string channel_;
  Address site_;
  uint64_t key_id_ = 0;
  LruCache<SharedBlockId, std::shared_ptr<Block>> blocks_;
  uint64_t fetching_bytes_ = 0;
  TimePoint fetch_resume_time_ = TimePoint::min();  // After the site has failed.
  Duration fetch_time_{};                           // A moving average.
  TimePoint next_fill_time_ = TimePoint::min();     // Of a fetch for a redirected caller.
  uint64_t guess_allowance_bytes_ = 0;
  TimePoint last_read_time_;
  uint64_t& fetched_bytes_ = runtime_.metrics().GetValue("cache_group_fetched_bytes_total");
  TaskGroup fetches_;
  TaskGroup expiry_;
};

}  // namespace rowan
