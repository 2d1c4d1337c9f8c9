// A host's links to stores, for the direct path (rpc/schema/direct_path.h). There are at most kMaxLinkCount, and an
// idle one is closed, so a store has links only from the hosts that use it. Their sockets and TLS run on threads
// of their own, if the host has the cores.
#pragma once

#include <map>
#include <memory>

#include "client/direct/latency_peak.h"
#include "rpc/rpc_client.h"
#include "rpc/schema/direct_path.h"

namespace rowan {

struct DirectPathOptions {
  // Turn it off on a host whose own network link is the bottleneck, because it also sends the parity of what it writes
  // (journal/direct-path.md).
  bool is_enabled = true;
  // Shorter reads and writes cost more in messages than in bytes.
  size_t min_transfer_bytes = 128 * kKiB;
  // Writes go through the gateway until a stream has had this many bytes, which pays for the handshakes.
  size_t min_stream_bytes = kMiB;
};

// The time for which something that has failed is not tried again. It doubles while failures recur soon after it.
class Cooldown {
 public:
  bool IsActive(TimePoint now) const { return now < end_time_; }
  // `drain_time` is as in TransferWindow. If it is long, the cause is probably the host's own link, which stays slow.
  void RecordFailure(TimePoint now, Duration drain_time = {});

 private:
  Duration duration_{};
  TimePoint end_time_ = TimePoint::min();
};

class StoreLinks {
 public:
  // An aged file is spread over all stores, and a cyclic access to more stores than links needs a handshake per read.
  static constexpr size_t kMaxLinkCount = 256;
  static constexpr Duration kIdleTimeout = 20s;
  // For the links that have been prepared for uploads. They are few, and a render task pauses between its frames.
  static constexpr Duration kUploadIdleTimeout = 10min;

  // The links have the options and the revocations of `rpc_client`.
  explicit StoreLinks(RpcClient& rpc_client);
  ~StoreLinks();

  // True if the link is open and the store keeps up with it. It opens and probes the link in the background.
  bool PrepareLink(const Endpoint& store);
  // Completes when the link that PrepareLink is opening has answered or failed, or at `deadline`.
  Task<> WaitForLink(Endpoint store, TimePoint deadline);
  // Requires that PrepareLink has returned true in this turn of the loop.
  void SendUpload(const Endpoint& store, const UploadFragmentRequest& upload);
  // False until the link has answered, which takes a handshake at first.
  bool IsResponsive(const Endpoint& store) const;
  // Makes PrepareLink return false until the link has answered again.
  void RequireProbes();
  // Fails at once if the link has failed lately.
  Task<Result<BufferList>> Read(Endpoint store, ReadWithPermitRequest request);

  uint64_t GetRevocationCount() const;

  // Of a successful call that carried no payload.
  void RecordGatewayLatency(Duration duration);
  // How long even a healthy store may take now: the LatencyPeak of the stores, or the gateway's last latency.
  Duration GetPeakLatency() const;

 private:
  class Connections;
  struct Thread;
  struct Link;

  // A full table evicts its least recently used link, which closes once its reads have completed.
  std::shared_ptr<Link> GetLink(const Endpoint& store);
  Thread& ChooseThread();
  Task<Result<Buffer>> CallStore(Link& link, EncodedRequest request);
  Task<> ProbeStore(Link& link);
  Task<> CloseIdleLinks();

  RpcClient& rpc_client_;
  Runtime& runtime_ = rpc_client_.runtime();
  std::vector<std::unique_ptr<Thread>> threads_;
  uint64_t last_link_id_ = 0;
  uint64_t use_count_ = 0;
  LatencyPeak latency_;
  Duration gateway_latency_{};
  std::map<Address, std::shared_ptr<Link>> links_;
  TaskGroup idle_check_;
};

}  // namespace rowan
