#include "rpc/handshake.h"

#include <algorithm>

namespace rowan {
namespace {

template <typename T>
Buffer CopyBytes(const T& value) {
  return Buffer::Copy({reinterpret_cast<const char*>(&value), sizeof(value)});
}

template <typename T>
Task<Result<T>> ReadStruct(Connection& connection) {
  std::array<char, sizeof(T)> bytes;
  for (size_t offset = 0; offset < bytes.size();) {
    ROWAN_CO_ASSIGN_OR_RETURN(const size_t size, co_await connection.Read(std::span(bytes).subspan(offset)));
    offset += size;
  }
  co_return std::bit_cast<T>(bytes);
}

Task<Result<Preamble>> ReadPreamble(Connection& connection) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Preamble preamble, co_await ReadStruct<Preamble>(connection));
  if (preamble.magic != Preamble().magic || preamble.wire_version == 0) {
    co_return MakeError(ErrorCode::kCorrupt, "peer does not use the Rowan protocol");
  }
  co_return preamble;
}

Status CheckMinWireVersion(uint16_t wire_version) {
  if (wire_version >= kMinWireVersion) return {};
  return MakeError(ErrorCode::kNotSupported, "peer has wire version {}, but this build needs at least {}", wire_version,
                   kMinWireVersion);
}

}  // namespace

Task<Result<NegotiatedConnection>> OpenConnection(Network& network, Address address, Hello hello,
                                                  uint16_t max_wire_version, Role server_role) {
  ROWAN_CO_ASSIGN_OR_RETURN(std::unique_ptr<Connection> connection,
                            co_await network.ConnectToRole(address, server_role));
  BufferList greeting = CopyBytes(Preamble{.wire_version = max_wire_version});
  greeting.Append(CopyBytes(hello));
  ROWAN_CO_RETURN_IF_ERROR(co_await connection->Write(std::move(greeting)));
  ROWAN_CO_ASSIGN_OR_RETURN(const Preamble answer, co_await ReadPreamble(*connection));
  if (answer.is_rejected != 0) co_return MakeError(ErrorCode::kPermissionDenied, "peer rejects this certificate");
  if (answer.wire_version > max_wire_version) {
    co_return MakeError(ErrorCode::kNotSupported, "peer needs wire version {}, but this build supports up to {}",
                        answer.wire_version, max_wire_version);
  }
  ROWAN_CO_RETURN_IF_ERROR(CheckMinWireVersion(answer.wire_version));
  co_return NegotiatedConnection{std::move(connection), answer.wire_version, hello};
}

Task<Status> ReceiveHello(NegotiatedConnection& accepted, uint16_t max_wire_version) {
  Connection& connection = *accepted.connection;
  ROWAN_CO_RETURN_IF_ERROR(co_await connection.CompleteHandshake());
  ROWAN_CO_ASSIGN_OR_RETURN(const Preamble preamble, co_await ReadPreamble(connection));
  accepted.wire_version = std::min(preamble.wire_version, max_wire_version);
  if (const Status refusal = CheckMinWireVersion(preamble.wire_version); !refusal.ok()) {
    // The client reports the version in the answer.
    std::ignore = co_await connection.Write(CopyBytes(Preamble{.wire_version = kMinWireVersion}));
    co_return refusal;
  }
  ROWAN_CO_ASSIGN_OR_RETURN(accepted.hello, co_await ReadStruct<Hello>(connection));
  co_return {};
}

Task<Status> AnswerHello(NegotiatedConnection& accepted, bool is_rejected) {
  return accepted.connection->Write(
      CopyBytes(Preamble{.is_rejected = is_rejected, .wire_version = accepted.wire_version}));
}

}  // namespace rowan
