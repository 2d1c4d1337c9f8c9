#include "monitor/http_server.h"

#include <netdb.h>
#include <sys/socket.h>

#include <boost/asio/ip/address.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "runtime/posix/socket_address.h"

namespace rowan {
namespace {

namespace http = boost::beast::http;

constexpr Duration kConnectionTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kMaxRequestBytes = 16 * kKiB;

// Splits HOST[:PORT] or [HOST][:PORT].
std::pair<std::string, std::string> SplitAddress(std::string_view address) {
  const size_t colon_index = address.ends_with(']') ? address.npos : address.rfind(':');
  std::string_view host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {std::string(host), std::string(colon_index == address.npos ? "" : address.substr(colon_index + 1))};
}

bool IsLoopbackHost(const std::string& host) {
  boost::system::error_code error;
  return host == "localhost" || (boost::asio::ip::make_address(host, error).is_loopback() && !error);
}

Task<Result<http::request<http::empty_body>>> ReadRequest(int socket, DescriptorWatcher& watcher) {
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxRequestBytes);
  std::string input;
  while (!parser.is_header_done()) {
    std::array<char, 4096> buffer;
    const ssize_t size = recv(socket, buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EAGAIN) {
      co_await watcher.WaitUntilReadable();
      continue;
    }
    if (size <= 0) co_return MakeError(ErrorCode::kUnavailable, "the connection closed");
    input.append(buffer.data(), size);
    boost::system::error_code error;
    input.erase(0, parser.put(boost::asio::buffer(input), error));
    if (error && error != http::error::need_more) co_return Status{ErrorCode::kInvalidArgument, error.message()};
  }
  co_return parser.release();
}

std::string FormatResponse(HttpResponse response, bool includes_body) {
  http::response<http::string_body> message;
  message.result(response.status_code);
  message.keep_alive(false);
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set(http::field::allow, "GET, HEAD");
  message.set("Content-Security-Policy", "default-src 'self'; img-src data:");
  message.set("X-Content-Type-Options", "nosniff");
  message.content_length(response.body.size());
  if (includes_body) message.body() = std::move(response.body);
  std::ostringstream output;
  output << message;
  return std::move(output).str();
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Listen(PosixRuntime& runtime, const Address& address) {
  const std::string context = fmt::format("cannot serve HTTP on {:?}", address);
  const Result<Endpoints> endpoints = ResolveAddress(address, 0);
  if (!endpoints.ok()) return MakeError(endpoints.code(), "{}: {}", context, endpoints.status());
  const addrinfo& endpoint = **endpoints;
  FileDescriptor listener(socket(endpoint.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  sockaddr_storage bound{};
  socklen_t bound_size = sizeof(bound);
  if (!listener.is_valid() ||
      setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      bind(listener.get(), endpoint.ai_addr, endpoint.ai_addrlen) != 0 || listen(listener.get(), SOMAXCONN) != 0 ||
      getsockname(listener.get(), reinterpret_cast<sockaddr*>(&bound), &bound_size) != 0) {
    return MakeSystemError(errno, context);
  }
  const Address bound_address = FormatAddress(bound, bound_size);
  return std::make_unique<HttpServer>(runtime, std::move(listener), bound_address,
                                      IsLoopbackHost(SplitAddress(bound_address).first));
}

HttpServer::HttpServer(PosixRuntime& runtime, FileDescriptor listener, Address address, bool is_loopback)
    : runtime_(runtime), listener_(std::move(listener)), address_(std::move(address)), is_loopback_(is_loopback) {
  tasks_.Spawn(AcceptConnections());
}

void HttpServer::AddHandler(std::string path, std::function<HttpResponse()> handler) {
  AddAsynchronousHandler(std::move(path),
                         [handler = std::move(handler)]() -> Task<HttpResponse> { co_return handler(); });
}

void HttpServer::AddAsynchronousHandler(std::string path, std::function<Task<HttpResponse>()> handler) {
  AddQueryHandler(std::move(path), [handler = std::move(handler)](const std::string&) { return handler(); });
}

void HttpServer::AddQueryHandler(std::string path, std::function<Task<HttpResponse>(std::string query)> handler) {
  handlers_[std::move(path)] = std::move(handler);
}

Task<> HttpServer::AcceptConnections() {
  const std::unique_ptr<DescriptorWatcher> watcher = runtime_.Watch(listener_.get());
  while (true) {
    Semaphore::Permit permit = co_await connection_slots_.Acquire();
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_valid()) {
      tasks_.Spawn(ServeConnection(std::move(socket), std::move(permit)));
      co_await runtime_.Yield();
    } else {
      co_await (errno == EAGAIN ? watcher->WaitUntilReadable() : runtime_.Sleep(kAcceptRetryDelay));
    }
  }
}

Task<> HttpServer::ServeConnection(FileDescriptor socket, Semaphore::Permit /*permit*/) {
  // An error only closes this connection.
  std::ignore = co_await RunWithTimeout(runtime_, kConnectionTimeout, ExchangeMessages(socket.get()));
}

Task<Status> HttpServer::ExchangeMessages(int socket) {
  const std::unique_ptr<DescriptorWatcher> watcher = runtime_.Watch(socket);
  const auto request = co_await ReadRequest(socket, *watcher);
  HttpResponse response{.status_code = 405, .body = "only GET and HEAD are supported\n"};
  const bool is_head = request.ok() && request->method() == http::verb::head;
  if (!request.ok()) {
    response = {.status_code = 400, .body = request.status().message + "\n"};
  } else if (is_head || request->method() == http::verb::get) {
    response = co_await Route((*request)[http::field::host], request->target());
  }
  const std::string message = FormatResponse(std::move(response), !is_head);
  for (std::string_view unsent = message; !unsent.empty();) {
    const ssize_t size = send(socket, unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      unsent.remove_prefix(size);
    } else if (errno == EAGAIN) {
      co_await watcher->WaitUntilWritable();
    } else {
      co_return MakeSystemError(errno, "cannot send the response");
    }
  }
  co_return Status();
}

Task<HttpResponse> HttpServer::Route(std::string_view host, std::string_view target) const {
  // Prevents DNS rebinding: any web page could read a loopback server through a name that resolves to 127.0.0.1.
  if (is_loopback_ && !host.empty() && !IsLoopbackHost(SplitAddress(host).first)) {
    co_return {.status_code = 403, .body = "this server listens on loopback, so the Host header must name loopback\n"};
  }
  const std::string_view path = target.substr(0, target.find('?'));
  if (const auto found = handlers_.find(path); found != handlers_.end()) {
    co_return co_await found->second(std::string(target.substr(std::min(target.size(), path.size() + 1))));
  }
  co_return HttpResponse{.status_code = 404, .body = "no such path\n"};
}

}  // namespace rowan
