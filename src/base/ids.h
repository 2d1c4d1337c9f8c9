// Distinct integer types, so that a version cannot be passed as a generation. Zero means "none" in each.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <utility>

namespace rowan {

template <typename Tag>
class Id {
 public:
  constexpr Id() = default;
  constexpr explicit Id(uint64_t value) : value_(value) {}

  constexpr uint64_t value() const { return value_; }
  constexpr explicit operator bool() const { return value_ != 0; }
  constexpr auto operator<=>(const Id&) const = default;

  constexpr Id operator+(uint64_t distance) const { return Id(value_ + distance); }
  constexpr Id operator-(uint64_t distance) const { return Id(value_ - distance); }
  constexpr uint64_t operator-(Id other) const { return value_ - other.value_; }
  constexpr Id& operator++() { return *this = *this + 1; }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Id id) {
    return Hash::combine(std::move(hash), id.value_);
  }

 private:
  uint64_t value_ = 0;
};

using ClusterId = Id<struct ClusterIdTag>;
using NodeId = Id<struct NodeIdTag>;    // Never reused within a cluster.
using DiskId = Id<struct DiskIdTag>;    // Random; identifies one formatting of a data directory.
using GroupId = Id<struct GroupIdTag>;  // A Raft group: the catalog or a shard.
using Term = Id<struct TermTag>;
using LogIndex = Id<struct LogIndexTag>;

using VolumeId = Id<struct VolumeIdTag>;  // Random; never reused, even when the volume's name is.
using InodeId = Id<struct InodeIdTag>;
using Version = Id<struct VersionTag>;  // Of one volume; increases with every commit.
using SessionId = Id<struct SessionIdTag>;
using PrincipalId = Id<struct PrincipalIdTag>;  // A hash of the name in a client's certificate.
using Generation = Id<struct GenerationTag>;    // Of an attachment; unique across all shards and gateways.
using ReleaseNumber = Id<struct ReleaseNumberTag>;

using PlacementGroupId = Id<struct PlacementGroupIdTag>;
using Epoch = Id<struct EpochTag>;  // Of a placement group's membership.

inline constexpr GroupId kCatalogGroup{1};

}  // namespace rowan

template <typename Tag>
struct fmt::formatter<rowan::Id<Tag>> : fmt::formatter<uint64_t> {
  auto format(rowan::Id<Tag> id, fmt::format_context& context) const {
    return fmt::formatter<uint64_t>::format(id.value(), context);
  }
};
