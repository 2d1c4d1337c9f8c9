// A Connection over a TCP socket. OpenSSL works on memory, so one system call moves many records, and the large
// buffers belong to the loop: an idle connection holds none. Every failure is permanent. It is kPermissionDenied if
// either end has refused the other's certificate, and otherwise kUnavailable.
#pragma once

#include <memory>
#include <string>

#include "runtime/file_descriptor.h"
#include "runtime/network.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/tls_context.h"

namespace rowan {

// What the connections of one loop share. It must outlive them.
struct TlsEnvironment {
  EventLoop& loop;
  TlsContext context;
  // These two are never held across a suspension.
  Buffer received_ciphertext;
  std::string coalesced_plaintext;
  // A connection takes this allocation until its output has been sent.
  std::string spare_output;
};

// The kind of Network to which a TLS connection can be attached.
class TlsNetwork : public Network {
 public:
  virtual TlsEnvironment& environment() = 0;
};

enum class TlsSide : uint8_t { kConnecting, kAccepting };

// `socket` is connected and non-blocking. The caller completes the handshake. `peer_address` is for error messages.
// The connecting side requires its peer to have `server_role`.
std::unique_ptr<Connection> CreateTlsConnection(TlsEnvironment& environment, FileDescriptor socket, TlsSide side,
                                                Address peer_address, Role server_role = Role::kServer);

}  // namespace rowan
