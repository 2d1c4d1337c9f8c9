#include "cli/client_service.h"

#include <pwd.h>
#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "base/log.h"
#include "cli/output.h"
#include "cli/pid_file.h"
#include "cli/service.h"
#include "node/config_fields.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

// Not below /tmp or /run: version floors must survive a reboot (I11).
Result<std::string> GetStateRoot() {
  if (const char* state_home = std::getenv("XDG_STATE_HOME"); state_home != nullptr && *state_home == '/') {
    return fmt::format("{}/rowan", state_home);
  }
  if (geteuid() == 0) return std::string("/var/lib/rowan/clients");
  if (const char* home = std::getenv("HOME"); home != nullptr && *home == '/') {
    return fmt::format("{}/.local/state/rowan", home);
  }
  if (const passwd* user = getpwuid(geteuid())) return fmt::format("{}/.local/state/rowan", user->pw_dir);
  return MakeError(ErrorCode::kNotFound, "user id {} has no home directory; pass --state-directory", geteuid());
}

Result<std::string> GetDefaultStateDirectory(ClusterId cluster_id, const std::filesystem::path& target_path) {
  ROWAN_ASSIGN_OR_RETURN(const std::string root, GetStateRoot());
  // Only the parent is resolved, because the target may be a mount whose process has died.
  std::error_code error;
  const std::string canonical_path =
      std::filesystem::canonical(target_path.parent_path(), error) / target_path.filename();
  return fmt::format("{}/{:016x}/{:.64}-{:016x}", root, cluster_id, target_path.filename().string(),
                     ComputeChecksum(canonical_path));
}

Result<std::unique_ptr<ClusterConnection>> CreateConnection(const ClientConfig& config,
                                                            const std::string& state_directory,
                                                            const std::string& target_path) {
  auto connection = RetryWhileBusy([&] { return ClusterConnection::Create(config, state_directory); });
  if (connection.code() != ErrorCode::kBusy) return connection;
  return MakeError(ErrorCode::kBusy, "another process already serves {:?}, or uses the state directory {:?}",
                   target_path, state_directory);
}

}  // namespace

void ClientServiceArguments::Declare(Command& command, NodeKind server_kind) {
  const std::string_view server = GetNodeKindName(server_kind);
  command.AddParameter(fmt::format("--{} NAME", server), preferred_server, "The first choice (default: a random one)");
  command.AddFlag("--no-failover", refuses_failover, fmt::format("Never use another {}", server));
  command.AddParameter("--io-timeout SECONDS", io_timeout, "How long to retry before EIO (default 60; 0 is forever)");
  command.AddFlag("--no-leases", refuses_leases,
                  "Validate every read with the metadata quorum, and depend on no clock");
  if (server_kind == NodeKind::kGateway) {
    command.AddParameter("--cache-size SIZE", cache_size, "Memory for leased data and metadata (default 256M)");
  }
  command.AddFlag("--foreground", is_foreground, "Stay in the foreground and log to standard error");
  command.AddParameter("--pid-file FILE", pid_file, "Write the serving process's id to this file");
  command.AddParameter("--state-directory DIRECTORY", state_directory,
                       "Holds the session, version floors and log (default: one per cluster and path)");
}

Status RunClientService(const GlobalOptions& options, const ClientServiceArguments& arguments,
                        const ClientService& service) {
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(options));
  ROWAN_ASSIGN_OR_RETURN(const std::string state_directory,
                         arguments.state_directory.empty()
                             ? GetDefaultStateDirectory(config.cluster_id, service.target_path)
                             : MakeAbsolutePath(arguments.state_directory));
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(state_directory, 0700));
  const std::string pid_path = arguments.pid_file.empty() ? "" : MakeAbsolutePath(arguments.pid_file);

  const Service serve = [&](const std::function<void()>& on_ready) -> Status {
    SetLogLevel(LogLevel::kWarning);
    const HypervisorClock hypervisor_clock = arguments.refuses_leases ? nullptr : OpenHypervisorClock();
    SetLogLevel(LogLevel::kOff);  // A failed start prints one line: its error.
    ROWAN_ASSIGN_OR_RETURN(const auto pid_file, RetryWhileBusy([&] { return PidFile::Create(pid_path); }));
    ROWAN_ASSIGN_OR_RETURN(const auto connection, CreateConnection(config, state_directory, service.target_path));
    ROWAN_ASSIGN_OR_RETURN(const auto pool, connection->ConnectPool({.kind = service.server_kind,
                                                                     .preferred_server = arguments.preferred_server,
                                                                     .allows_failover = !arguments.refuses_failover,
                                                                     .io_timeout = arguments.io_timeout,
                                                                     .uses_leases = !arguments.refuses_leases,
                                                                     .cache_bytes = arguments.cache_size.bytes,
                                                                     .hypervisor_clock = hypervisor_clock}));
    SetLogLevel(LogLevel::kInfo);
    if (hypervisor_clock) LogInfo("leases are also checked against the hypervisor's clock");
    return connection->runtime->Run(service.serve(*connection, *pool, on_ready));
  };
  const auto announce = [&](pid_t process_id) {
    PrintResult(options,
                {{"source", service.source_name},
                 {"path", service.target_path},
                 {"pid", process_id},
                 {"state_directory", state_directory}},
                fmt::format("Serving {} at {} (process {}).", service.source_name, service.target_path, process_id));
  };

  if (arguments.is_foreground) return serve([&] { announce(getpid()); });
  ROWAN_ASSIGN_OR_RETURN(const pid_t process_id, StartDetachedService(serve, state_directory + "/log"));
  announce(process_id);
  return {};
}

}  // namespace rowan
