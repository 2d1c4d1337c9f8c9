#include "rpc/peer_directory.h"

#include <algorithm>

namespace rowan {

Status PeerDirectory::CheckServer(const Address& address, const PeerIdentity& peer) const {
  if (IsRevoked(peer)) {
    return MakeError(ErrorCode::kUnavailable, "{} at {} has the revoked certificate {}", peer.name, address,
                     peer.certificate_serial);
  }
  const auto expected = names_by_address.find(address);
  if (expected == names_by_address.end() || expected->second == peer.name) return {};
  return MakeError(ErrorCode::kUnavailable, "the address {} of {} leads to {}", address, expected->second, peer.name);
}

bool PeerDirectory::MayBeNewServer(const PeerIdentity& peer) const {
  return !IsRevoked(peer) &&
         std::ranges::none_of(names_by_address, [&](const auto& entry) { return entry.second == peer.name; });
}

Status PeerDirectory::CheckSender(NodeId node, const PeerIdentity& peer) const {
  const auto expected = names_by_node.find(node);
  // The error is retryable, because a node may have been added again under its name since this directory was made.
  if (node && expected == names_by_node.end() && peer.role == Role::kServer && non_meta_names.contains(peer.name)) {
    return MakeError(ErrorCode::kUnavailable, "a request of the unknown node {} came with the certificate of {:?}",
                     node, peer.name);
  }
  if (expected == names_by_node.end() || expected->second == peer.name || peer.role == Role::kAdmin) return {};
  return MakeError(ErrorCode::kPermissionDenied, "a request of {} came with the certificate of {:?}", expected->second,
                   peer.name);
}

}  // namespace rowan
