// The read path of gateways and sites: it gets the extent map of a range, and then the payload that the map names.
//
// Bytes are returned only under a map that is known to be current after the read arrived (I5), and all come from that
// one map (I6). A snapshot's map is always current, and so is a leased one; these are cached in large pieces. Any other
// cached map is only a guess, which lets the payload fetch of a long read overlap its validation.
#pragma once

#include <functional>
#include <memory>
#include <tuple>

#include "base/lru_cache.h"
#include "lease/lease_holder.h"
#include "reader/fragmented_reader.h"

namespace rowan {

class FileReader {
 public:
  // Is offered the validated map of a read. If it returns the read's length, the client will get the bytes elsewhere.
  using Delegate = std::function<std::optional<size_t>(const ExtentMap& map, ByteRange range)>;

  // `role_name` is the prefix of the metrics' names.
  FileReader(Runtime& runtime, RangeReader& payload, size_t map_cache_bytes, const std::string& role_name);

  // `source` and `delegate` must outlive the task. Payload that cannot be read is kUnavailable, since another server
  // may reach it.
  Task<Result<ReadResponse>> Read(MapSource& source, ReadRequest request, const Delegate* delegate = nullptr);

 private:
  struct FileMap {
    ByteRange range;
    Version version;
    ExtentMap extents;
    std::optional<LeaseTicket> ticket;
    Version change_version;  // As in VersionedAnswer.
  };

  enum class Step : uint8_t { kQueryMap, kReadPayload, kReadFragmented, kFinish };

  // A read of the payload of a cached map, while that map is being validated.
  struct Speculation {
    Result<BufferList> data;
    TaskGroup task;
  };

  struct Operation {
    MapSource& source;
    LeaseRelay* leases;
    ReadRequest& request;
    const Delegate* delegate;
    uint32_t attempt_count = 0;
    // Of the range whose map is cached; 0 if the map is not cached.
    uint32_t cache_alignment = 0;
    // Until then, any failure to read the payload starts another attempt.
    TimePoint restart_deadline;
    // Null until it has been found in the cache or queried.
    std::shared_ptr<FileMap> map;
    // The cached map of an attempt that has failed late, whose error is in `response`, until the next map has arrived.
    std::shared_ptr<FileMap> failed_map;
    std::unique_ptr<Speculation> speculation;
    Result<ReadResponse> response;
  };

  // The last two are the offset and the alignment of the range.
  using MapKey = std::tuple<View, InodeId, uint64_t, uint64_t>;

  static MapKey GetMapKey(const Operation& read);
  static ByteRange GetMapRange(const Operation& read);

  // The steps of Read that do not wait. They are separate functions, so that their variables stay out of its frame,
  // which leaves the CPU's cache at each wait (journal/read-path.md). Those that return a Step choose the next one.
  Step BeginAttempt(Operation& read);
  Task<Result<VersionedAnswer>> QueryMap(const Operation& read);
  Step AcceptMap(Operation& read, Result<VersionedAnswer>& response);
  Task<Result<BufferList>> ReadPayload(Operation& read);
  Step AcceptPayload(Operation& read, Result<BufferList>& data);
  static Step Fail(Operation& read, Status error);

  Task<> ReadSpeculatively(Operation& read);
  Task<> ReadFragmented(Operation& read);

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
