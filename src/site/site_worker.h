// Answers hosts' queries and reads on one of a site's event loops. The staged maps and payload belong to the main loop,
// so a worker asks that loop for what its caches lack, with the queries of one turn in one call.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "cluster/worker_group.h"
#include "reader/file_reader.h"
#include "rpc/schema/prefetch.h"
#include "rpc/schema/release_listing.h"
#include "runtime/batcher.h"
#include "site/block_prover.h"
#include "site/send_monitor.h"
#include "site/site_options.h"
#include "store_client/cached_reader.h"
#include "store_client/replica_reader.h"

namespace rowan {

class SiteStorage;

class SiteWorker final : public Worker, private MapSource {
 public:
  // What all workers use. It outlives them.
  struct Shared {
    const SiteOptions& options;
    SpareCapacity& spare_capacity;
    Remote<SiteStorage> storage;
    const std::atomic<uint64_t>& view_change_count;  // As in SiteStorage.
    std::shared_ptr<SharedBlockCache> block_cache;
    ProofSigner signer;
  };

  // Registers the handlers.
  SiteWorker(NodeContext context, const Shared& shared);

 private:
  Task<Result<VersionedAnswer>> HandleQuery(const PeerIdentity& peer, QueryRequest request);
  Task<Result<ReleaseListing>> HandleListDirectory(const PeerIdentity& peer, ListReleasedDirectoryRequest request);
  Task<Result<ReadResponse>> HandleRead(const PeerIdentity& peer, ReadRequest request);
  Task<Result<PrefetchResponse>> HandlePrefetch(const PeerIdentity& peer, PrefetchRequest request);
  Task<Result<PrefetchResponse>> ReadIfAdmitted(const PeerIdentity& peer, PrefetchRequest request);
  void RecordRead(uint64_t byte_count);
  Task<Result<ProvenPages>> HandleReadProvenPages(const PeerIdentity& peer, ReadProvenPagesRequest request);
  // Runs `task` if `view` is staged, and `peer` may read one of its channels.
  template <typename T>
  Task<Result<T>> RunIfPermitted(const PeerIdentity& peer, View view, Task<Result<T>> task);
  // Null if the channels of `view` are not cached.
  const std::vector<std::string>* FindCachedChannels(View view);
  Task<Result<std::vector<std::string>>> LoadChannels(View view);
  Status CheckAccess(const PeerIdentity& peer, const std::vector<std::string>& channels) const;

  Task<Result<VersionedAnswer>> AnswerListing(ViewQuery query);
  Task<Result<ReleaseListing>> ListDirectory(ListReleasedDirectoryRequest request);
  Task<> LoadListing(std::string key, ListReleasedDirectoryRequest request, Future<Result<ReleaseListing>> listing);
  Task<Result<VersionedAnswer>> RunQuery(ViewQuery query) override;
  Task<Result<std::vector<Result<VersionedAnswer>>>> SendQueries(std::vector<ViewQuery> queries, Duration timeout);
  // From the staged copy, or else from the stores (I9).
  Task<Result<Buffer>> ReadBlocks(ObjectId object, uint32_t first_block, uint32_t block_count);

  NodeContext context_;
  const Shared& shared_;
  uint64_t& query_count_;
  uint64_t& prefetched_bytes_ = context_.runtime.metrics().GetValue("site_prefetched_bytes_total");
  uint64_t& refused_prefetch_count_ = context_.runtime.metrics().GetValue("site_prefetch_refusals_total");
  SendMonitor send_monitor_{context_.runtime, context_.rpc_server, shared_.spare_capacity};
  // A cache of the staged views, which is valid while `shared_.view_change_count` equals `view_change_count_`.
  absl::flat_hash_map<View, std::vector<std::string>> channels_by_view_;
  uint64_t view_change_count_ = 0;
  // By encoded request. Hosts that start together list the same directories, and only the main loop has the
  // maps.
  LruCache<std::string, Future<Result<ReleaseListing>>> listings_;
  Batcher<ViewQuery, Result<VersionedAnswer>> queries_;
  StoreHealth store_health_;
  ReplicaReader stores_;
  CachedReader payload_;
  FileReader file_reader_;
  BlockProver prover_{context_.runtime, shared_.signer, *this, file_reader_};
  TaskGroup listing_loads_;
};

}  // namespace rowan
