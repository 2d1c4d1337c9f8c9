#include "nbd/transmission.h"

#include <algorithm>

namespace rowan::nbd {
namespace {

std::optional<uint16_t> GetAllowedFlags(Command command, const NegotiatedSettings& settings) {
  switch (command) {
    case Command::kRead:
      return kCommandFua | (settings.has_structured_replies ? kCommandDontFragment : 0);
    case Command::kWrite:
    case Command::kDisconnect:
    case Command::kFlush:
    case Command::kTrim:
      return kCommandFua;
    case Command::kWriteZeroes:
      return kCommandFua | kCommandNoHole | kCommandFastZero;
    case Command::kBlockStatus:
      return kCommandFua | kCommandOneExtent;
  }
  return std::nullopt;
}

Error ConvertToError(ErrorCode code) {
  switch (ConvertToErrno(code)) {
    case EPERM:
    case EACCES:
    case EROFS:
      return Error::kNotPermitted;
    case EINVAL:
      return Error::kInvalid;
    case ENOTSUP:
      return Error::kNotSupported;
    case EINTR:
      return Error::kShutdown;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return Error::kNoSpace;
    default:
      return Error::kIo;
  }
}

// Every structured reply is a single chunk. `data_size` more bytes follow `payload`.
Buffer EncodeChunk(const Request& request, Chunk type, std::string_view payload, size_t data_size = 0) {
  return Buffer::Copy(Pack(kStructuredReplyMagic, kChunkDone, type, request.cookie,
                           static_cast<uint32_t>(payload.size() + data_size), payload));
}

Buffer EncodeSimpleReply(const Request& request, Error error) {
  return Buffer::Copy(Pack(kSimpleReplyMagic, error, request.cookie));
}

}  // namespace

Result<Request> ParseRequest(std::string_view header) {
  Unpacker fields(header);
  if (const auto magic = fields.Read<uint32_t>(); magic != kRequestMagic) {
    return MakeError(ErrorCode::kInvalidArgument, "request has magic {:#x}", magic);
  }
  return Request{fields.Read<uint16_t>(), fields.Read<Command>(), fields.Read<uint64_t>(), fields.Read<uint64_t>(),
                 fields.Read<uint32_t>()};
}

Status ValidateRequest(const Request& request, const NegotiatedSettings& settings) {
  const Command command = request.command;
  const auto allowed_flags = GetAllowedFlags(command, settings);
  if (!allowed_flags || (request.flags & ~*allowed_flags) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "command {} with flags {:#x} is not supported",
                     static_cast<uint16_t>(command), request.flags);
  }
  if (command == Command::kFlush) return {};
  const bool is_write = command == Command::kWrite || command == Command::kWriteZeroes;
  if (settings.is_read_only && (is_write || command == Command::kTrim)) {
    return MakeError(ErrorCode::kReadOnly, "the export is read-only");
  }
  if ((command == Command::kRead || command == Command::kWrite) && request.length > kMaxPayloadBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "length {} exceeds {}", request.length, kMaxPayloadBytes);
  }
  if (request.offset > settings.size || request.length > settings.size - request.offset) {
    return MakeError(is_write ? ErrorCode::kNoSpace : ErrorCode::kInvalidArgument,
                     "length {} at offset {} exceeds the export's size {}", request.length, request.offset,
                     settings.size);
  }
  if ((request.flags & kCommandNoHole) != 0 && (request.flags & kCommandFastZero) != 0) {
    return MakeError(ErrorCode::kNotSupported, "zeroing without a hole is no faster than a write");
  }
  if (command == Command::kBlockStatus && (!settings.has_allocation_context || request.length == 0)) {
    return MakeError(ErrorCode::kInvalidArgument, "block status needs a metadata context and a length above 0");
  }
  return {};
}

BufferList EncodeSuccess(const Request& request, const NegotiatedSettings& settings, const BufferList& data) {
  BufferList reply;
  if (request.command != Command::kRead || !settings.has_structured_replies) {
    reply = EncodeSimpleReply(request, Error::kNone);
  } else if (data.empty()) {
    reply = EncodeChunk(request, Chunk::kNone, {});
  } else {
    reply = EncodeChunk(request, Chunk::kData, Pack(request.offset), data.size());
  }
  reply.Append(data);
  return reply;
}

BufferList EncodeFailure(const Request& request, const NegotiatedSettings& settings, const Status& status) {
  const Error error = ConvertToError(status.code);
  if (!settings.has_structured_replies) return EncodeSimpleReply(request, error);
  const std::string message = status.ToString().substr(0, kMaxStringBytes);
  return EncodeChunk(request, Chunk::kError, Pack(error, static_cast<uint16_t>(message.size()), message));
}

BufferList EncodeBlockStatus(const Request& request, const DataRanges& data) {
  const uint64_t request_end = request.offset + request.length;
  std::string payload = Pack(kAllocationContextId);
  uint64_t position = request.offset;
  const auto add_extent = [&](uint64_t end_offset, uint32_t state) {
    end_offset = std::min(end_offset, request_end);
    if (end_offset <= position || (position > request.offset && (request.flags & kCommandOneExtent) != 0)) return;
    payload += Pack(static_cast<uint32_t>(end_offset - position), state);
    position = end_offset;
  };
  for (const ByteRange& range : data.ranges) {
    add_extent(range.offset, kStateHoleAndZero);
    add_extent(range.offset + range.length, 0);
  }
  add_extent(data.end_offset, kStateHoleAndZero);
  if (position == request.offset) add_extent(request_end, 0);  // A reply needs one extent, and "data" is always safe.
  return EncodeChunk(request, Chunk::kBlockStatus, payload);
}

}  // namespace rowan::nbd
