// The file data of releases on one host: prefetched pages in memory, then the disk cache, the cache group, and a site
// or a gateway.
//
// Content is immutable (I12), so a prefetch can only waste bandwidth, and a credit bounds that waste: guessed pages
// spend it, and reads earn it. While the host's cores or the sites are the bottleneck, most of the initial credit is
// withheld, so guesses continue only as far as their hits pay for them. Guesses also wait until a site has spare
// capacity. A failed prefetch is invisible, because the read then asks the pool's site itself.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <memory>

#include "base/lru_cache.h"
#include "client/read/view_reader.h"
#include "client/release/cpu_contention.h"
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
  kReplay,      // What earlier tasks of a job have read. It waits for credit, and leaves some to kNeighbor.
  kBackground,  // A less urgent guess. It waits as kReplay does, and leaves most of the window to the other kinds.
};

// Runs `reads` concurrently. Returns their data in order, or the first error.
Task<Result<BufferList>> ConcatenateReads(std::vector<Task<Result<BufferList>>> reads);

class ReleaseContent {
 public:
  // What a host may waste before its reads have shown that guesses succeed (journal/cold-hosts.md).
  static constexpr uint64_t kInitialCreditBytes = 12 * kMiB;
  static constexpr size_t kMaxQueuedRangeCount = 16 * 1024;  // Of each PrefetchKind.

  ReleaseContent(ServerPool& sites, DiskCache& disk_cache);

  // Makes fetches try `group` before a site. It must outlive this object.
  void SetCacheGroup(CacheGroup& group) { cache_group_ = &group; }
  // Lets reads go to gateways while the site queues.
  void EnableOverflow(std::string channel) { overflow_.emplace(sites_, std::move(channel), site_estimator_); }
  void EnableGapFilling() { gap_filler_.emplace(); }
  void MonitorCpuContention(std::function<double()> measure_load) { cpu_contention_.emplace(std::move(measure_load)); }

  // `range` lies within the file.
  Task<Result<BufferList>> Read(ReleasedFile file, ByteRange range);
  // Whether Read would send no request of its own.
  bool Contains(const ReleasedFile& file, ByteRange range);
  // Queues the pages that overlap `range` and that the host has not fetched yet. An earlier PrefetchKind goes first,
  // and within one the latest call, except for kBackground.
  void Prefetch(ReleasedFile file, ByteRange range, PrefetchKind kind);
  // Brings `range` into the disk cache, at the disk's pace. It needs credit only under contention. Sites treat it as a
  // guess.
  Task<Status> FetchToDisk(ReleasedFile file, ByteRange range);

  // For a new job, whose guesses should not pay for the failed ones of an earlier job.
  void RestoreInitialCredit();
  uint64_t credit_bytes() const { return credit_bytes_; }
  bool HasCredit(PrefetchKind kind);
  bool AreSitesBusy() const { return sources_.AreSitesBusy() || GetSaturationEndTime() > runtime_.Now(); }

 private:
  using BlockKey = std::pair<ContentKey, uint64_t>;  // With the offset in the file.

  // Adjacent pages of one block, which one request prefetches.
  struct PageRun {
    bool has_data() const { return is_in_flight || !data.empty(); }

    ByteRange range;
    PageMask unread_pages = 0;
    bool is_guess = false;
    bool is_in_flight = true;
    BufferList data;  // Empty after a failure or an eviction.
    WaitQueue arrived;
  };

  struct ResidentRun {
    std::weak_ptr<PageRun> run;
    uint64_t byte_count;
    TimePoint arrival_time;
  };

  struct Block {
    // Those that were read or prefetched. Some cache is likely to have them, so no prefetch fetches them again.
    PageMask fetched_pages = 0;
    // By offset, and disjoint. A run stays until all of it is read, because it also earns credit when the disk cache
    // serves it.
    absl::InlinedVector<std::shared_ptr<PageRun>, 1> runs;
  };

  struct QueuedRange {
    ReleasedFile file;
    uint64_t offset;
    uint64_t end_offset;
    TimePoint expiry_time;
  };

  // The runs of one request. They are of one view.
  struct Batch {
    PrefetchRequest ToRequest() const;

    PrefetchKind kind;
    bool is_shared;
    std::vector<std::pair<QueuedRange, std::shared_ptr<PageRun>>> runs;
    uint64_t byte_count = 0;
  };

  Block& GetBlock(const ContentKey& content, uint64_t offset);
  // Records a read of `range`, which lies within one block, and returns the bytes of guesses that it has confirmed.
  static uint64_t MarkAsRead(Block& block, ByteRange range, uint64_t file_size);
  Task<Result<BufferList>> ReadFromRun(ReleasedFile file, ByteRange range, std::shared_ptr<PageRun> run);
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
  std::deque<QueuedRange>& GetQueue(PrefetchKind kind) { return queues_[static_cast<size_t>(kind)]; }
  void Enqueue(QueuedRange range, PrefetchKind kind);
  bool IsShared(const QueuedRange& range, PrefetchKind kind) const;
  // Whether a wasted byte delays a read, on this host or on another.
  bool IsContended();
  TimePoint GetStartTime(PrefetchKind kind);
  Task<> RunQueues();
  // Consumes the front of the queue of `kind`. The batch has no runs if the host already has what was consumed.
  Batch TakeBatch(PrefetchKind kind);
  Task<Result<BufferList>> FetchFromSite(PrefetchRequest request, PrefetchKind kind);
  Task<Result<BufferList>> FetchStream(PrefetchRequest request);
  Task<Result<BufferList>> FetchFromGroup(ReleasedFile file, PrefetchRequest request, PrefetchKind kind);
  Task<> CompleteBatch(Batch batch, uint64_t cost_bytes, Task<Result<BufferList>> fetch);
  Task<> AbandonBatch(Batch batch, ErrorCode code);
  Task<Result<BufferList>> FetchWhenAdmitted(PrefetchRequest request);
  void EvictOldestRun();
  Task<> RunExpiry();

  ServerPool& sites_;
  Runtime& runtime_;
  DiskCache& disk_cache_;
  CacheGroup* cache_group_ = nullptr;
  uint64_t& prefetched_bytes_ = runtime_.metrics().GetValue("client_prefetched_bytes_total");
  uint64_t credit_bytes_ = kInitialCreditBytes;
  LruCache<BlockKey, Block> blocks_;
  // Oldest first. A run counts until it leaves, even if it has been freed.
  std::deque<ResidentRun> resident_runs_;
  uint64_t resident_bytes_ = 0;
  std::array<std::deque<QueuedRange>, 4> queues_;  // By PrefetchKind.
  ResponseTimeEstimator site_estimator_;
  PrefetchSources sources_{sites_, site_estimator_};
  std::optional<GatewayOverflow> overflow_;
  std::optional<GapFiller> gap_filler_;
  std::optional<CpuContention> cpu_contention_;
  uint64_t window_bytes_ = 0;          // The cost of the requests in flight.
  WaitQueue queue_or_window_changed_;  // Or the credit has grown.
  TaskGroup fetches_;
  TaskGroup queue_runner_;
  TaskGroup expiry_;
};

}  // namespace rowan
