// The file that --config names: how a client or an administrator reaches a cluster.
#pragma once

#include <string>
#include <vector>

#include "rpc/schema/gateway.h"
#include "runtime/posix_runtime.h"

namespace rowan {

struct ClientConfig {
  ClusterId cluster_id;
  // Any one that answers is enough: it names the others.
  std::vector<Endpoint> gateways;
  std::vector<Endpoint> sites;
  TlsFiles tls;

  // For administrators only. The key is needed only to issue certificates.
  std::vector<Endpoint> catalog;
  std::string ca_private_key;
};

Result<ClientConfig> LoadClientConfig(const std::string& path);
std::string FormatClientConfig(const ClientConfig& config);

}  // namespace rowan
