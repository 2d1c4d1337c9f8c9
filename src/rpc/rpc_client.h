// Calls to any number of servers, over one link (rpc/link.h) per address, which is opened on demand.
//
// Short requests to one address are sent in call order, and those made in one event loop iteration share one write. A
// call is never resent. Besides the handler's own errors it fails with kUnavailable if the request was certainly not
// sent (at once while the address is known to refuse connections or to lead to the wrong server), with kOverloaded if
// the server did not start it, or with kOutcomeUnknown after a timeout or a lost connection. A link that stays silent
// while calls time out is replaced.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rpc/method.h"
#include "rpc/pending_call.h"
#include "rpc/rpc_options.h"
#include "runtime/runtime.h"

namespace rowan {

struct PeerDirectory;

// Calls to the result use a link of their own, which the server can give to the event loop that serves `route_key`.
Address AddRouteKey(const Address& address, uint32_t route_key);

struct EncodedRequest {
  Method method{};
  BufferList body;
  uint32_t user_id = current_task_user_id;
};

class RpcClient {
 public:
  explicit RpcClient(Runtime& runtime, const RpcClientOptions& options = {});
  ~RpcClient();

  // Encodes `request` before it returns, so the arguments need not outlive the task. The call also fails, as on a
  // timeout, once nothing (not even the answer to a ping) has arrived from `address` for `silence_timeout` since the
  // call began. A stall of this process does not count. Values from 200 ms up detect a paused or unreachable server.
  template <typename Request>
  Task<Result<typename Request::Response>> Call(const Address& address, const Request& request, Duration timeout,
                                                Duration silence_timeout = Duration::max()) {
    return AwaitResponse<typename Request::Response, DecodeMessage<typename Request::Response>>(
        PrepareCall(address, EncodeRequest(request), timeout, silence_timeout));
  }

  // One-way and best effort: the message is dropped if the connection fails or its queue is full.
  template <typename Message>
  void Send(const Address& address, const Message& message) {
    SendEncoded(address, EncodeRequest(message));
  }

  template <typename Request>
  EncodedRequest EncodeRequest(const Request& request) const {
    return {Request::kMethod, EncodeToBuffers(request)};
  }
  // Does not refer to `address` after it returns.
  Task<Result<Buffer>> CallEncoded(const Address& address, EncodedRequest request, Duration timeout,
                                   Duration silence_timeout = Duration::max());
  void SendEncoded(const Address& address, EncodedRequest message);
  // Fails the calls to `address` that have a silence timeout, as if it had passed.
  void AbandonCalls(const Address& address);

  // For a host, which has no alternative to its own network link. The timeout of a call that has a silence timeout then
  // restarts whenever a slow frame (rpc/slow_link.h) to or from its server makes progress. Silence timeouts grow with
  // the round-trip time, and under congestion.
  void TolerateSlowLink();
  // As in CongestionMonitor. Always false without TolerateSlowLink.
  bool IsCongested() const;

  // For a gateway: while its packets queue, links without a route key wait between their writes (rpc/write_pacer.h).
  void EnableWritePacing();
  // That wait; always zero without EnableWritePacing.
  Duration GetWriteInterval(TimePoint now) const;

  // Applies to open links too (I16). Until the first call, any server of the cluster is accepted at any address.
  void SetPeerDirectory(std::shared_ptr<const PeerDirectory> peers);
  const PeerDirectory& peer_directory() const;
  const std::shared_ptr<const PeerDirectory>& SharePeerDirectory() const;
  // One line for each address that has lately led to a wrong or revoked server.
  std::vector<std::string> ListIdentityErrors() const;

  // Whether the last handshake with `address` has failed because either end refused the other's certificate.
  bool HasCertificateError(const Address& address) const;
  // The shortest duration among a sample of the calls to `address`; zero before the first response.
  Duration GetRoundTripTime(const Address& address) const;
  // When bytes last arrived from `address`; TimePoint() if never. It tells a busy server from a paused one.
  TimePoint GetLastReceiveTime(const Address& address) const;
  // When a ping to the server at `address`, on any of its links, was last answered late or not at all, when a busy link
  // last repaired many segments, or when RecordStall was called; TimePoint() if never. It is a cheap hint of packet
  // loss (rpc/packet_loss.h).
  TimePoint GetLastStallTime(const Address& address) const;
  void RecordStall(const Address& address);
  // The ServerLoad of the last frame from `address`.
  Duration GetQueueingDelay(const Address& address) const;
  double GetServerUtilization(const Address& address) const;
  // As in Link.
  Duration GetSendDelay(const Address& address) const;

  Runtime& runtime() const;
  const RpcClientOptions& options() const;

  template <typename Response>
  static Task<Result<Response>> DecodeResponse(Task<Result<Buffer>> call) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Buffer response, co_await call);
    co_return DecodeMessage<Response>(response);
  }

 private:
  struct State;

  struct PreparedCall {
    Status Start(PendingCall& call);

    ClientChannel& channel;
    EncodedRequest request;
    Duration timeout;
    Duration silence_timeout;
  };

  PreparedCall PrepareCall(const Address& address, EncodedRequest request, Duration timeout, Duration silence_timeout);

  template <typename Response, Result<Response> (*kDecode)(const Buffer&)>
  Task<Result<Response>> AwaitResponse(PreparedCall prepared) {
    PendingCall call;
    if (Status status = prepared.Start(call); status.ok()) {
      co_await call;
    } else {
      call.result = std::move(status);
      co_await runtime().Yield();  // A caller that retries at once must not block the event loop.
    }
    if (!call.result.ok()) co_return call.result.status();
    co_return kDecode(*call.result);
  }

  std::unique_ptr<State> state_;
};

}  // namespace rowan
