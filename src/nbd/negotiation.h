// The fixed newstyle handshake of one connection. It does no I/O.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "nbd/protocol.h"

namespace rowan::nbd {

struct Export {
  std::string name;
  uint64_t size = 0;
  bool is_read_only = false;
};

// The outcome of the handshake, which determines how requests are validated and replies are encoded.
struct NegotiatedSettings {
  uint64_t size = 0;
  bool is_read_only = false;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
};

struct OptionHeader {
  Option option{};
  uint32_t length = 0;
};

// An error from any of these functions means that the connection must be closed.
Result<OptionHeader> ParseOptionHeader(std::string_view bytes);

class Negotiation {
 public:
  enum class State : uint8_t { kNegotiating, kTransmitting, kAborted };

  explicit Negotiation(Export served);

  static std::string EncodeGreeting();
  Status AcceptClientFlags(uint32_t flags);
  // Returns the bytes to send.
  Result<std::string> HandleOption(Option option, std::string_view payload);

  State state() const { return state_; }
  const NegotiatedSettings& settings() const { return settings_; }

 private:
  bool IsExportName(std::string_view name) const { return name.empty() || name == name_; }
  uint16_t GetExportFlags() const;
  std::string HandleInfo(Option option, std::string_view payload);
  std::string HandleMetaContext(Option option, std::string_view payload);

  std::string name_;
  NegotiatedSettings settings_;
  bool omits_zeroes_ = false;
  State state_ = State::kNegotiating;
};

}  // namespace rowan::nbd
