// The signature with which a gateway lets one client read some ranges from one store (rpc/schema/direct_path.h).
#pragma once

#include "rpc/schema/direct_path.h"

namespace rowan {

// From the system's secure source instead of the Runtime. No decision depends on its value, so simulations still
// repeat.
std::string CreatePermitSecret();

// HMAC-SHA256 of `client_name` and of all fields of `request` but the signature.
std::string SignPermit(std::string_view secret, const std::string& client_name, const ReadWithPermitRequest& request);
bool HasValidSignature(std::string_view secret, const std::string& client_name, const ReadWithPermitRequest& request);

}  // namespace rowan
