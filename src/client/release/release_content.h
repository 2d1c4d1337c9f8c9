// The file data of releases on one host: prefetched blocks in memory, then the disk cache, the cache group, and a site
// or a gateway.
//
// Content is immutable (I12), so a prefetch can only waste bandwidth, and a credit bounds that waste: guessed blocks
// spend it, and reads earn it. Guesses also wait until a site has spare capacity. A failed prefetch is invisible,
// because the read then asks the pool's site itself.
#pragma once

#include <deque>
#include <memory>

#include "base/lru_cache.h"
#include "client/read/view_reader.h"
#include "client/release/disk_cache.h"
#include "client/release/gap_filler.h"
#include "client/release/gateway_overflow.h"
#include "client/release/prefetch_sources.h"

namespace rowan {

class CacheGroup;

struct ReleasedFile {
  ReleasedFile(std::shared_ptr<ViewReader> tree_reader, const Attributes& attributes)
      : reader(std::move(tree_reader)),
        content{reader->view().volume, attributes.inode, attributes.content_version, attributes.change_time},
        size(attributes.size) {}

  std::shared_ptr<ViewReader> reader;
  ContentKey content;
  uint64_t size;
};

enum class PrefetchKind : uint8_t {
  kStream,      // Continues a sequential or dense read. It needs no credit, because the earlier reads bound it.
  kNeighbor,    // A guess from this host's latest miss.
  kBackground,  // A less urgent guess. It waits for the other kinds, and leaves most of the window to them.
};

// Runs `reads` concurrently. Returns their data in order, or the first error.
Task<Result<BufferList>> ConcatenateReads(std::vector<Task<Result<BufferList>>> reads);

class ReleaseContent {
 public:
  static constexpr uint64_t kBlockBytes = 128 * kKiB;

  ReleaseContent(ServerPool& sites, DiskCache& disk_cache);

  // Makes fetches try `group` before a site. It must outlive this object.
  void SetCacheGroup(CacheGroup& group) { cache_group_ = &group; }
  // Lets reads go to gateways while the site queues.
  void EnableOverflow(std::string channel) { overflow_.emplace(sites_, std::move(channel), site_estimator_); }
  void EnableGapFilling() { gap_filler_.emplace(); }

  // `range` lies within the file.
  Task<Result<BufferList>> Read(ReleasedFile file, ByteRange range);
  // Whether Read would send no request of its own.
  bool Contains(const ReleasedFile& file, ByteRange range);
  // Queues the blocks that overlap `range`. The latest call's blocks are fetched first, except those of kBackground.
  void Prefetch(ReleasedFile file, ByteRange range, PrefetchKind kind);
  // Brings `range` into the disk cache, at the disk's pace and without credit. Sites treat it as a guess.
  Task<Status> FetchToDisk(ReleasedFile file, ByteRange range);

  uint64_t credit_bytes() const { return credit_bytes_; }
  bool AreSitesBusy() const { return sources_.AreSitesBusy() || GetSaturationEndTime() > runtime_.Now(); }

 private:
  using BlockKey = std::pair<ContentKey, uint64_t>;  // With the offset in the file.

  struct Block {
    bool has_data() const { return is_in_flight || !data.empty(); }

    bool is_in_flight = true;
    BufferList data;  // Empty after a failure or an eviction.
    // How many of its bytes can still earn credit.
    uint64_t unread_bytes = 0;
    TimePoint arrival_time;
    WaitQueue arrived;
  };

  struct QueuedRange {
    PrefetchRequest ToRequest() const {
      return {file.reader->view(), file.content.inode, {offset, end_offset - offset}};
    }

    ReleasedFile file;
    uint64_t offset;
    uint64_t end_offset;
    PrefetchKind kind;
    TimePoint expiry_time;
  };

  std::shared_ptr<Block> FindBlock(const ReleasedFile& file, uint64_t offset);
  Task<Result<BufferList>> ReadFromBlock(ReleasedFile file, ByteRange range, std::shared_ptr<Block> block);
  Task<Result<BufferList>> ReadFromDiskOrSite(ReleasedFile file, ByteRange range);
  Task<Result<BufferList>> ReadFromGroupOrSite(ReleasedFile file, ByteRange range);
  Task<Result<BufferList>> ReadFromServer(ReleasedFile file, ByteRange range);
  void AddCredit(uint64_t bytes);
  // With few competitors, the queue that sends reads to gateways is mostly that of this host's own guesses.
  TimePoint GetSaturationEndTime() const {
    return overflow_ && !sources_.HasFewCompetitors() ? overflow_->saturation_end_time() : TimePoint::min();
  }
  TimePoint GetGuessTime() { return std::max(sources_.GetGuessTime(), GetSaturationEndTime()); }

  size_t GetWindowLimit(PrefetchKind kind) const;
  void Enqueue(QueuedRange range);
  bool IsShared(const QueuedRange& range) const;
  TimePoint GetStartTime(const QueuedRange& range);
  Task<> RunQueue();
  Task<Result<BufferList>> FetchFromSite(const QueuedRange& queued);
  Task<Result<BufferList>> FetchStream(PrefetchRequest request);
  Task<Result<BufferList>> FetchFromGroup(QueuedRange queued);
  Task<> FetchBlock(QueuedRange queued, std::shared_ptr<Block> block, Task<Result<BufferList>> fetch);
  Task<Result<BufferList>> FetchWhenAdmitted(PrefetchRequest request);
  void EvictOldestBlock();
  Task<> RunExpiry();

  ServerPool& sites_;
  Runtime& runtime_;
  DiskCache& disk_cache_;
  CacheGroup* cache_group_ = nullptr;
  uint64_t& prefetched_bytes_ = runtime_.metrics().GetValue("client_prefetched_bytes_total");
  uint64_t credit_bytes_;
  // Also has evicted blocks, so that they are not fetched again, and earn credit when the disk cache serves them.
  LruCache<BlockKey, std::shared_ptr<Block>> blocks_;
  std::deque<std::shared_ptr<Block>> resident_blocks_;  // Oldest first.
  uint64_t resident_bytes_ = 0;
  std::deque<QueuedRange> stream_queue_;
  std::deque<QueuedRange> guess_queue_;
  ResponseTimeEstimator site_estimator_;
  PrefetchSources sources_{sites_, site_estimator_};
  std::optional<GatewayOverflow> overflow_;
  std::optional<GapFiller> gap_filler_;
  uint64_t window_bytes_ = 0;  // The cost of the requests in flight.
  WaitQueue queue_or_window_changed_;
  TaskGroup fetches_;
  TaskGroup queue_runner_;
  TaskGroup expiry_;
};

}  // namespace rowan
