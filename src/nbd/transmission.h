// The requests and replies of the transmission phase. It does no I/O.
#pragma once

#include "base/buffer.h"
#include "nbd/negotiation.h"
#include "rpc/schema/query.h"

namespace rowan::nbd {

struct Request {
  uint16_t flags = 0;
  Command command{};
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
};

// After an error the stream has no known message boundary, so the connection must be closed.
Result<Request> ParseRequest(std::string_view header);
// An error fails only `request`; the connection stays usable.
Status ValidateRequest(const Request& request, const NegotiatedSettings& settings);

// `data` is the payload of a read, and empty for any other command.
BufferList EncodeSuccess(const Request& request, const NegotiatedSettings& settings, const BufferList& data = {});
BufferList EncodeFailure(const Request& request, const NegotiatedSettings& settings, const Status& status);
// The reply may describe only a prefix of the request's range, as the protocol allows.
BufferList EncodeBlockStatus(const Request& request, const DataRanges& data);

}  // namespace rowan::nbd
