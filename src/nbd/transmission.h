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
// An error is the reply to that request alone.
Status ValidateRequest(const Request& request, const NegotiatedSettings& settings);

// `data` is that of a read.
BufferList EncodeSuccess(const Request& request, const NegotiatedSettings& settings, const BufferList& data = {});
BufferList EncodeFailure(const Request& request, const NegotiatedSettings& settings, const Status& status);
// Describes a prefix of the request's range.
BufferList EncodeBlockStatus(const Request& request, const DataRanges& data);

}  // namespace rowan::nbd
