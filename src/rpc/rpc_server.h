// Accepts connections and dispatches their requests.
//
// Handlers start in the order in which one connection's requests arrive, run concurrently, and run to completion even
// if the connection closes. A caller below Method::required_role gets kPermissionDenied. A malformed or oversized frame
// closes its connection only. When the requests in progress reach their bound, the server stops reading.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "rpc/frame.h"
#include "rpc/method.h"
#include "rpc/rpc_options.h"
#include "rpc/rpc_reply.h"
#include "runtime/cross_loop.h"

namespace rowan {

class RpcServer {
 public:
  // `peer` outlives the returned task.
  using EncodedHandler = std::function<Task<Result<BufferList>>(const PeerIdentity& peer, Buffer request)>;
  using InlineHandler = std::function<void(const Buffer& request, RpcReply reply)>;
  // Returns the server of another event loop that shall serve a new connection, or nullopt to keep it.
  using ConnectionRouter = std::function<std::optional<Remote<RpcServer>>(const PeerIdentity&, const Preamble&)>;

  explicit RpcServer(Runtime& runtime, const RpcServerOptions& options = {});
  ~RpcServer();

  // A request for a method that is not registered (yet) gets kUnavailable.
  Status Listen(const Address& address);
  // Closes all connections and cancels all handlers. Call it before destroying what the handlers use.
  void Stop();
  // From now on, a new request gets kUnavailable unless it is for `exempt_method`.
  void RefuseRequests(Method exempt_method);
  // Completes when no request is in progress, and every response has been sent.
  Task<> WaitUntilIdle();
  // Closes the connections whose peer satisfies `predicate`, and from now on refuses such peers.
  void SetRejectionPredicate(std::function<bool(const PeerIdentity&)> predicate);

  // For a node with several event loops, each of which has a server.
  Remote<RpcServer> remote() const;
  void SetConnectionRouter(ConnectionRouter router);
  // Lets the handler that `server` has registered answer this server's requests for `method`.
  void ForwardMethod(Method method, Remote<RpcServer> server);
  // Sorted by id.
  std::vector<Method> ListMethods() const;
  const RpcServerOptions& options() const;

  // `handler` is callable as Task<Result<Request::Response>>(const PeerIdentity&, Request).
  template <typename Request, typename Handler>
  void Register(Handler handler) {
    RegisterEncoded(Request::kMethod, [handler = std::move(handler)](const PeerIdentity& peer, Buffer request) {
      return Dispatch<Request>(handler, peer, std::move(request));
    });
  }

  template <typename Request, typename Service>
  void Register(Service* service,
                Task<Result<typename Request::Response>> (Service::*handler)(const PeerIdentity&, Request)) {
    Register<Request>(std::bind_front(handler, service));
  }

  // For the most frequent requests, which cannot afford coroutine frames (journal/read-path.md). `handler` is callable
  // as void(Request, RpcReply). It runs when the request is parsed, so before the other handlers of earlier requests.
  template <typename Request, typename Handler>
  void RegisterInline(Handler handler) {
    RegisterInlineEncoded(Request::kMethod, [handler = std::move(handler)](const Buffer& encoded, RpcReply reply) {
      Result<Request> request = Decode<Request>(encoded);
      request.ok() ? handler(*std::move(request), std::move(reply)) : reply.SendEncoded(request.status());
    });
  }

  // A one-way message arrives as a request whose result is discarded.
  void RegisterEncoded(Method method, EncodedHandler handler);
  // Runs a request that a trusted server has relayed, with the checks that a connection of `caller` would get. `caller`
  // must outlive the task.
  Task<Result<BufferList>> DispatchAs(const PeerIdentity& caller, uint16_t method_id, Buffer request);

 private:
  void RegisterInlineEncoded(Method method, InlineHandler handler);

  template <typename Request, typename Handler>
  static Task<Result<BufferList>> Dispatch(const Handler& handler, const PeerIdentity& peer, Buffer encoded) {
    ROWAN_CO_ASSIGN_OR_RETURN(Request request, Decode<Request>(encoded));
    ROWAN_CO_ASSIGN_OR_RETURN(const typename Request::Response response, co_await handler(peer, std::move(request)));
    co_return EncodeToBuffers(response);
  }

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
