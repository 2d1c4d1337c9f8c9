// The NBD wire format (doc/proto.md of NetworkBlockDevice/nbd), as far as Rowan implements it. Integers are big-endian.
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/units.h"

namespace rowan::nbd {

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr uint16_t kHandshakeFixedNewstyle = 1 << 0;
inline constexpr uint16_t kHandshakeNoZeroes = 1 << 1;

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  kAcknowledge = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kUnsupported = 0x80000001,
  kInvalid = 0x80000003,
  kUnknownExport = 0x80000006,
};

enum class InfoType : uint16_t { kExport = 0, kName = 1, kBlockSize = 3 };

inline constexpr uint16_t kExportHasFlags = 1 << 0;
inline constexpr uint16_t kExportReadOnly = 1 << 1;
inline constexpr uint16_t kExportFlush = 1 << 2;
inline constexpr uint16_t kExportFua = 1 << 3;
inline constexpr uint16_t kExportTrim = 1 << 5;
inline constexpr uint16_t kExportWriteZeroes = 1 << 6;
inline constexpr uint16_t kExportDontFragment = 1 << 7;
inline constexpr uint16_t kExportMultiConnection = 1 << 8;
inline constexpr uint16_t kExportFastZero = 1 << 11;

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline constexpr uint16_t kCommandFua = 1 << 0;
inline constexpr uint16_t kCommandNoHole = 1 << 1;
inline constexpr uint16_t kCommandDontFragment = 1 << 2;
inline constexpr uint16_t kCommandOneExtent = 1 << 3;
inline constexpr uint16_t kCommandFastZero = 1 << 4;

enum class Chunk : uint16_t { kNone = 0, kData = 1, kBlockStatus = 5, kError = 0x8001 };
inline constexpr uint16_t kChunkDone = 1 << 0;

enum class Error : uint32_t {
  kNone = 0,
  kNotPermitted = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kNotSupported = 95,
  kShutdown = 108
};

inline constexpr std::string_view kAllocationContextName = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr uint32_t kStateHoleAndZero = 3;

inline constexpr size_t kOptionHeaderBytes = 16;
inline constexpr size_t kRequestHeaderBytes = 28;
inline constexpr size_t kMaxOptionBytes = 64 * kKiB;
inline constexpr size_t kMaxStringBytes = 4096;
inline constexpr uint32_t kPreferredBlockBytes = 4 * kKiB;
inline constexpr uint32_t kMaxPayloadBytes = 32 * kMiB;

// Concatenates integers, enumerators and strings.
template <typename... Fields>
std::string Pack(const Fields&... fields) {
  std::string bytes;
  const auto append = [&bytes]<typename T>(const T& field) {
    if constexpr (std::is_convertible_v<T, std::string_view>) {
      bytes.append(field);
    } else {
      const T reversed = boost::endian::native_to_big(field);
      bytes.append(reinterpret_cast<const char*>(&reversed), sizeof(T));
    }
  };
  (append(fields), ...);
  return bytes;
}

// Reads fields in order. Past the end it returns zeros and empty strings, and becomes invalid.
class Unpacker {
 public:
  explicit Unpacker(std::string_view bytes) : bytes_(bytes) {}

  std::string_view ReadBytes(size_t size) {
    if (size > bytes_.size()) is_valid_ = false;
    if (!is_valid_) return {};
    const std::string_view taken = bytes_.substr(0, size);
    bytes_.remove_prefix(size);
    return taken;
  }
  template <typename T>
  T Read() {
    T value{};
    ReadBytes(sizeof(T)).copy(reinterpret_cast<char*>(&value), sizeof(T));
    return boost::endian::big_to_native(value);
  }
  std::string_view ReadString() { return ReadBytes(Read<uint32_t>()); }

  bool is_valid() const { return is_valid_; }
  // True if exactly all of the input has been read.
  bool is_complete() const { return is_valid_ && bytes_.empty(); }

 private:
  std::string_view bytes_;
  bool is_valid_ = true;
};

}  // namespace rowan::nbd
