// Accepts connections and dispatches their requests.
//
// Handlers run concurrently, and to completion even if the link closes. Those of one link start in the order of
// arrival, except for MethodKind::kHostIo. A request whose deadline has passed is not started. A caller below
// Method::required_role gets kPermissionDenied. A malformed or oversized frame closes its link only. When requests and
// replies reach the memory budget, the server stops reading.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "rpc/handshake.h"
#include "rpc/method.h"
#include "rpc/rpc_options.h"
#include "runtime/cross_loop.h"

namespace rowan {

class AdmissionPolicy;
class ClientThrottle;
struct PeerDirectory;

class RpcServer {
 public:
  // `peer` outlives the returned task.
  using EncodedHandler = std::function<Task<Result<BufferList>>(const PeerIdentity& peer, Buffer request)>;
  // Returns the server of another event loop that shall serve a new link, or nullopt to keep it. That server's
  // router may pass the link on.
  using ConnectionRouter = std::function<std::optional<Remote<RpcServer>>(const PeerIdentity&, const Hello&)>;
  using ReplySizeFunction = size_t (*)(const Buffer& request);
  // By link id and Lane.
  using SendProgressMap = std::map<std::pair<uint64_t, size_t>, SendProgress>;

  struct LinkInfo {
    uint64_t link_id = 0;
    PeerIdentity peer;
    // All since the link was opened.
    uint64_t request_count = 0;
    uint64_t byte_count = 0;  // Of requests and responses.
    uint64_t host_io_count = 0;
    // The requests that are waiting or in progress now.
    size_t pending_request_count = 0;
  };

  // As in QueueMeter.
  struct Load {
    Duration queueing_delay{};
    double utilization = 0;
  };

  explicit RpcServer(Runtime& runtime, const RpcServerOptions& options = {});
  ~RpcServer();

  // A request for a method that is not registered (yet) gets kUnavailable.
  Status Listen(const Address& address);
  // Closes all connections and cancels all handlers. Call it before destroying what the handlers use.
  void Stop();
  // From now on, a new request gets kUnavailable unless it is for `exempt_method`.
  void RefuseRequests(Method exempt_method);
  // While `is_refused`, the methods for hosts fail with kUnavailable, unless a server calls them. Discovery is exempt.
  void SetHostsRefused(bool is_refused, Method exempt_method);
  // Completes when no request is in progress, and every response has been sent.
  Task<> WaitUntilIdle();
  // Requests of MethodKind::kHostIo that have arrived and have not started, unless a rate limit delays them.
  size_t GetWaitingRequestCount() const;
  // How long those requests currently wait, in the slower lane.
  Duration GetQueueingDelay() const;
  // As in QueueMeter.
  double GetUtilization() const;
  SendProgressMap ListSendProgress() const;
  // Closes the links of revoked peers and refuses new ones. Also checks the senders that requests name (I16).
  void SetPeerDirectory(std::shared_ptr<const PeerDirectory> peers);
  // A server whose name the directory lacks is refused. From `time` on it may call the methods of kind kDiscovery: a
  // member with an old topology may need a new member's vote before it can get a newer one.
  void SetPeerDirectoryExpiry(TimePoint time);
  // Applies to the requests of MethodKind::kHostIo.
  void SetClientThrottle(std::shared_ptr<ClientThrottle> throttle);
  // Without one, those requests form one class, whose pressure is 0.
  void SetAdmissionPolicy(std::unique_ptr<AdmissionPolicy> policy);

  // For a node with several event loops, each of which has a server.
  Remote<RpcServer> remote() const;
  void SetConnectionRouter(ConnectionRouter router);
  // A server announces to other servers the higher of its own load and that of the loop to which it forwards.
  Load GetLoad() const;
  void SetDownstreamLoad(Load load);
  std::vector<LinkInfo> ListLinks() const;
  // Asks a client to move to a new link, which passes the router again. Its calls in progress complete on the old one.
  void RequestReconnect(uint64_t link_id);
  // Lets the handler that `server` has registered answer this server's requests for `method`.
  void ForwardMethod(Method method, Remote<RpcServer> server);
  // Sorted by id.
  std::vector<Method> ListMethods() const;
  const RpcServerOptions& options() const;

  // `handler` is callable as Task<Result<Request::Response>>(const PeerIdentity&, Request).
  template <typename Request, typename Handler>
  void Register(Handler handler) {
    auto dispatch = [this, handler = std::move(handler)](const PeerIdentity& peer, Buffer request) {
      return Dispatch<Request>(handler, peer, std::move(request));
    };
    RegisterEncoded(Request::kMethod, std::move(dispatch), GetReplySizeFunction<Request>());
  }

  template <typename Request, typename Service>
  void Register(Service* service,
                Task<Result<typename Request::Response>> (Service::*handler)(const PeerIdentity&, Request)) {
    Register<Request>(std::bind_front(handler, service));
  }

  // A one-way message arrives as a request whose result is discarded.
  void RegisterEncoded(Method method, EncodedHandler handler, ReplySizeFunction get_reply_size = nullptr);
  // Runs a request that a trusted server has relayed, with the checks that a connection of `caller` would get. `caller`
  // must outlive the task.
  Task<Result<BufferList>> DispatchAs(const PeerIdentity& caller, uint16_t method_id, Buffer request);

 private:
  Status CheckSender(NodeId node, const PeerIdentity& peer) const;

  template <typename Request>
  static ReplySizeFunction GetReplySizeFunction() {
    if constexpr (requires { &Request::GetMaxReplySize; }) {
      return [](const Buffer& encoded) -> size_t {
        const Result<Request> request = DecodeMessage<Request>(encoded);
        return request.ok() ? request->GetMaxReplySize() : 0;
      };
    }
    return nullptr;
  }

  // Separate from Dispatch, so that the copies of the request stay out of that coroutine's frame.
  template <typename Request, typename Handler>
  Result<Task<Result<typename Request::Response>>> StartHandler(const Handler& handler, const PeerIdentity& peer,
                                                                const Buffer& encoded) const {
    ROWAN_ASSIGN_OR_RETURN(Request request, DecodeMessage<Request>(encoded));
    if constexpr (requires { request.GetSender(); }) ROWAN_RETURN_IF_ERROR(CheckSender(request.GetSender(), peer));
    return handler(peer, std::move(request));
  }

  template <typename Request, typename Handler>
  Task<Result<BufferList>> Dispatch(const Handler& handler, const PeerIdentity& peer, Buffer encoded) const {
    const auto encode = [&](const Result<typename Request::Response>& response) -> Result<BufferList> {
      ROWAN_RETURN_IF_ERROR(response);
      return EncodeToBuffers(*response, ErrorCauses::kInclude);
    };
    auto call = StartHandler<Request>(handler, peer, encoded);
    ROWAN_CO_RETURN_IF_ERROR(call);
    co_return encode(co_await ByReference(std::move(*call)));
  }

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
