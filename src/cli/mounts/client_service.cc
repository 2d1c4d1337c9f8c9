#include "cli/mounts/client_service.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cli/access/authority.h"
#include "cli/common/output.h"
#include "cli/common/pid_file.h"
#include "cli/common/service.h"
#include "cli/common/volume_reference.h"
#include "cli/mounts/state_directory.h"
#include "client/jobs/job_meter.h"
#include "client/state/state_file.h"
#include "fuse/supervisor/mount_supervisor.h"
#include "fuse/supervisor/resource_limits.h"
#include "fuse/supervisor/supervisor_link.h"
#include "node/config_fields.h"
#include "rpc/schema/host_clocks.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

Result<std::unique_ptr<ClusterConnection>> CreateConnection(const ClientConfig& config,
                                                            const std::string& state_directory,
                                                            const std::string& target_path) {
  auto connection = RetryWhileBusy([&] { return ClusterConnection::Create(config, state_directory); });
  if (connection.code() != ErrorCode::kBusy) return connection;
  return MakeError(ErrorCode::kBusy, "another process already serves {:?}, or uses the state directory {:?}",
                   target_path, state_directory);
}

// Errors are ignored, because a report only informs `rowan status`. A server of 0.4 does not know the method.
Task<> SendMissingClockReports(ServerPool& pool) {
  constexpr Duration kReportTimeout = 5s;
  while (true) {
    std::ignore = co_await pool.rpc_client().Call(pool.current_address(), ReportMissingClockRequest{}, kReportTimeout);
    co_await pool.runtime().Sleep(kMissingClockReportInterval);
  }
}

Task<Status> RunWithClockReports(ServerPool& pool, Task<Status> service) {
  TaskGroup reports;
  if (pool.options().uses_leases && !pool.options().hypervisor_clock && IsVirtualMachine()) {
    reports.Spawn(SendMissingClockReports(pool));
  }
  co_return co_await service;
}

class ClientRunner {
 public:
  ClientRunner(const ClientConfig& config, const ClientServiceArguments& arguments, const ClientService& service,
               std::string state_directory)
      : config_(config),
        arguments_(arguments),
        service_(service),
        state_directory_(std::move(state_directory)),
        pid_path_(arguments.pid_file.empty() ? "" : MakeAbsolutePath(arguments.pid_file)) {}

  Status RunService(const std::function<void(pid_t)>& on_ready) {
    if (service_.serve) {
      return RunWithPool(nullptr, [&](PosixRuntime& runtime, ServerPool& pool) {
        return service_.serve(runtime, pool, [&] { on_ready(getpid()); });
      });
    }
    ROWAN_ASSIGN_OR_RETURN(const CertificateInfo certificate, LoadCertificateInfo(config_.tls.certificate));
    const SupervisorOptions options{
        .state_directory = state_directory_,
        .mount_point = CanonicalizeTargetPath(service_.target_path),
        .source = fmt::format("the {} {:?} of cluster {:016x}",
                              service_.server_kind == NodeKind::kSite ? "channel" : "volume", service_.source_name,
                              config_.cluster_id),
        .client_name = service_.server_kind == NodeKind::kGateway ? certificate.identity.name : "",
        .serve = std::bind_front(&ClientRunner::ServeMount, this),
        .check_access = std::bind_front(&ClientRunner::CheckAccess, this),
        .vacate_state_directory = std::bind_front(&ClientRunner::VacateStateDirectory, this),
        .on_ready = on_ready};
    const Status status = RunMountSupervisor(options);
    RemoveDetachedDirectories(options.state_directory);
    return status;
  }

