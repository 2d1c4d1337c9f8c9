// A read-only HTTP/1.1 server on the event loop, without authentication: GET and HEAD, one request per connection.
// Connections, request size and request time are bounded.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "runtime/file_descriptor.h"
#include "runtime/network.h"
#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

struct HttpResponse {
  unsigned status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

class HttpServer {
 public:
  // `address` is HOST:PORT; port 0 selects a free one.
  static Result<std::unique_ptr<HttpServer>> Listen(PosixRuntime& runtime, const Address& address);
  HttpServer(PosixRuntime& runtime, FileDescriptor listener, Address address, bool is_loopback);

  void AddHandler(std::string path, std::function<HttpResponse()> handler);
  void AddAsynchronousHandler(std::string path, std::function<Task<HttpResponse>()> handler);
  // `handler` gets what follows the question mark of the target, which is not decoded.
  void AddQueryHandler(std::string path, std::function<Task<HttpResponse>(std::string query)> handler);
  // The bound address, with a numeric host and the port that the kernel has selected.
  const Address& address() const { return address_; }
  PosixRuntime& runtime() const { return runtime_; }

 private:
  static constexpr size_t kMaxConnectionCount = 64;

  Task<> AcceptConnections();
  Task<> ServeConnection(FileDescriptor socket, Semaphore::Permit permit);
  Task<Status> ExchangeMessages(int socket);
  Task<HttpResponse> Route(std::string_view host, std::string_view target) const;

  PosixRuntime& runtime_;
  FileDescriptor listener_;
  Address address_;
  bool is_loopback_;
  std::map<std::string, std::function<Task<HttpResponse>(std::string)>, std::less<>> handlers_;
  Semaphore connection_slots_{kMaxConnectionCount};
  TaskGroup tasks_;
};

}  // namespace rowan
