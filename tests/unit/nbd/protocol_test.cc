// Expected bytes are spelled out from the specification, not built from the constants under test.
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <random>

#include "nbd/transmission.h"

namespace rowan::nbd {
namespace {

constexpr uint64_t kSize = 64 * kMiB;
constexpr NegotiatedSettings kSimple{.size = kSize};
constexpr NegotiatedSettings kStructured{.size = kSize, .has_structured_replies = true, .has_allocation_context = true};

std::string DecodeHex(const std::string& text) {
  return absl::HexStringToBytes(absl::StrReplaceAll(text, {{" ", ""}}));
}
std::string Flatten(const BufferList& list) { return std::string(list.Flatten().view()); }
std::string PackString(std::string_view text) { return Pack(static_cast<uint32_t>(text.size()), text); }
Negotiation StartNegotiation() { return Negotiation({.name = "disk", .size = kSize}); }

// Fails the test unless `bytes` is a sequence of whole replies to `option`.
std::vector<OptionReply> ParseReplyTypes(Option option, std::string_view bytes) {
  std::vector<OptionReply> types;
  for (Unpacker fields(bytes); !fields.is_complete();) {
    EXPECT_EQ(fields.Read<uint64_t>(), 0x3e889045565a9U);
    EXPECT_EQ(fields.Read<Option>(), option);
    types.push_back(fields.Read<OptionReply>());
    fields.ReadString();
    if (!fields.is_valid()) {
      ADD_FAILURE() << "truncated reply";
      break;
    }
  }
  return types;
}

OptionReply GetFirstReplyType(Negotiation& negotiation, Option option, std::string_view payload) {
  return ParseReplyTypes(option, *negotiation.HandleOption(option, payload)).at(0);
}

TEST(NegotiationTest, GreetsWithFixedNewstyle) {
  EXPECT_EQ(Negotiation::EncodeGreeting(), "NBDMAGICIHAVEOPT" + DecodeHex("0003"));
  EXPECT_TRUE(StartNegotiation().AcceptClientFlags(3).ok());
  EXPECT_FALSE(StartNegotiation().AcceptClientFlags(7).ok());
}

TEST(NegotiationTest, GoSendsSizeFlagsAndBlockSizes) {
  Negotiation negotiation = StartNegotiation();
  EXPECT_EQ(*negotiation.HandleOption(Option::kGo, DecodeHex("00000000 0000")),
            DecodeHex("0003e889045565a9 00000007 00000003 0000000c 0000 0000000004000000 096d"
                      "0003e889045565a9 00000007 00000003 0000000e 0003 00000001 00001000 02000000"
                      "0003e889045565a9 00000007 00000001 00000000"));
  EXPECT_EQ(negotiation.state(), Negotiation::State::kTransmitting);
}

TEST(NegotiationTest, ExportNameIsPaddedUnlessTheClientDeclines) {
  Negotiation negotiation = StartNegotiation();
  EXPECT_EQ(negotiation.HandleOption(Option::kExportName, "disk")->size(), 134);
  ASSERT_TRUE(negotiation.AcceptClientFlags(3).ok());
  EXPECT_EQ(negotiation.HandleOption(Option::kExportName, "")->size(), 10);
  EXPECT_EQ(negotiation.HandleOption(Option::kExportName, "other").code(), ErrorCode::kNotFound);
}

TEST(NegotiationTest, RefusedOptionsLeaveTheNegotiationOpen) {
  Negotiation negotiation = StartNegotiation();
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kGo, PackString("other") + DecodeHex("0000")),
            OptionReply::kUnknownExport);
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kGo, DecodeHex("ffffffff 0000")), OptionReply::kInvalid);
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kList, "x"), OptionReply::kInvalid);
  EXPECT_EQ(GetFirstReplyType(negotiation, Option{5}, ""), OptionReply::kUnsupported);
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kInfo, DecodeHex("00000000 0000")), OptionReply::kInfo);
  EXPECT_EQ(negotiation.state(), Negotiation::State::kNegotiating);
}

TEST(NegotiationTest, ContextNeedsStructuredRepliesAndIsReplacedByEachSelection) {
  Negotiation negotiation = StartNegotiation();
  const auto make_query = [](std::string_view query) { return Pack(PackString(""), uint32_t{1}, PackString(query)); };
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kSetMetaContext, make_query("base:allocation")),
            OptionReply::kInvalid);
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kStructuredReply, ""), OptionReply::kAcknowledge);
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kListMetaContext, make_query("base:")), OptionReply::kMetaContext);
  EXPECT_FALSE(negotiation.settings().has_allocation_context);
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kSetMetaContext, make_query("base:allocation")),
            OptionReply::kMetaContext);
  EXPECT_TRUE(negotiation.settings().has_allocation_context);
  EXPECT_EQ(GetFirstReplyType(negotiation, Option::kSetMetaContext, make_query("base:")), OptionReply::kAcknowledge);
  EXPECT_FALSE(negotiation.settings().has_allocation_context);
}

TEST(NegotiationTest, OversizedOptionClosesTheConnection) {
  EXPECT_TRUE(ParseOptionHeader("IHAVEOPT" + DecodeHex("00000007 00010000")).ok());
  EXPECT_EQ(ParseOptionHeader("IHAVEOPT" + DecodeHex("00000007 00010001")).code(), ErrorCode::kTooLarge);
  EXPECT_FALSE(ParseOptionHeader("IHAVEOPX" + DecodeHex("00000007 00000000")).ok());
}

