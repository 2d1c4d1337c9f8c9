// What `mount`, `nbd` and `release mount` share: their options, state directory, connection and background process.
#pragma once

#include <functional>
#include <string>

#include "admin/connection.h"
#include "cli/common/command.h"

namespace rowan {

class SupervisorLink;

struct ClientServiceArguments {
  std::string preferred_server;
  bool refuses_failover = false;
  Duration io_timeout = ServerPoolOptions().io_timeout;
  bool refuses_leases = false;
  bool refuses_polling = false;
  bool refuses_direct_path = false;
  ByteSize cache_size{ServerPoolOptions().cache_bytes};
  bool is_foreground = false;
  std::string pid_file;
  std::string state_directory;

  // `server_kind` is kGateway or kSite.
  void Declare(Command& command, NodeKind server_kind);
};

struct ClientService {
  NodeKind server_kind = NodeKind::kGateway;
  // What is served, for messages.
  std::string source_name;
  // The absolute path of the mount point or socket.
  std::string target_path;
  // Of an NBD server. Calls `on_ready` once it serves.
  std::function<Task<Status>(PosixRuntime&, ServerPool&, std::function<void()> on_ready)> serve;
  // Of a mount, which runs under a supervisor: see SupervisorOptions.
  std::function<Task<Status>(PosixRuntime&, const ClientConfig&, ServerPool&, SupervisorLink&)> serve_mount;
  std::function<Task<Status>(ServerPool&)> check_access;
};

// Returns once the service is ready, or with --foreground once it has stopped.
Status RunClientService(const GlobalOptions& options, const ClientServiceArguments& arguments,
                        const ClientService& service);

}  // namespace rowan
