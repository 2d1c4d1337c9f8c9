#include "client/transactions/view_name.h"

#include <charconv>

namespace rowan {
namespace {

constexpr std::string_view kPrefix = ".transaction-";

}  // namespace

std::string FormatViewName(TransactionId id) { return fmt::format("{}{}", kPrefix, id); }

std::optional<TransactionId> ParseViewName(std::string_view name) {
  if (!name.starts_with(kPrefix)) return std::nullopt;
  uint64_t number = 0;
  std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
  const TransactionId id(number);
  return id && FormatViewName(id) == name ? std::optional(id) : std::nullopt;
}

}  // namespace rowan
