// The gateway's read path. A cached map is only a guess that lets the payload fetch overlap validation: bytes are
// returned only under a map that was validated after the read arrived (I5), and all come from that one map (I6).
// A leased map needs no validation, nor does a snapshot's; such maps are fetched in larger pieces. Other maps of short
// reads are not cached. Such reads are the most frequent, so each is one object that callbacks pass on, without
// coroutine frames (journal/read-path.md).
#pragma once

#include <memory>
#include <tuple>

#include "base/lru_cache.h"
#include "gateway/validator.h"
#include "rpc/schema/gateway.h"
#include "store_client/payload_client.h"

namespace rowan {

class FileReader {
 public:
  class Operation {
   public:
    explicit Operation(ReadRequest request) : request_(request) {}
    virtual ~Operation() = default;
    const ReadRequest& request() const { return request_; }

    // Runs once, under the rules of PendingCall::Complete.
    virtual void Complete(Result<ReadResponse> response) = 0;

   private:
    friend class FileReader;

    ReadRequest request_;
    Validator* validator_ = nullptr;
    // Of the map of a short read.
    Version version_;
    std::optional<LeaseTicket> ticket_;
  };

  FileReader(Runtime& runtime, PayloadClient& payload, size_t map_cache_bytes);

  void StartRead(Validator& validator, std::unique_ptr<Operation> read);

 private:
  struct CachedMap {
    ByteRange range;
    Version version;
    ExtentMap map;
    std::optional<LeaseTicket> ticket;
  };
  // The last two are the offset and the alignment of the range.
  using MapKey = std::tuple<View, InodeId, uint64_t, uint64_t>;

  bool HasStableMap(Validator& validator, const ReadRequest& request);
  // The steps of a short read.
  void FetchPayload(std::unique_ptr<Operation> read, Result<VersionedAnswer> validated);
  void FinishShortRead(std::unique_ptr<Operation> read, Result<BufferList> data);

  Task<> ReadWithCachedMap(std::unique_ptr<Operation> read);
  // Returns kNotFound if an object of the map is gone.
  Task<Result<ReadResponse>> ReadOnce(Validator& validator, const ReadRequest& request, ByteRange map_range,
                                      MapKey key);
  // Returns `cached` itself if it is still current.
  Task<Result<std::shared_ptr<CachedMap>>> ValidateMap(Validator& validator, const ReadRequest& request,
                                                       ByteRange range, std::shared_ptr<CachedMap> cached);

  std::optional<LeaseTicket> AcceptLease(Validator& validator, const ReadRequest& request,
                                         const VersionedAnswer& validated);

  PayloadClient& payload_;
  LruCache<MapKey, std::shared_ptr<CachedMap>> maps_;
  LruCache<std::pair<View, InodeId>, LeaseTicket> leased_files_;
  uint64_t& leased_map_count_;
  uint64_t& unchanged_map_count_;
  uint64_t& restart_count_;
  TaskGroup tasks_;
};

}  // namespace rowan