TEST(TransmissionTest, ParsesARequest) {
  const auto request = ParseRequest(DecodeHex("25609513 0001 0006 0102030405060708 0000000100000000 00001000"));
  EXPECT_EQ(request->flags, kCommandFua);
  EXPECT_EQ(request->command, Command::kWriteZeroes);
  EXPECT_EQ(request->cookie, 0x0102030405060708U);
  EXPECT_EQ(request->offset, 4 * kGiB);
  EXPECT_EQ(request->length, 4096);
  EXPECT_FALSE(ParseRequest(std::string(kRequestHeaderBytes, 'x')).ok());
}

TEST(TransmissionTest, ValidatesRangesFlagsAndAccess) {
  const auto validate = [](Command command, uint64_t offset, uint32_t length,
                           const NegotiatedSettings& settings = kSimple) {
    return ValidateRequest({.command = command, .offset = offset, .length = length}, settings).code;
  };
  EXPECT_EQ(validate(Command::kRead, kSize - 1, 1), ErrorCode::kOk);
  EXPECT_EQ(validate(Command::kRead, kSize, 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(validate(Command::kWrite, UINT64_MAX, 2), ErrorCode::kNoSpace);
  EXPECT_EQ(validate(Command::kRead, 0, kMaxPayloadBytes + 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(validate(Command::kTrim, 0, kSize), ErrorCode::kOk);
  EXPECT_EQ(validate(Command::kTrim, 0, 1, {.size = kSize, .is_read_only = true}), ErrorCode::kReadOnly);
  EXPECT_EQ(validate(Command::kBlockStatus, 0, 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(validate(Command{99}, 0, 1), ErrorCode::kInvalidArgument);
  EXPECT_FALSE(ValidateRequest({.flags = kCommandNoHole, .command = Command::kWrite}, kSimple).ok());
  EXPECT_TRUE(ValidateRequest({.flags = kCommandFua, .command = Command::kRead}, kSimple).ok());
}

TEST(TransmissionTest, EncodesReplies) {
  const Request read{.command = Command::kRead, .cookie = 9, .offset = 16, .length = 2};
  EXPECT_EQ(Flatten(EncodeSuccess(read, kSimple, Buffer::Copy("ab"))),
            DecodeHex("67446698 00000000 0000000000000009 6162"));
  EXPECT_EQ(Flatten(EncodeSuccess(read, kStructured, Buffer::Copy("ab"))),
            DecodeHex("668e33ef 0001 0001 0000000000000009 0000000a 0000000000000010 6162"));
  EXPECT_EQ(Flatten(EncodeFailure(read, kSimple, MakeError(ErrorCode::kQuotaExceeded))),
            DecodeHex("67446698 0000001c 0000000000000009"));
  EXPECT_EQ(Flatten(EncodeFailure(read, kStructured, MakeError(ErrorCode::kFenced, "a"))),
            DecodeHex("668e33ef 0001 8001 0000000000000009 00000007 00000005 0001 61"));
}

TEST(TransmissionTest, BlockStatusAlternatesHolesAndData) {
  Request request{.command = Command::kBlockStatus, .offset = 16, .length = 256};
  const DataRanges data{.file_size = kSize, .ranges = {{32, 8}}, .end_offset = 64};
  EXPECT_EQ(Flatten(EncodeBlockStatus(request, data)).substr(16),
            DecodeHex("0000001c 00000001 00000010 00000003 00000008 00000000 00000018 00000003"));
  request.flags = kCommandOneExtent;
  EXPECT_EQ(Flatten(EncodeBlockStatus(request, data)).substr(16), DecodeHex("0000000c 00000001 00000010 00000003"));
}

std::string MutateBytes(std::string bytes, std::mt19937& random) {
  for (int count = random() % 4; count > 0 && !bytes.empty(); --count) {
    bytes[random() % bytes.size()] = random() % 3 - 1;
  }
  if (random() % 4 == 0) bytes.resize(random() % (bytes.size() + 8));
  return bytes;
}

TEST(FuzzTest, EveryOptionGetsWholeRepliesThatEndInAnAcknowledgementOrError) {
  const std::vector<std::string> payloads = {
      "", Pack(PackString("disk"), uint16_t{2}, InfoType::kName, InfoType::kBlockSize),
      Pack(PackString(""), uint32_t{2}, PackString("base:allocation"), PackString("qemu:dirty-bitmap:a"))};
  size_t context_count = 0;
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Negotiation negotiation = StartNegotiation();
    while (negotiation.state() == Negotiation::State::kNegotiating) {
      const auto option = static_cast<Option>(2 + random() % 11);
      const auto reply = negotiation.HandleOption(option, MutateBytes(payloads[random() % payloads.size()], random));
      const OptionReply last_type = ParseReplyTypes(option, *reply).back();
      ASSERT_TRUE(last_type == OptionReply::kAcknowledge || last_type >= OptionReply::kUnsupported);
      context_count += negotiation.settings().has_allocation_context;
    }
  }
  EXPECT_GT(context_count, 0);
}

TEST(FuzzTest, AcceptedRequestsStayWithinTheExport) {
  std::mt19937 random(1);
  size_t accepted_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    const std::string header = Pack(kRequestMagic, uint16_t{0}, static_cast<uint16_t>(random() % 8), uint64_t{1},
                                    uint64_t{random() % kSize}, static_cast<uint32_t>(random() % kSize));
    const auto request = ParseRequest(MutateBytes(header, random));
    if (!request.ok() || request->command == Command::kFlush || !ValidateRequest(*request, kStructured).ok()) continue;
    ++accepted_count;
    ASSERT_LE(request->offset, kSize);
    ASSERT_LE(request->offset + request->length, kSize);
    ASSERT_TRUE(request->command > Command::kWrite || request->length <= kMaxPayloadBytes);
  }
  EXPECT_GT(accepted_count, 1000);
}

}  // namespace
}  // namespace rowan::nbd
