// Calls to any number of servers, over one connection per address, which is opened on demand.
//
// Requests to one address are sent in call order, and those made in one event loop iteration share one write. A call
// is never resent. Besides the handler's own errors it fails with kUnavailable if the request was certainly not sent
// (at once while the address is known to refuse connections), or with kOutcomeUnknown after a timeout or a lost
// connection. A connection that stays silent while calls time out is replaced.
#pragma once

#include <memory>

#include "rpc/method.h"
#include "rpc/pending_call.h"
#include "rpc/rpc_options.h"
#include "runtime/runtime.h"

namespace rowan {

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
    return AwaitResponse<typename Request::Response, Decode<typename Request::Response>>(
        PrepareCall(address, Request::kMethod, EncodeToBuffers(request), timeout, silence_timeout));
  }

  // As Call, without a coroutine: `call` receives the encoded response. After an error it has not started.
  template <typename Request>
  Status StartCall(const Address& address, const Request& request, Duration timeout, Duration silence_timeout,
                   PendingCall& call) {
    return PrepareCall(address, Request::kMethod, EncodeToBuffers(request), timeout, silence_timeout).Start(call);
  }

  // One-way and best effort: the message is dropped if the connection fails or its queue is full.
  template <typename Message>
  void Send(const Address& address, const Message& message) {
    SendEncoded(address, Message::kMethod, EncodeToBuffers(message));
  }

  // Does not refer to `address` after it returns.
  Task<Result<Buffer>> CallEncoded(const Address& address, Method method, BufferList request, Duration timeout,
                                   Duration silence_timeout = Duration::max());
  void SendEncoded(const Address& address, Method method, BufferList message);

  // When bytes last arrived from `address`; TimePoint() if never. It tells a busy server from a paused one.
  TimePoint GetLastReceiveTime(const Address& address) const;

  Runtime& runtime() const;
  const RpcClientOptions& options() const;

  template <typename Response>
  static Task<Result<Response>> DecodeResponse(Task<Result<Buffer>> call) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Buffer response, co_await call);
    co_return Decode<Response>(response);
  }

 private:
  struct State;

  struct PreparedCall {
    Status Start(PendingCall& call);

    ClientChannel& channel;
    uint16_t method_id;
    BufferList request;
    Duration timeout;
    Duration silence_timeout;
  };

  class AwaitedCall final : public PendingCall, public std::suspend_always {
   public:
    void await_suspend(std::coroutine_handle<> handle) { waiter_.handle = handle; }

    Result<Buffer> result;

   private:
    void Complete(Result<Buffer> call_result) override {
      result = std::move(call_result);
      waiter_.Schedule();
    }

    Waiter waiter_;
  };

  PreparedCall PrepareCall(const Address& address, Method method, BufferList request, Duration timeout,
                           Duration silence_timeout);

  template <typename Response, Result<Response> (*kDecode)(const Buffer&)>
  Task<Result<Response>> AwaitResponse(PreparedCall prepared) {
    AwaitedCall call;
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
