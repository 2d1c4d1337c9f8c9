// A host's part in a cache group (I20): it keeps its membership, reads blocks from their owners, and runs the
// PeerServer that answers the other members. No read depends on the group: after any error, the caller asks a site.
#pragma once

#include "client/cache_group/peer_set.h"
#include "client/cache_group/sharing_policy.h"
#include "client/release/release_content.h"
#include "runtime/cross_loop.h"
#include "runtime/local_endpoint.h"

namespace rowan {

class PeerServer;

struct CacheGroupOptions {
  static constexpr uint16_t kFirstDefaultPort = 7900;
  static constexpr uint16_t kDefaultPortCount = 100;

  std::string channel;
  // Where the host listens. If empty, it takes the first free default port of its LocalEndpoint.
  Address address;
  std::function<Task<Result<LocalEndpoint>>(Address site)> find_local_endpoint;
};

enum class SharedReadKind : uint8_t {
  kAwaited,  // A reader waits for it.
  kStream,   // Continues a sequential read.
  kWarming,  // The owner fetches it only if the site does not queue.
  kGuess,    // The owner may decline to fetch it.
};

class CacheGroup {
 public:
  CacheGroup(ServerPool& sites, CacheGroupOptions options);
  ~CacheGroup();

  // Listens, and then joins in the background. After an error, it also keeps trying to listen.
  Task<Status> Start();

  // `range` lies within the file. kNotFound if the owner lacks a guess, and kUnavailable if the caller should ask a
  // server.
  Task<Result<BufferList>> Read(ReleasedFile file, ByteRange range, SharedReadKind kind);
  // Whether Read would ask a member for the block at `offset`.
  bool HasOwner(const ReleasedFile& file, uint64_t offset);
  // Whether the group has spare capacity for guesses.
  bool AcceptsGuesses() const { return policy_.ShouldGuess(); }
  // Whether both the group and the servers are too busy for guesses.
  bool DeclinesGuesses() const;
  void SetHasGateways(bool has_gateways) { policy_.SetHasGateways(has_gateways); }
  // Call it after each awaited read from a site or a gateway.
  void RecordServerRead(TimePoint start_time);

 private:
  Task<Status> Listen();
  Task<> MaintainMembership();
  // Returns whether the members have changed.
  Task<Result<bool>> RenewMembership();
  void RequestRenewal();
  // Returns nullopt if `block` is not shared.
  std::optional<uint64_t> FindOwner(const SharedBlockId& block);
  // `range` is relative to the block.
  Task<Result<BufferList>> ReadBlock(uint64_t owner_id, ReadSharedPagesRequest request, ByteRange range,
                                     bool is_awaited);
  Task<SharedPages> ReadOwnedPages(ReadSharedPagesRequest request);

  ServerPool& sites_;
  Runtime& runtime_;
  const CacheGroupOptions options_;
  JoinCacheGroupRequest join_request_;  // Has no address until the host listens.
  std::shared_ptr<const Membership> membership_ = std::make_shared<Membership>();
  bool is_renewal_due_ = false;
  WaitQueue renewal_due_;
  PeerSet peers_{runtime_};
  SharingPolicy policy_;
  CallReceiver<CacheGroup> receiver_{runtime_, *this};
  std::unique_ptr<LoopOwner<PeerServer>> server_;
  TaskGroup tasks_;
};

}  // namespace rowan
