#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/common/user_names.h"
#include "monitor/dashboard.h"
#include "monitor/load_details.h"
#include "monitor/status_json.h"

namespace rowan {
namespace {

constexpr Duration kMinInterval = 100ms;

struct TopArguments {
  Duration interval = 1s;
  size_t row_limit = 10;
  std::string order = "requests";
  bool is_one_shot = false;

  void Declare(Command& command) {
    command.AddParameter("--interval SECONDS", interval, "The time over which rates are measured (default 1)");
    command.AddParameter("--limit COUNT", row_limit, "The most rows in each table (default 10)");
    command.AddParameter("--sort ORDER", order, "requests (default) or bytes");
    command.AddFlag("--once", is_one_shot, "Print one interval and exit; implied by --json, or without a terminal");
  }
};

std::vector<std::string> FormatLoadRow(const std::string& name, const Json& load) {
  const auto format_count = [&](const char* key) { return fmt::format("{:.0f}", load[key].get<double>()); };
  // The name of a certificate, job or directory may contain control characters, which must not reach the terminal.
  const std::string quoted_name = fmt::format("{:?}", name);
  std::vector<std::string> row{quoted_name.size() == name.size() + 2 ? name : quoted_name,
                               format_count("reads_per_second"),
                               FormatSize(load["read_bytes_per_second"]),
                               format_count("writes_per_second"),
                               FormatSize(load["written_bytes_per_second"]),
                               format_count("metadata_requests_per_second"),
                               format_count("errors_per_second")};
  for (const char* key : {"read_p99_ms", "write_p99_ms"}) {
    if (load.contains(key)) {
      row.push_back(load[key].is_null() ? "-" : fmt::format("{:.2f} ms", load[key].get<double>()));
    }
  }
  return row;
}

// Adds the login name that this machine has for a numeric user id.
std::string FormatUser(const std::string& user_id) {
  const Result<uint64_t> id = ParseCount(user_id, UINT32_MAX);
  const std::string name = id.ok() ? GetUserName(static_cast<uint32_t>(*id)) : user_id;
  return name == user_id ? user_id : fmt::format("{} ({})", name, user_id);
}

std::string FormatLoad(const ClusterSample& sample, const Json& load, size_t row_limit) {
  Table table;
  const auto add_header = [&](const char* title, bool has_latency) {
    table.emplace_back();
    table.push_back({title, "READS/S", "READ/S", "WRITES/S", "WRITTEN/S", "METADATA/S", "ERRORS/S"});
    if (has_latency) table.back().insert(table.back().end(), {"READ P99", "WRITE P99"});
  };
  const auto add_rows = [&](const Json& rows) {
    for (size_t index = 0; index < std::min(rows.size(), row_limit); ++index) {
      table.push_back(FormatLoadRow(rows[index]["name"], rows[index]));
    }
  };
  add_header("SERVER", /*has_latency=*/true);
  table.push_back(FormatLoadRow("(all)", load["total"]));
  add_rows(load["servers"]);
  add_header("VOLUME", /*has_latency=*/false);
  add_rows(load["volumes"]);
  add_header("DIRECTORY", /*has_latency=*/false);
  add_rows(load["directories"]);
  add_header("JOB", /*has_latency=*/false);
  add_rows(load["jobs"]);
  add_header("CLIENT", /*has_latency=*/false);
  add_rows(load["clients"]);
  add_header("HOST", /*has_latency=*/false);
  add_rows(load["hosts"]);
  add_header("USER", /*has_latency=*/false);
  for (const Json& user : load["users"]) table.push_back(FormatLoadRow(FormatUser(user["name"]), user));
  const bool is_healthy = sample.catalog_error.ok() && sample.status.is_healthy;
  return fmt::format("{}  {}\n{}", FormatTime(sample.time),
                     is_healthy ? "The cluster is healthy." : "The cluster needs attention: see `rowan status`.",
                     FormatTable(table));
}

// Returns a sampler that has its first sample.
Result<std::unique_ptr<ClusterSampler>> StartSampler(AdminClient& admin) {
  std::vector<Address> addresses;
  for (const Endpoint& endpoint : admin.connection().config.catalog) addresses.push_back(endpoint.address);
  auto sampler = std::make_unique<ClusterSampler>(*admin.connection().rpc_client, std::move(addresses));
  admin.runtime().Run(sampler->Update());
  // An outage is displayed and polled again, but an error such as a refused certificate ends the command.
  const Status& error = sampler->sample().catalog_error;
  if (!error.ok() && !IsRetryable(error.code)) return error;
  return sampler;
}

Status RunTop(const GlobalOptions& options, const TopArguments& arguments) {
  if (arguments.interval < kMinInterval) {
    return MakeError(ErrorCode::kInvalidArgument, "--interval {:g} is below the minimum of {:g} s",
                     ConvertToSeconds(arguments.interval), ConvertToSeconds(kMinInterval));
  }
  if (arguments.order != "requests" && arguments.order != "bytes") {
    return MakeError(ErrorCode::kInvalidArgument, "--sort {:?} is neither requests nor bytes", arguments.order);
  }
  const LoadOrder order = arguments.order == "bytes" ? LoadOrder::kBytes : LoadOrder::kRequests;
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const auto sampler, StartSampler(*admin));
  const bool is_one_shot = arguments.is_one_shot || options.is_json || isatty(STDOUT_FILENO) == 0;
  do {
    admin->runtime().Run(admin->runtime().Sleep(arguments.interval));
    admin->runtime().Run(sampler->Update());
    const LoadDetails details =
        admin->runtime().Run(ReadLoadDetails(*admin->connection().rpc_client, *sampler, arguments.interval));
    Json load = ConvertLoadToJson(sampler->sample(), arguments.row_limit, order);
    load["directories"] = ConvertToJson(details.directories, arguments.row_limit, order);
    load["jobs"] = ConvertToJson(details.jobs, arguments.row_limit, order);
    const std::string clear_screen = is_one_shot ? "" : "\x1b[H\x1b[J";
    PrintResult(options, load, clear_screen + FormatLoad(sampler->sample(), load, arguments.row_limit));
  } while (!is_one_shot);
  return {};
}

struct DashboardArguments {
  std::string address = "127.0.0.1:7080";

  void Declare(Command& command) {
    command.AddParameter("--listen HOST:PORT", address,
                         "Where to serve, without TLS (default 127.0.0.1:7080; port 0 selects a free one)");
  }
};

Status RunDashboard(const GlobalOptions& options, const DashboardArguments& arguments) {
  // Unlike Open, Create does not contact the cluster, so the dashboard can start during an outage.
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadAdminConfig(options));
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Create(std::move(config)));
  PosixRuntime& runtime = admin->runtime();
  ROWAN_ASSIGN_OR_RETURN(const auto sampler, StartSampler(*admin));
  ROWAN_ASSIGN_OR_RETURN(const auto server, HttpServer::Listen(runtime, arguments.address));
  const Dashboard dashboard(runtime, *sampler, *server);
  const std::string url = fmt::format("http://{}/", server->address());
  PrintResult(options, {{"url", url}, {"token", dashboard.token()}},
              fmt::format("The status page is at {}#token={} until you stop this command.", url, dashboard.token()));
  runtime.Run(runtime.WaitForTerminationSignal());
  return {};
}

}  // namespace

void AddMonitorCommands(Command& root) {
  root.AddCommand("top", "Show the load by gateway, site, volume, directory, job, client, host and user", RunTop);
  root.AddCommand("dashboard", "Serve the status page and the cluster's metrics over HTTP", RunDashboard);
}

}  // namespace rowan
