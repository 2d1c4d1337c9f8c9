// The gateway's read path. A cached map is only a guess that lets the payload fetch overlap validation: bytes are
// returned only under a map that was validated after the read arrived (I5), and all come from that one map (I6).
// A snapshot's maps never change, and need no validation.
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
  };
  using MapKey = std::tuple<View, InodeId, uint64_t>;

  // kNotFound if an object of the map is gone.
  Task<Result<ReadResponse>> ReadOnce(Validator& validator, const ReadRequest& request, MapKey key);
  Task<Result<ReadResponse>> ReadThroughMap(std::shared_ptr<const CachedMap> cached, ByteRange range);

  RangeReader& payload_;
  LruCache<MapKey, std::shared_ptr<CachedMap>> maps_;
  uint64_t& unchanged_map_count_;
  uint64_t& restart_count_;
};

}  // namespace rowan
