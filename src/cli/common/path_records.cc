#include "cli/common/path_records.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "rpc/schema/audit.h"

namespace rowan {

Result<std::string> NormalizePath(const std::string& path) {
  if (path.empty()) return MakeError(ErrorCode::kInvalidArgument, "--path is empty; \"/\" is the whole volume");
  std::string normalized;
  for (const absl::string_view part : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    if (part == "..") return MakeError(ErrorCode::kInvalidArgument, "--path {:?} must not contain \"..\"", path);
    if (part != ".") normalized.append("/").append(part.data(), part.size());
  }
  if (normalized.size() <= kMaxAuditPathBytes) return normalized;
  return MakeError(ErrorCode::kInvalidArgument, "--path has {} bytes, but the limit is {}", normalized.size(),
                   kMaxAuditPathBytes);
}

void AddPath(Json& object, const std::string& key, const std::string& path) {
  object[key] = path;
  if (std::ranges::any_of(path, [](unsigned char byte) { return byte >= 0x80; })) {
    object[key + "_hex"] = absl::BytesToHexString(path);
  }
}

std::string SerializeJson(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

}  // namespace rowan
