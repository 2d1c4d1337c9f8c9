#include "transfer/nfs4_acl.h"

#include <endian.h>

#include <algorithm>
#include <cstdint>
#include <optional>

namespace rowan {
namespace {

constexpr uint32_t kAccessDeniedType = 1;  // Higher types only audit.

std::optional<uint32_t> TakeNumber(std::string_view& bytes) {
  uint32_t number = 0;
  if (bytes.size() < sizeof(number)) return std::nullopt;
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&number), sizeof(number)));
  return be32toh(number);
}

}  // namespace

Status CheckNfs4AclMatchesMode(std::string_view acl) {
  const Status truncated = MakeError(ErrorCode::kInvalidArgument, "xattr {:?} is truncated", kNfs4AclName);
  const std::optional<uint32_t> entry_count = TakeNumber(acl);
  if (!entry_count) return truncated;
  for (uint32_t index = 0; index < *entry_count; ++index) {
    const std::optional<uint32_t> type = TakeNumber(acl);
    acl.remove_prefix(std::min<size_t>(acl.size(), 2 * sizeof(uint32_t)));  // The flags and the access mask.
    const std::optional<uint32_t> name_bytes = TakeNumber(acl);
    if (!type || !name_bytes || *name_bytes > acl.size()) return truncated;
    const std::string_view principal = acl.substr(0, *name_bytes);
    acl.remove_prefix(std::min<size_t>(acl.size(), (*name_bytes + 3) / 4 * 4));
    if (*type > kAccessDeniedType || principal == "OWNER@" || principal == "GROUP@" || principal == "EVERYONE@") {
      continue;
    }
    return MakeError(ErrorCode::kNotSupported,
                     "its NFSv4 ACL has an entry for {:?}, which a volume cannot enforce: copy it without that ACL, as "
                     "from an NFSv3 mount, and set a POSIX ACL with setfacl",
                     principal);
  }
  return {};
}

}  // namespace rowan
