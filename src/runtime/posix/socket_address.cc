#include "runtime/posix/socket_address.h"

#include <absl/strings/numbers.h>

#include <array>

namespace rowan {

Result<Endpoints> ResolveAddress(const Address& address, int flags) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == 0 || colon == Address::npos || !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "address {:?} is not HOST:PORT with a port up to 65535", address);
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* endpoints = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &endpoints); error != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve host {:?}: {}", host, gai_strerror(error));
  }
  return Endpoints(endpoints, freeaddrinfo);
}

Address FormatAddress(const sockaddr_storage& address, socklen_t size) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&address), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  if (address.ss_family == AF_INET6) return fmt::format("[{}]:{}", host.data(), port.data());
  return fmt::format("{}:{}", host.data(), port.data());
}

}  // namespace rowan