 private:
  Status RunWithPool(SupervisorLink* supervisor, const std::function<Task<Status>(PosixRuntime&, ServerPool&)>& run) {
    SetLogLevel(LogLevel::kWarning);
    const HypervisorClock hypervisor_clock = arguments_.refuses_leases ? nullptr : OpenHypervisorClock();
    SetLogLevel(LogLevel::kOff);  // A failed start prints one line: its error.
    const auto pid_file = RetryWhileBusy([&] { return PidFile::Create(pid_path_); });
    // A full disk must not end a mount that is in use.
    if (supervisor == nullptr || !supervisor->is_resuming()) ROWAN_RETURN_IF_ERROR(pid_file);
    ROWAN_ASSIGN_OR_RETURN(const auto connection, CreateConnection(config_, state_directory_, service_.target_path));
    ServerPoolOptions options{.kind = service_.server_kind,
                              .preferred_server = arguments_.preferred_server,
                              .allows_failover = !arguments_.refuses_failover,
                              .io_timeout = arguments_.io_timeout,
                              .uses_leases = !arguments_.refuses_leases,
                              .cache_bytes = arguments_.cache_size.bytes,
                              .hypervisor_clock = hypervisor_clock,
                              .direct_path = {.is_enabled = !arguments_.refuses_direct_path}};
    if (options.kind == NodeKind::kSite) options.channel = service_.source_name;
    if (supervisor != nullptr) {
      options.retained_memory = &supervisor->retained_memory();
      options.is_restart = supervisor->is_resuming() && !supervisor->is_taking_over();
    }
    ROWAN_ASSIGN_OR_RETURN(const auto pool, connection->ConnectPool(std::move(options)));
    SetLogLevel(LogLevel::kInfo);
    if (hypervisor_clock) LogInfo("leases are also checked against the hypervisor's clock");
    if (!pid_file.ok()) LogWarning("{}", pid_file.status());
    if (!arguments_.refuses_polling) connection->runtime->EnablePolling();
    TaskGroup reservation;
    if (service_.source_name == kAllVolumesSource && !state_directory_.empty()) {
      reservation.Spawn(ReserveStateSpace(connection->runtime->disk()));
    }
    TaskGroup job_meter;
    if (supervisor != nullptr) job_meter.Spawn(RunJobMeter(*connection->runtime, *pool));
    return connection->runtime->Run(RunWithClockReports(*pool, run(*connection->runtime, *pool)));
  }

  Status ServeMount(SupervisorLink& supervisor) {
    return RunWithPool(&supervisor, [&](PosixRuntime& runtime, ServerPool& pool) {
      return service_.serve_mount(runtime, config_, pool, supervisor);
    });
  }

  // Runs in a process of its own, while the predecessor still has the files.
  Status CheckAccess() {
    pid_path_ = state_directory_ = "";
    return RunWithPool(nullptr, [&](PosixRuntime&, ServerPool& pool) { return service_.check_access(pool); });
  }

  Status VacateStateDirectory() {
    ROWAN_ASSIGN_OR_RETURN(state_directory_, CreateDetachedDirectory(state_directory_));
    if (!pid_path_.empty()) unlink(std::exchange(pid_path_, "").c_str());
    return {};
  }

  const ClientConfig& config_;
  const ClientServiceArguments& arguments_;
  const ClientService& service_;
  std::string state_directory_;
  std::string pid_path_;
};

}  // namespace

void ClientServiceArguments::Declare(Command& command, NodeKind server_kind) {
  const std::string_view server = GetNodeKindName(server_kind);
  command.AddParameter(fmt::format("--{} NAME", server), preferred_server, "The first choice (default: automatic)");
  command.AddFlag("--no-failover", refuses_failover, fmt::format("Never use another {}", server));
  command.AddParameter("--io-timeout SECONDS", io_timeout, "How long to retry before EIO (default 60; 0 is forever)");
  command.AddFlag("--no-leases", refuses_leases,
                  "Validate every read with the metadata quorum, and depend on no clock");
  command.AddFlag("--no-polling", refuses_polling, "Sleep between requests: less CPU time, but slower serial calls");
  if (server_kind == NodeKind::kGateway) {
    command.AddParameter("--cache-size SIZE", cache_size, "Memory for leased data and metadata (default 256M)");
    command.AddFlag("--no-direct-path", refuses_direct_path,
                    "Never connect to stores, so that all data passes through gateways");
  }
  command.AddFlag("--foreground", is_foreground, "Stay in the foreground and log to standard error");
  command.AddParameter("--pid-file FILE", pid_file, "Write the serving process's id to this file");
  command.AddParameter("--state-directory DIRECTORY", state_directory,
                       "Holds the session, version floors and log (default: one per cluster and path)");
}

Status RunClientService(const GlobalOptions& options, const ClientServiceArguments& arguments,
                        const ClientService& service) {
  if (service.serve_mount) ROWAN_RETURN_IF_ERROR(RaiseMountResourceLimits());
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(options));
  ROWAN_ASSIGN_OR_RETURN(const std::string state_directory,
                         arguments.state_directory.empty()
                             ? GetDefaultStateDirectory(config.cluster_id, service.target_path)
                             : MakeAbsolutePath(arguments.state_directory));
  ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(state_directory, 0700));

  ClientRunner runner(config, arguments, service, state_directory);
  const Service serve = std::bind_front(&ClientRunner::RunService, &runner);
  const auto announce = [&](pid_t process_id) {
    PrintResult(options,
                {{"source", service.source_name},
                 {"path", service.target_path},
                 {"pid", process_id},
                 {"state_directory", state_directory}},
                fmt::format("Serving {} at {} (process {}).", service.source_name, service.target_path, process_id));
  };

  if (arguments.is_foreground) return serve(announce);
  ROWAN_ASSIGN_OR_RETURN(const pid_t process_id, StartDetachedService(serve, state_directory + "/log"));
  announce(process_id);
  return {};
}

}  // namespace rowan
