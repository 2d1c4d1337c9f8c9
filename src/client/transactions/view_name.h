// The unlisted name of a transaction's view, which a live mount resolves in and above its directory.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "rpc/schema/transaction.h"

namespace rowan {

std::string FormatViewName(TransactionId id);
// Empty unless FormatViewName returns exactly `name` for some transaction.
std::optional<TransactionId> ParseViewName(std::string_view name);

}  // namespace rowan
