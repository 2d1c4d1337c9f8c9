// The fields that node, client and topology files share.
#pragma once

#include <string>
#include <vector>

#include "node/config_file.h"
#include "rpc/schema/topology.h"
#include "runtime/posix_runtime.h"

namespace rowan {

// "meta", "store", "gateway" or "site".
std::string_view GetNodeKindName(NodeKind kind);
Result<NodeKind> ParseNodeKind(std::string_view name);
// HOST:PORT.
Status ValidateAddress(std::string_view address);
// As ValidateAddress, for the address at which others reach a node.
Status ValidateNodeAddress(std::string_view address);

void ReadClusterId(const ConfigTable& table, ClusterId& cluster_id);
void ReadAddress(const ConfigTable& table, std::string_view key, Address& address);
// The keys name, role, address, failure_domain and cell.
NodeInfo ReadNodeInfo(const ConfigTable& table);
// The table [tls].
TlsFiles ReadTlsFiles(const ConfigTable& table);
std::string FormatTlsFiles(const TlsFiles& files);

}  // namespace rowan
