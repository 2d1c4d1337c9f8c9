// The read path of gateways and sites: it gets the extent map of a range, and then the payload that the map names.
//
// Bytes are returned only under a map that is known to be current after the read arrived (I5), and all come from that
// one map (I6). A snapshot's map is always current, and so is a leased one; these are cached in large pieces. Any other
// cached map is only a guess, which lets the payload fetch of a long read overlap its validation.
#pragma once

#include <memory>
#include <tuple>

#include "base/lru_cache.h"
#include "lease/lease_holder.h"
#include "reader/fragmented_reader.h"

namespace rowan {

class FileReader {
 public:
  // `role_name` is the prefix of the metrics' names.
  FileReader(Runtime& runtime, RangeReader& payload, size_t map_cache_bytes, const std::string& role_name);

  // `source` must outlive the task. Payload that cannot be read is kUnavailable, since another server may reach it.
  Task<Result<ReadResponse>> Read(MapSource& source, ReadRequest request);

 private:
  struct FileMap {
    ByteRange range;
    Version version;
    ExtentMap extents;
    std::optional<LeaseTicket> ticket;
  };

  struct Attempt {
    // Of the range whose map is cached; 0 if the map is not cached.
    uint64_t cache_alignment = 0;
    // Null until it has been found in the cache or queried.
    std::shared_ptr<FileMap> map;
    bool needs_query = true;
    // A read of the payload of the cached map, while that is being validated.
    TaskGroup speculation;
    std::unique_ptr<Result<BufferList>> speculative_data;
  };

  // The last two are the offset and the alignment of the range.
  using MapKey = std::tuple<View, InodeId, uint64_t, uint64_t>;

  static MapKey GetMapKey(const ReadRequest& request, uint64_t alignment);
  static ByteRange GetMapRange(const ReadRequest& request, const Attempt& attempt);

  // The steps of Read that do not wait. They are separate functions, so that their variables stay out of its frame,
  // which leaves the CPU's cache at each wait (journal/read-path.md).
  void BeginAttempt(LeaseRelay* leases, const ReadRequest& request, Attempt& attempt);
  static Task<Result<VersionedAnswer>> QueryMap(MapSource& source, const ReadRequest& request, const Attempt& attempt);
  Status AcceptMap(LeaseRelay* leases, const ReadRequest& request, Attempt& attempt, Result<VersionedAnswer> response);
  ReadResponse CreateResponse(LeaseRelay* leases, const ReadRequest& request, const FileMap& map, BufferList data);

  Task<> ReadSpeculatively(Attempt& attempt, ByteRange range);
  Task<Result<BufferList>> ReadPayload(Attempt& attempt, ByteRange range);
  Task<Result<ReadResponse>> ReadFragmented(MapSource& source, const ReadRequest& request);

  Runtime& runtime_;
  RangeReader& payload_;
  FragmentedReader fragmented_reader_;
  LruCache<MapKey, std::shared_ptr<FileMap>> maps_;
  LruCache<std::pair<View, InodeId>, LeaseTicket> leased_files_;
  uint64_t& read_count_;
  uint64_t& read_bytes_;
  uint64_t& leased_map_count_;
  uint64_t& unchanged_map_count_;
  uint64_t& restart_count_;
  uint64_t& fragmented_read_count_;
};

}  // namespace rowan
