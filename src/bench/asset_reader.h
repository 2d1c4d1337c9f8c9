// The asset reads of one render task. It checks every byte, that the release is not older than one that any task had
// already seen, and that a pinned task reads a single release.
#pragma once

#include <string>

#include "bench/asset_tree.h"
#include "bench/distinct_bytes.h"
#include "bench/version_floor.h"
#include "bench/versioned_file.h"
#include "bench/zipf_distribution.h"

namespace rowan {

enum class Pinning : uint8_t {
  kNone,          // Every call resolves the symlinks in the directory's path.
  kResolvedOnce,  // Open does.
  kByJob,         // Every call does, and must reach the same release.
};

class AssetReader {
 public:
  // `min_version` is the value of `release_floor` before the task began, and so before its job was pinned.
  static Result<AssetReader> Open(const std::string& directory, Pinning pinning, uint64_t min_version,
                                  VersionFloor& release_floor, DistinctBytes& distinct_bytes);

  // Probes the search paths in order, and reads the file from the one that has it.
  Status LoadSmallFile(uint32_t index) const;
  // Reads the header.
  Result<VersionedFileReader> OpenTexture(uint32_t index) const;
  // Reads `tile_count` unaligned tiles.
  Status SampleTexture(const VersionedFileReader& texture, size_t tile_count, RandomGenerator& random) const;
  Status StreamGeometry(uint32_t index) const;

  const AssetManifest& manifest() const { return manifest_; }

 private:
  Result<VersionedFileReader> OpenAsset(const Asset& asset, size_t header_size) const;
  Status CheckRemainder(const Asset& asset, const VersionedFileReader& file) const;

  std::string directory_;
  bool is_pinned_ = true;
  VersionFloor* release_floor_ = nullptr;
  DistinctBytes* distinct_bytes_ = nullptr;
  AssetManifest manifest_;
};

}  // namespace rowan
