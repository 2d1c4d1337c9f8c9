// The signature with which a gateway lets one client read some ranges from one store (rpc/schema/direct_path.h).
#pragma once

#include "rpc/schema/direct_path.h"
#include "runtime/runtime.h"

namespace rowan {

std::string CreatePermitSecret(Runtime& runtime);

// HMAC-SHA256 of `client_name` and of all fields of `request` but the signature.
std::string SignPermit(std::string_view secret, const std::string& client_name, const ReadWithPermitRequest& request);
bool HasValidSignature(std::string_view secret, const std::string& client_name, const ReadWithPermitRequest& request);

}  // namespace rowan
