// The gateway's read path. A cached map is only a guess that lets the payload fetch overlap validation: bytes are
// returned only under a map that was validated after the read arrived (I5), and all come from that one map (I6).
// A leased map needs no validation, nor does a snapshot's; such maps are fetched in larger pieces. Other maps of short
// reads are not cached.
#pragma once

#include <memory>
#include <tuple>

#include "base/lru_cache.h"
#include "gateway/validator.h"
#include "payload/range_reader.h"
#include "rpc/schema/gateway.h"

namespace rowan {

class FileReader {
 public:
  FileReader(Runtime& runtime, RangeReader& payload, size_t map_cache_bytes);

  Task<Result<ReadResponse>> Read(Validator& validator, ReadRequest request);

 private:
  struct CachedMap {
    ByteRange range;
    Version version;
    ExtentMap map;
    std::optional<LeaseTicket> ticket;
  };
  // The last two are the offset and the alignment of the range.
  using MapKey = std::tuple<View, InodeId, uint64_t, uint64_t>;

  // Both return kNotFound if an object of the map is gone.
  Task<Result<ReadResponse>> ReadWithoutCache(Validator& validator, const ReadRequest& request);
  Task<Result<ReadResponse>> ReadOnce(Validator& validator, const ReadRequest& request, ByteRange map_range,
                                      MapKey key);
  // Returns `cached` itself if it is still current.
  Task<Result<std::shared_ptr<CachedMap>>> ValidateMap(Validator& validator, const ReadRequest& request,
                                                       ByteRange range, std::shared_ptr<CachedMap> cached);

  RangeReader& payload_;
  LruCache<MapKey, std::shared_ptr<CachedMap>> maps_;
  LruCache<std::pair<View, InodeId>, LeaseTicket> leased_files_;
  uint64_t& leased_map_count_;
  uint64_t& unchanged_map_count_;
  uint64_t& restart_count_;
};

}  // namespace rowan
