#include "runtime/local_endpoint.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstring>

#include "base/checksum.h"
#include "runtime/file_descriptor.h"
#include "runtime/local_files.h"
#include "runtime/posix/socket_address.h"

namespace rowan {
namespace {

constexpr char kNamespacePath[] = "/proc/self/ns/net";

std::string FormatHost(const sockaddr_storage& address, socklen_t size) {
  const Address text = FormatAddress(address, size);
  return text.substr(0, text.rfind(':'));
}

}  // namespace

Result<LocalEndpoint> FindLocalEndpoint(const Address& server) {
  ROWAN_ASSIGN_OR_RETURN(const Endpoints endpoints, ResolveAddress(server, 0));
  std::string host;
  int error_number = 0;
  for (const addrinfo* endpoint = endpoints.get(); endpoint != nullptr && host.empty(); endpoint = endpoint->ai_next) {
    // Connecting a datagram socket only looks up the route.
    const FileDescriptor probe(socket(endpoint->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    sockaddr_storage source{};
    socklen_t size = sizeof(source);
    if (probe.is_valid() && connect(probe.get(), endpoint->ai_addr, endpoint->ai_addrlen) == 0 &&
        getsockname(probe.get(), reinterpret_cast<sockaddr*>(&source), &size) == 0) {
      host = FormatHost(source, size);
    }
    error_number = errno;
  }
  if (host.empty()) return MakeSystemError(error_number, "cannot find the route to " + server);

  ROWAN_ASSIGN_OR_RETURN(const std::string boot_id, ReadLocalFile("/proc/sys/kernel/random/boot_id", kKiB));
  struct stat attributes{};
  if (stat(kNamespacePath, &attributes) != 0) return MakeSystemError(errno, kNamespacePath);
  // Virtual machines that were cloned while running differ only in their addresses.
  return LocalEndpoint{host, ComputeChecksum(boot_id + host, attributes.st_ino)};
}

Status ValidateReachableAddress(const Address& address) {
  const Result<Endpoints> numeric = ResolveAddress(address, AI_NUMERICHOST);
  if (numeric.code() == ErrorCode::kInvalidArgument) return numeric.status();
  if (uint32_t port = 0; absl::SimpleAtoi(address.substr(address.rfind(':') + 1), &port) && port == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "other hosts cannot connect to port 0 of {:?}", address);
  }
  if (!numeric.ok()) return {};
  sockaddr_storage storage{};
  std::memcpy(&storage, (*numeric)->ai_addr, (*numeric)->ai_addrlen);
  const std::string host = FormatHost(storage, (*numeric)->ai_addrlen);
  if (host != "0.0.0.0" && host != "[::]") return {};
  return MakeError(ErrorCode::kInvalidArgument, "other hosts cannot connect to the wildcard address {:?}", address);
}

}  // namespace rowan
