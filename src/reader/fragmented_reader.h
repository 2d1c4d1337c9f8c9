// Reads a range that has more extents than one answer may hold, in pages that each fit.
//
// A page is cached as bytes, which are far smaller than its extents. So a read that outlasts its client's timeout is
// continued by the retry, and a concurrent writer costs only the pages that it changes. The result is that of a round
// in which all pages were validated at one version (I6).
#pragma once

#include <tuple>
#include <vector>

#include "base/lru_cache.h"
#include "payload/range_reader.h"
#include "reader/map_source.h"
#include "rpc/schema/gateway.h"
#include "runtime/synchronization.h"

namespace rowan {

class FragmentedReader {
 public:
  // Far below kMaxExtentsPerAnswer, so that an overloaded leader still answers for one page within a call's timeout.
  static constexpr uint64_t kMapPageBytes = 32 * kKiB;

  explicit FragmentedReader(RangeReader& payload) : payload_(payload) {}

  // Requires a valid range that is not empty. kNotFound if an object was collected during the read.
  Task<Result<ReadResponse>> Read(MapSource& source, ReadRequest request);

 private:
  static constexpr size_t kMaxCachedPageCount = 4 * kMaxIoBytes / kMapPageBytes;

  struct Page {
    uint64_t offset = 0;
    // Version() until the page has been read.
    Version version;
    uint64_t file_size = 0;
    // kMapPageBytes long, with zeros beyond the end of the file.
    Buffer data;
  };

  static Task<Result<VersionedAnswer>> QueryPage(MapSource& source, const ReadRequest& request, const Page& page);
  // Brings `page` to the version of `response`, the result of QueryPage.
  Task<Status> UpdatePage(const ReadRequest& request, Page& page, Result<VersionedAnswer> response);

  RangeReader& payload_;
  // One read at a time bounds the memory for extents, and lets a retry find the pages of its predecessor.
  Semaphore mutex_{1};
  // By file and offset.
  LruCache<std::tuple<View, InodeId, uint64_t>, Page> pages_{kMaxCachedPageCount};
};

}  // namespace rowan
