#include <nlohmann/json.hpp>

#include "admin/admin_session.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cluster/topology_change.h"
#include "rpc/schema/catalog_admin.h"

namespace rowan {
namespace {

Json ConvertToJson(const std::string& client_name, const RateLimit& limit) {
  const auto convert_rate = [](uint64_t rate) { return rate == 0 ? Json() : Json(rate); };
  return {{"client", client_name},
          {"requests_per_second", convert_rate(limit.requests_per_second)},
          {"bytes_per_second", convert_rate(limit.bytes_per_second)}};
}

std::string FormatLimits(const RateLimits& limits) {
  Table table{{"CLIENT", "REQUESTS/S", "BYTES/S"}};
  for (const auto& [name, limit] : limits) {
    table.push_back({name, limit.requests_per_second == 0 ? "unlimited" : std::to_string(limit.requests_per_second),
                     limit.bytes_per_second == 0 ? "unlimited" : FormatSize(limit.bytes_per_second)});
  }
  return FormatTable(table);
}

Status SetLimit(AdminSession& session, const std::string& client_name, const RateLimit& limit) {
  return session.CallCatalog(SetRateLimitRequest{session.CreateRequestId(), client_name, limit}).status();
}

struct NameArguments {
  std::string client_name;

  void Declare(Command& command) { command.AddParameter("NAME", client_name, "The name in the client's certificate"); }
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
  const std::string& name = arguments.client_name;
  const RateLimit limit{arguments.request_rate.value_or(0), arguments.byte_rate.value_or(ByteSize()).bytes};
  if (arguments.request_rate == 0 || (arguments.byte_rate && limit.bytes_per_second == 0)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a rate must not be 0; use `rowan limit remove` or `rowan access revoke`");
  }
  if (limit == RateLimit()) return MakeError(ErrorCode::kInvalidArgument, "pass --requests, --bytes or both");
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_RETURN_IF_ERROR(SetLimit(*session, name, limit));
  std::string text = FormatLimits({{name, limit}});
  if (std::ranges::count(session->topology().grants, name, &Grant::client_name) == 0) {
    text += fmt::format("\nNo grant names {}; `rowan top` shows the names in use.", name);
  }
  PrintResult(options, ConvertToJson(name, limit), text);
  return {};
}

Status RunRemove(const GlobalOptions& options, const NameArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  ROWAN_RETURN_IF_ERROR(SetLimit(*session, arguments.client_name, {}));
  PrintResult(options, ConvertToJson(arguments.client_name, {}),
              fmt::format("Removed the rate limit of {}.", arguments.client_name));
  return {};
}

Status RunList(const GlobalOptions& options, const NoArguments& /*arguments*/) {
  ROWAN_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(options));
  const RateLimits& limits = session->topology().rate_limits;
  Json json = Json::array();
  for (const auto& [name, limit] : limits) json.push_back(ConvertToJson(name, limit));
  PrintResult(options, json, FormatLimits(limits));
  return {};
}

}  // namespace

void AddLimitCommands(Command& root) {
  Command& group = root.AddGroup("limit", "Limit the rate of a client name");
  group.AddCommand("set", "Limit all hosts of a client name together; replaces its earlier limit", RunSet);
  group.AddCommand("remove", "Remove a client name's limit", RunRemove);
  group.AddCommand("list", "List the limits", RunList);
}

}  // namespace rowan
