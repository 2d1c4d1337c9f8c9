// The assets of the render wave. Every path, size and byte follows from the manifest, and each version of the tree
// changes about a tenth of the files.
#pragma once

#include <string>

#include "base/status.h"

namespace rowan {

inline constexpr uint32_t kMaxAssetVersion = 10'000;

struct AssetManifest {
  uint32_t version = 1;
  uint32_t small_file_count = 2000;
  uint32_t texture_count = 64;
  uint32_t geometry_count = 8;

  bool operator==(const AssetManifest&) const = default;
};

enum class AssetKind : uint8_t { kSmallFile, kTexture, kGeometry };

struct Asset {
  // Small files are spread over this many search paths.
  static constexpr uint32_t kSearchPathCount = 7;

  uint64_t GetFileId() const;
  // The tree version, at most `tree_version`, in which the file last changed.
  uint64_t GetFileVersion(uint64_t tree_version) const;
  uint64_t GetSize(uint64_t file_version) const;
  // Relative to the tree.
  std::string GetPath() const;
  // Of a small file: the search path that holds it, and the name that it would have under any search path.
  uint32_t GetSearchPathIndex() const { return index % kSearchPathCount; }
  std::string GetCandidatePath(uint32_t search_path_index) const;

  AssetKind kind = AssetKind::kSmallFile;
  uint32_t index = 0;
};

Result<AssetManifest> ReadAssetManifest(const std::string& directory);

struct AssetChanges {
  uint64_t file_count = 0;
  uint64_t byte_count = 0;
};

// Writes the files that differ from those of the tree in `directory`, if it has one, and then the manifest.
Result<AssetChanges> WriteAssetTree(const std::string& directory, const AssetManifest& manifest);

}  // namespace rowan
