#include "nbd/negotiation.h"

namespace rowan::nbd {
namespace {

constexpr size_t kExportNamePaddingBytes = 124;

std::string EncodeReply(Option option, OptionReply type, std::string_view payload = {}) {
  return Pack(kOptionReplyMagic, option, type, static_cast<uint32_t>(payload.size()), payload);
}

std::string EncodeAcknowledgement(Option option) { return EncodeReply(option, OptionReply::kAcknowledge); }

std::string EncodeMalformedError(Option option) {
  return EncodeReply(option, OptionReply::kInvalid, "the option's length does not match its fields");
}

std::string DescribeUnknownExport(std::string_view requested_name, std::string_view name) {
  return fmt::format("export {:?} does not exist: this socket serves {:?}", requested_name.substr(0, 256), name);
}

}  // namespace

Result<OptionHeader> ParseOptionHeader(std::string_view bytes) {
  Unpacker fields(bytes);
  if (const auto magic = fields.Read<uint64_t>(); magic != kOptionMagic) {
    return MakeError(ErrorCode::kInvalidArgument, "option has magic {:#x}", magic);
  }
  const OptionHeader header{fields.Read<Option>(), fields.Read<uint32_t>()};
  if (header.length > kMaxOptionBytes) {
    return MakeError(ErrorCode::kTooLarge, "option length {} exceeds {}", header.length, kMaxOptionBytes);
  }
  return header;
}

Negotiation::Negotiation(Export served)
    : name_(std::move(served.name)), settings_{.size = served.size, .is_read_only = served.is_read_only} {}

std::string Negotiation::EncodeGreeting() {
  return Pack(kGreetingMagic, kOptionMagic, uint16_t{kHandshakeFixedNewstyle | kHandshakeNoZeroes});
}

Status Negotiation::AcceptClientFlags(uint32_t flags) {
  if ((flags & ~uint32_t{kHandshakeFixedNewstyle | kHandshakeNoZeroes}) != 0) {
    return MakeError(ErrorCode::kNotSupported, "client flags {:#x} have unknown bits", flags);
  }
  omits_zeroes_ = (flags & kHandshakeNoZeroes) != 0;
  return {};
}

// Multi-conn, FLUSH and FUA need no extra work: no connection has its own cache, and every reply follows its commit.
uint16_t Negotiation::GetExportFlags() const {
  constexpr uint16_t kWriteFlags = kExportFua | kExportTrim | kExportWriteZeroes | kExportFastZero;
  return kExportHasFlags | kExportFlush | kExportMultiConnection |
         (settings_.is_read_only ? kExportReadOnly : kWriteFlags) |
         (settings_.has_structured_replies ? kExportDontFragment : 0);
}

Result<std::string> Negotiation::HandleOption(Option option, std::string_view payload) {
  switch (option) {
    case Option::kExportName:
      // This option has no error reply.
      if (!IsExportName(payload)) return Status{ErrorCode::kNotFound, DescribeUnknownExport(payload, name_)};
      state_ = State::kTransmitting;
      return Pack(settings_.size, GetExportFlags(), std::string(omits_zeroes_ ? 0 : kExportNamePaddingBytes, '\0'));
    case Option::kAbort:
      state_ = State::kAborted;
      return EncodeAcknowledgement(option);
    case Option::kList:
      if (!payload.empty()) return EncodeMalformedError(option);
      return EncodeReply(option, OptionReply::kServer, Pack(static_cast<uint32_t>(name_.size()), name_)) +
             EncodeAcknowledgement(option);
    case Option::kInfo:
    case Option::kGo:
      return HandleInfo(option, payload);
    case Option::kStructuredReply:
      if (!payload.empty()) return EncodeMalformedError(option);
      settings_.has_structured_replies = true;
      return EncodeAcknowledgement(option);
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      return HandleMetaContext(option, payload);
  }
  return EncodeReply(option, OptionReply::kUnsupported);
}

// The block sizes restrict nothing, so they are sent whether or not the client has asked for them.
std::string Negotiation::HandleInfo(Option option, std::string_view payload) {
  Unpacker fields(payload);
  const std::string_view name = fields.ReadString();
  bool requests_name = false;
  for (auto count = fields.Read<uint16_t>(); count > 0 && fields.is_valid(); --count) {
    if (fields.Read<InfoType>() == InfoType::kName) requests_name = true;
  }
  if (!fields.is_complete()) return EncodeMalformedError(option);
  if (!IsExportName(name)) return EncodeReply(option, OptionReply::kUnknownExport, DescribeUnknownExport(name, name_));
  if (option == Option::kGo) state_ = State::kTransmitting;
  const auto encode_info = [option](const auto&... info) {
    return EncodeReply(option, OptionReply::kInfo, Pack(info...));
  };
  return encode_info(InfoType::kExport, settings_.size, GetExportFlags()) +
         encode_info(InfoType::kBlockSize, uint32_t{1}, kPreferredBlockBytes, kMaxPayloadBytes) +
         (requests_name ? encode_info(InfoType::kName, name_) : "") + EncodeAcknowledgement(option);
}

std::string Negotiation::HandleMetaContext(Option option, std::string_view payload) {
  const bool is_list = option == Option::kListMetaContext;
  if (!is_list) settings_.has_allocation_context = false;  // Also if this selection fails.
  Unpacker fields(payload);
  const std::string_view name = fields.ReadString();
  auto query_count = fields.Read<uint32_t>();
  bool is_matched = is_list && query_count == 0;
  for (; query_count > 0 && fields.is_valid(); --query_count) {
    const std::string_view query = fields.ReadString();
    if (query == kAllocationContextName || (is_list && query == "base:")) is_matched = true;
  }
  if (!fields.is_complete()) return EncodeMalformedError(option);
  if (!is_list && !settings_.has_structured_replies) {
    return EncodeReply(option, OptionReply::kInvalid, "metadata contexts need structured replies");
  }
  if (!IsExportName(name)) return EncodeReply(option, OptionReply::kUnknownExport, DescribeUnknownExport(name, name_));
  if (!is_matched) return EncodeAcknowledgement(option);
  if (!is_list) settings_.has_allocation_context = true;
  return EncodeReply(option, OptionReply::kMetaContext,
                     Pack(is_list ? 0 : kAllocationContextId, kAllocationContextName)) +
         EncodeAcknowledgement(option);
}

}  // namespace rowan::nbd
