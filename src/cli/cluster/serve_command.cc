#include <csignal>

#include "cli/access/authority.h"
#include "cli/commands.h"
#include "cli/common/pid_file.h"
#include "cli/common/service.h"
#include "monitor/node_endpoints.h"
#include "node/config_fields.h"
#include "node/server_config.h"
#include "runtime/posix/socket_address.h"

namespace rowan {
namespace {

struct ServeArguments {
  std::string config_path;

  void Declare(Command& command) {
    command.AddParameter("NODE_CONFIG", config_path, "A node.toml from `cluster up`, `cluster init` or `node add`");
  }
};

// A renewal replaces the file while the node runs.
Task<> TrackCertificateExpiry(Runtime& runtime, std::string certificate_path) {
  for (;; co_await runtime.Sleep(1min)) {
    const Result<CertificateInfo> certificate = LoadCertificateInfo(certificate_path);
    if (certificate.ok()) runtime.metrics().GetValue("certificate_expiry_time_seconds") = certificate->expiry_time / 1s;
  }
}

Task<Status> ServeNode(PosixRuntime& runtime, const ServerConfig& config) {
  const NodeInfo& self = config.node.self;
  Node node(runtime, config.node);
  TaskGroup tasks;
  tasks.Spawn(TrackCertificateExpiry(runtime, config.tls.certificate));
  bool is_started = false;
  std::unique_ptr<HttpServer> http_server;
  if (!config.http_address.empty()) {
    ROWAN_CO_ASSIGN_OR_RETURN(http_server, HttpServer::Listen(runtime, config.http_address));
    AddNodeEndpoints(*http_server, node.context(), is_started);
  }
  if (const Status status = co_await node.Start(); !status.ok()) {
    co_return MakeError(status.code, "cannot start {}: {}", self.name, status);
  }
  is_started = true;
  LogInfo("{} {} serves on {} (version " ROWAN_VERSION ")", GetNodeKindName(self.kind), self.name, self.address);
  const int signal_number = co_await runtime.WaitForTerminationSignal();
  LogInfo("stopping on signal {}", signal_number);
  if (const Status status = co_await node.HandOver(); !status.ok()) LogInfo("the handover is incomplete: {}", status);
  co_return {};
}

// Every peer would refuse the node otherwise (I16).
Status CheckOwnCertificate(const ServerConfig& config) {
  ROWAN_ASSIGN_OR_RETURN(const CertificateInfo certificate, LoadCertificateInfo(config.tls.certificate));
  const PeerIdentity& identity = certificate.identity;
  const std::string& name = config.node.self.name;
  if (identity.name == name && identity.role == Role::kServer) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "cannot start {0}: the certificate {1} is that of the {2} {3:?}; get its own with `rowan access issue "
      "{0} DIRECTORY --role server`",
      name, config.tls.certificate, GetRoleName(identity.role), identity.name);
}

// After a boot, the name service may not know this machine's name yet. Any other error is left for Listen to report.
void WaitUntilResolvable(const Address& address) {
  constexpr Duration kRetryInterval = 500ms;
  constexpr Duration kLogInterval = 30s;
  for (Duration waited_time{};; waited_time += kRetryInterval) {
    const Status status = ResolveAddress(address, AI_PASSIVE).status();
    if (status.code != ErrorCode::kUnavailable) return;
    if (waited_time % kLogInterval == Duration()) LogWarning("waiting to listen on {}: {}", address, status);
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Status RunServe(const GlobalOptions& /*options*/, const ServeArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const ServerConfig config, LoadServerConfig(arguments.config_path));
  SetLogLevel(config.log_level);
  if (config.has_json_logs) UseJsonLogs(config.node.self.name);
  std::signal(SIGPIPE, SIG_IGN);
  ROWAN_ASSIGN_OR_RETURN(const auto pid_file, RetryWhileBusy([&] {
                           return PidFile::Create(config.pid_file, /*tolerates_full_disk=*/true);
                         }));
  WaitUntilResolvable(config.node.listen_address.empty() ? config.node.self.address : config.node.listen_address);
  if (!config.http_address.empty()) WaitUntilResolvable(config.http_address);
  const PosixRuntimeOptions runtime_options{.data_directory = config.data_directory, .tls = config.tls};
  ROWAN_ASSIGN_OR_RETURN(const auto runtime, RetryWhileBusy([&] { return PosixRuntime::Create(runtime_options); }));
  ROWAN_RETURN_IF_ERROR(CheckOwnCertificate(config));
  if (config.is_polling_enabled) runtime->EnablePolling();
  runtime->SetBatchDelay(config.batch_delay);
  return runtime->Run(ServeNode(*runtime, config));
}

}  // namespace

void AddServeCommand(Command& root) { root.AddCommand("serve", "Run one node in the foreground", RunServe); }

}  // namespace rowan
