// A Connection over a TCP socket. OpenSSL does the handshake, and TlsRecords the rest. One system call moves many
// records, and the large buffers belong to the loop: an idle connection holds none. Every failure is kUnavailable, and
// is permanent.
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
  // Never held across a suspension.
  Buffer received_ciphertext;
  // A connection whose socket is full keeps this allocation, and the next one replaces it.
  Buffer sent_ciphertext;
};

enum class TlsSide : uint8_t { kConnecting, kAccepting };

// `socket` is connected and non-blocking. The caller completes the handshake. `peer_address` is for error messages.
std::unique_ptr<Connection> CreateTlsConnection(TlsEnvironment& environment, FileDescriptor socket, TlsSide side,
                                                Address peer_address);

}  // namespace rowan
