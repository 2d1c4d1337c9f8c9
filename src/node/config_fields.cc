#include "node/config_fields.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/quantities.h"
#include "catalog/state/names.h"

namespace rowan {
namespace {

// Indexed by NodeKind.
constexpr std::array<std::string_view, 4> kNodeKindNames{"meta", "store", "gateway", "site"};

}  // namespace

std::string_view GetNodeKindName(NodeKind kind) {
  const auto index = static_cast<size_t>(kind);
  return index < kNodeKindNames.size() ? kNodeKindNames[index] : "unknown";
}

Result<NodeKind> ParseNodeKind(std::string_view name) {
  const auto* found = std::ranges::find(kNodeKindNames, name);
  if (found != kNodeKindNames.end()) return static_cast<NodeKind>(found - kNodeKindNames.begin());
  return MakeError(ErrorCode::kInvalidArgument, "unknown role {:?}: expected meta, store, gateway or site", name);
}

Status ValidateAddress(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index != std::string_view::npos && colon_index > 0) {
    const Result<uint64_t> port = ParseCount(address.substr(colon_index + 1), UINT16_MAX);
    if (port.ok() && *port != 0) return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "invalid address {:?}: expected HOST:PORT", address);
}

Status ValidateNodeAddress(std::string_view address) {
  if (!address.starts_with("0.0.0.0:") && !address.starts_with("[::]:")) return ValidateAddress(address);
  return MakeError(ErrorCode::kInvalidArgument,
                   "other machines cannot reach {:?}: a wildcard belongs in listen_address", address);
}

void ReadClusterId(const ConfigTable& table, ClusterId& cluster_id) {
  table.Require({"cluster_id"});
  table.ReadWith("cluster_id", [&](std::string_view text) {
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
    cluster_id = ClusterId(value);
    if (error == std::errc() && end == text.end()) return Status();
    return MakeError(ErrorCode::kInvalidArgument, "expected 16 hexadecimal digits, not {:?}", text);
  });
}

void ReadAddress(const ConfigTable& table, std::string_view key, Address& address) {
  table.ReadWith(key, [&](const std::string& text) { return ValidateAddress(address = text); });
}

NodeInfo ReadNodeInfo(const ConfigTable& table) {
  NodeInfo node;
  table.Require({"name", "role", "address"});
  table.ReadWith("name", [&](const std::string& text) { return ValidateName("node", node.name = text); });
  table.ReadWith("role", [&](const std::string& text) {
    ROWAN_ASSIGN_OR_RETURN(node.kind, ParseNodeKind(text));
    return Status();
  });
  table.ReadWith("address", [&](const std::string& text) { return ValidateNodeAddress(node.address = text); });
  table.Read("failure_domain", node.failure_domain);
  table.Read("cell", node.cell);
  return node;
}

TlsFiles ReadTlsFiles(const ConfigTable& table) {
  TlsFiles files;
  table.Require({"tls.ca_certificate", "tls.certificate", "tls.private_key"});
  table.ReadPath("tls.ca_certificate", files.ca_certificate);
  table.ReadPath("tls.certificate", files.certificate);
  table.ReadPath("tls.private_key", files.private_key);
  return files;
}

std::string FormatTlsFiles(const TlsFiles& files) {
  return fmt::format("\n[tls]\nca_certificate = {}\ncertificate = {}\nprivate_key = {}\n",
                     QuoteTomlString(files.ca_certificate), QuoteTomlString(files.certificate),
                     QuoteTomlString(files.private_key));
}

}  // namespace rowan
