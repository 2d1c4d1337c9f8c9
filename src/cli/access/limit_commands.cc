#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/common/user_names.h"
#include "cluster/name_rules.h"
#include "cluster/topology_change.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/rate_limit_names.h"

namespace rowan {
namespace {

// Returns "client", "host" or "user", and the rest of `key`.
std::pair<std::string, std::string> SplitKey(const std::string& key) {
  const size_t colon = key.find(':');
  if (colon == std::string::npos) return {"client", key};
  return {key.substr(0, colon), key.substr(colon + 1)};
}

// Such as: client farm, each host, user render.
std::string DescribeKey(const std::string& key) {
  const auto [kind, name] = SplitKey(key);
  if (name == kDefaultLimitSuffix) return "each " + kind;
  const Result<uint64_t> user_id = ParseCount(name, UINT32_MAX);
  return fmt::format("{} {}", kind,
                     kind == "user" && user_id.ok() ? GetUserName(static_cast<uint32_t>(*user_id)) : name);
}

Json ConvertToJson(const std::string& key, const RateLimit& limit) {
  const auto convert_rate = [](uint64_t rate) { return rate == 0 ? Json() : Json(rate); };
  const auto [kind, name] = SplitKey(key);
  return {{kind, name},
          {"requests_per_second", convert_rate(limit.requests_per_second)},
          {"bytes_per_second", convert_rate(limit.bytes_per_second)}};
}

std::string FormatLimits(const RateLimits& limits) {
  Table table{{"LIMIT OF", "REQUESTS/S", "BYTES/S"}};
  for (const auto& [key, limit] : limits) {
    table.push_back({DescribeKey(key),
                     limit.requests_per_second == 0 ? "unlimited" : std::to_string(limit.requests_per_second),
                     limit.bytes_per_second == 0 ? "unlimited" : FormatSize(limit.bytes_per_second)});
  }
  return FormatTable(table);
}

Status SetLimit(AdminClient& admin, const std::string& key, const RateLimit& limit) {
  return admin.CallCatalog(SetRateLimitRequest{admin.CreateRequestId(), key, limit}).status();
}

struct NameArguments {
  std::string client_name;
  std::string host_name;
  std::string user;

  void Declare(Command& command) {
    command.AddParameter("[NAME]", client_name, "The name in a client's certificate, for all its hosts together");
    command.AddParameter("--host HOST", host_name, "A host, as `rowan top` names it; '*' is the default of each host");
    command.AddParameter("--user USER", user,
                         "A user name or id, on all hosts together; '*' is the default of each user");
  }

  Result<std::string> MakeKey() const {
    if (std::ranges::count(std::array{client_name, host_name, user}, "") != 2) {
      return MakeError(ErrorCode::kInvalidArgument, "pass exactly one of NAME, --host and --user");
    }
    if (!client_name.empty()) {
      ROWAN_RETURN_IF_ERROR(ValidateName("client", client_name));
      return client_name;
    }
    if (!host_name.empty()) return fmt::format("{}{}", kHostLimitPrefix, host_name);
    if (user == kDefaultLimitSuffix) return fmt::format("{}{}", kUserLimitPrefix, user);
    ROWAN_ASSIGN_OR_RETURN(const uint32_t user_id, ParseUserId(user));
    return fmt::format("{}{}", kUserLimitPrefix, user_id);
  }
};

struct SetArguments : NameArguments {
  std::optional<uint64_t> request_rate;
  std::optional<ByteSize> byte_rate;

  void Declare(Command& command) {
    NameArguments::Declare(command);
    command.AddParameter("--requests COUNT", request_rate, "Per second, at least 10 (default: unlimited)");
    command.AddParameter("--bytes SIZE", byte_rate, "Read and written per second, at least 1M (default: unlimited)");
  }
};

Status RunSet(const GlobalOptions& options, const SetArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const std::string name, arguments.MakeKey());
  const RateLimit limit{arguments.request_rate.value_or(0), arguments.byte_rate.value_or(ByteSize()).bytes};
  if (arguments.request_rate == 0 || (arguments.byte_rate && limit.bytes_per_second == 0)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a rate must not be 0; use `rowan limit remove` or `rowan access revoke`");
  }
  if (limit == RateLimit()) return MakeError(ErrorCode::kInvalidArgument, "pass --requests, --bytes or both");
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_RETURN_IF_ERROR(SetLimit(*admin, name, limit));
  std::string text = FormatLimits({{name, limit}});
  if (name == arguments.client_name && std::ranges::count(admin->topology().grants, name, &Grant::client_name) == 0) {
    text += fmt::format("\nNo grant names {}; `rowan top` shows the names in use.", name);
  }
  PrintResult(options, ConvertToJson(name, limit), text);
  return {};
}

Status RunRemove(const GlobalOptions& options, const NameArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const std::string key, arguments.MakeKey());
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_RETURN_IF_ERROR(SetLimit(*admin, key, {}));
  PrintResult(options, ConvertToJson(key, {}), fmt::format("Removed the rate limit of {}.", DescribeKey(key)));
  return {};
}

Status RunList(const GlobalOptions& options, const NoArguments& /*arguments*/) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  const RateLimits& limits = admin->topology().rate_limits;
  Json json = Json::array();
  for (const auto& [name, limit] : limits) json.push_back(ConvertToJson(name, limit));
  PrintResult(options, json, FormatLimits(limits));
  return {};
}

}  // namespace

void AddLimitCommands(Command& root) {
  Command& group = root.AddGroup("limit", "Limit the rate of a client name, a host or a user");
  group.AddCommand("set", "Set or replace a limit", RunSet);
  group.AddCommand("remove", "Remove a limit", RunRemove);
  group.AddCommand("list", "List the limits", RunList);
}

}  // namespace rowan
