// How hosts learn, through their site, what they are likely to read next. All of it is a hint.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rpc/schema/release.h"

namespace rowan {

inline constexpr uint64_t kFileRegionBytes = kMiB;
// Per request and per response.
inline constexpr size_t kMaxAdviceRegionCount = 1024;

// An aligned part of a file. It has the file's name instead of its inode, so that it also applies to later releases.
struct FileRegion {
  VolumeId volume;
  InodeId directory;
  std::string name;
  uint64_t index = 0;

  bool operator==(const FileRegion&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const FileRegion& region) {
    return Hash::combine(std::move(hash), region.volume, region.directory, region.name, region.index);
  }
};

struct ReadAdvice {
  // What hosts with similar reads have also read, the likeliest first. No region is named to a host twice.
  std::vector<FileRegion> regions;
  // The channel's highest release that the site has staged. It may not be active yet.
  std::optional<Release> newest_release;
};

struct AdviseReadsRequest {
  static constexpr Method kMethod{603, "AdviseReads", Role::kClient};
  using Response = ReadAdvice;

  std::string channel;
  SessionId session;
  // What the host has read for the first time since its last request, in that order.
  std::vector<FileRegion> read_regions;
  bool requests_regions = false;
};

}  // namespace rowan
