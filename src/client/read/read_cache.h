// File blocks that a client has read under a lease, and read-ahead. Only small files and sequential reads are cached,
// so a random read never fetches more than it asks for.
//
// A block is keyed by the serial number of the inode's lease. The file cannot have changed while one lease was held, so
// blocks with the same serial number are of one version (I6).
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <utility>

#include "base/lru_cache.h"
#include "lease/lease_holder.h"
#include "rpc/schema/file_types.h"
#include "runtime/synchronization.h"

namespace rowan {

class ReadCache {
 public:
  // Returns nothing unless the ticket's lease still lasted after the bytes were read.
  using Fetcher = std::function<Task<std::optional<BufferList>>(InodeId, ByteRange, LeaseTicket)>;

  using LeaseCheck = std::function<bool(const LeaseTicket&)>;

  ReadCache(size_t capacity_bytes, Fetcher fetcher, LeaseCheck is_lease_held);

  // Keeps the read-ahead of all streams together within about `window_bytes`. If that is small, fetches are also short,
  // because a read waits for the whole fetch of its block, and for those of other streams that began earlier.
  void LimitReadAhead(uint64_t window_bytes);

  // `file` was fresh, under `ticket`, when the read began. Nothing if the caller should read directly.
  Task<std::optional<BufferList>> Read(Attributes file, LeaseTicket ticket, ByteRange range);
  // Starts to fetch all of `file`, which is fresh under `ticket`, as fast as the window of the read-ahead allows.
  Task<> Prefetch(Attributes file, LeaseTicket ticket);
  void Clear() { blocks_.Clear(); }
  size_t size_bytes() const { return blocks_.total_cost(); }

 private:
  using BlockKey = std::pair<uint64_t, uint64_t>;  // Lease serial and block index.
  using Block = Future<std::optional<Buffer>>;
  // One read of adjacent blocks.
  struct Fetch {
    InodeId inode;
    LeaseTicket ticket;
    ByteRange range;
    std::vector<Block> blocks;
  };
  struct Stream {
    uint64_t next_offset = 0;
    uint64_t sequential_bytes = 0;
  };

  struct StreamedFile {
    LeaseTicket ticket;
    uint64_t size = 0;
  };

  // Frees the blocks of recently streamed files whose lease has ended, and adds `file` to those.
  void RecordStreamedFile(const StreamedFile& file);
  // How far past `range` to read; nothing for a random read.
  std::optional<uint64_t> GetReadAheadBytes(const Attributes& file, const LeaseTicket& ticket, ByteRange range);
  // Adds a missing block to `fetch`, or to a new fetch that replaces it. A fetch starts when the caller suspends.
  Block StartBlock(const Attributes& file, const LeaseTicket& ticket, uint64_t index, std::shared_ptr<Fetch>& fetch);
  Task<> RunFetch(std::shared_ptr<const Fetch> fetch);

  Fetcher fetcher_;
  LeaseCheck is_lease_held_;
  uint64_t max_fetch_bytes_;
  uint64_t window_bytes_ = UINT64_MAX;
  uint64_t fetching_bytes_ = 0;
  WaitQueue fetch_finished_;
  // Each stream that reaches the end of its file lets a later one start with a longer read-ahead.
  size_t fast_start_count_ = 0;
  // A stream through a larger file drops the blocks behind it. They would displace everything else, and faulting in
  // fresh memory for them costs more than their transfer.
  const uint64_t max_retained_file_bytes_;
  LruCache<BlockKey, Block> blocks_;
  LruCache<uint64_t, Stream> streams_;
  std::deque<StreamedFile> streamed_files_;  // The newest is last.
  TaskGroup fetches_;
};

}  // namespace rowan
