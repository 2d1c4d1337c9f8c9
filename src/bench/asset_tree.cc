#include "bench/asset_tree.h"

#include <atomic>
#include <filesystem>
#include <future>
#include <set>
#include <sstream>
#include <vector>

#include "base/units.h"
#include "bench/content.h"
#include "bench/versioned_file.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr std::string_view kManifestFormat = "rowan-assets-1";
constexpr uint32_t kMaxAssetCount = 10'000'000;
constexpr uint32_t kSmallFilesPerPackage = 350;
constexpr uint64_t kVersionsPerChange = 10;
constexpr uint64_t kTextureBytes = 2 * kMiB;
constexpr uint64_t kGeometryBytes = 4 * kMiB;
constexpr size_t kWriterThreadCount = 16;

Status ValidateManifest(const AssetManifest& manifest) {
  if (manifest.version < 1 || manifest.version > kMaxAssetVersion) {
    return MakeError(ErrorCode::kInvalidArgument, "asset version {} is not between 1 and {}", manifest.version,
                     kMaxAssetVersion);
  }
  for (const uint32_t count : {manifest.small_file_count, manifest.texture_count, manifest.geometry_count}) {
    if (count < 1 || count > kMaxAssetCount) {
      return MakeError(ErrorCode::kInvalidArgument, "asset count {} is not between 1 and {}", count, kMaxAssetCount);
    }
  }
  return {};
}

std::vector<Asset> ListChangedAssets(const Result<AssetManifest>& previous, const AssetManifest& manifest) {
  std::vector<Asset> assets;
  for (const auto& [kind, count] : {std::pair{AssetKind::kGeometry, &AssetManifest::geometry_count},
                                    {AssetKind::kTexture, &AssetManifest::texture_count},
                                    {AssetKind::kSmallFile, &AssetManifest::small_file_count}}) {
    for (Asset asset{kind}; asset.index < manifest.*count; ++asset.index) {
      const bool is_unchanged = previous.ok() && asset.index < (*previous).*count &&
                                asset.GetFileVersion(previous->version) == asset.GetFileVersion(manifest.version);
      if (!is_unchanged) assets.push_back(asset);
    }
  }
  return assets;
}

Status WriteAssets(const std::string& directory, const std::vector<Asset>& assets, uint32_t tree_version) {
  std::atomic<size_t> next_index = 0;
  const auto write_assets = [&]() -> Status {
    for (size_t index = next_index++; index < assets.size(); index = next_index++) {
      const Asset& asset = assets[index];
      const uint64_t version = asset.GetFileVersion(tree_version);
      ROWAN_RETURN_IF_ERROR(
          WriteVersionedFile(directory + "/" + asset.GetPath(), asset.GetFileId(), version, asset.GetSize(version)));
    }
    return {};
  };
  std::vector<std::future<Status>> writers(kWriterThreadCount);
  for (auto& writer : writers) writer = std::async(std::launch::async, write_assets);
  for (auto& writer : writers) ROWAN_RETURN_IF_ERROR(writer.get());
  return {};
}

}  // namespace

uint64_t Asset::GetFileId() const { return CombineSeeds(static_cast<uint64_t>(kind), index); }

uint64_t Asset::GetFileVersion(uint64_t tree_version) const {
  // Every file changes once in kVersionsPerChange versions. Version 2 changes the hottest file of each kind.
  uint64_t version = tree_version;
  while (version > 1 && (version - 2) % kVersionsPerChange != index % kVersionsPerChange) --version;
  return version;
}

uint64_t Asset::GetSize(uint64_t file_version) const {
  if (kind == AssetKind::kTexture) return kTextureBytes;
  if (kind == AssetKind::kGeometry) return kGeometryBytes;
  return 256 + CombineSeeds(file_version, GetFileId()) % (16 * kKiB);
}

std::string Asset::GetPath() const {
  if (kind == AssetKind::kTexture) return fmt::format("textures/texture-{}.tx", index);
  if (kind == AssetKind::kGeometry) return fmt::format("geometry/cache-{}.abc", index);
  return GetCandidatePath(GetSearchPathIndex());
}

std::string Asset::GetCandidatePath(uint32_t search_path_index) const {
  return fmt::format("plugins/path-{}/package-{}/module-{}.py", search_path_index, index / kSmallFilesPerPackage,
                     index);
}

Result<AssetManifest> ReadAssetManifest(const std::string& directory) {
  const std::string path = directory + "/manifest";
  ROWAN_ASSIGN_OR_RETURN(const std::string text, ReadLocalFile(path, kKiB));
  std::istringstream fields(text);
  std::string format;
  AssetManifest manifest;
  fields >> format >> manifest.version >> manifest.small_file_count >> manifest.texture_count >>
      manifest.geometry_count;
  if (!fields || format != kManifestFormat || !ValidateManifest(manifest).ok()) {
    return MakeError(ErrorCode::kCorrupt, "{} is not a manifest of format {}", path, kManifestFormat);
  }
  return manifest;
}

Result<AssetChanges> WriteAssetTree(const std::string& directory, const AssetManifest& manifest) {
  ROWAN_RETURN_IF_ERROR(ValidateManifest(manifest));
  const Result<AssetManifest> previous = ReadAssetManifest(directory);
  if (!previous.ok() && previous.code() != ErrorCode::kNotFound) return previous.status();
  const std::vector<Asset> assets = ListChangedAssets(previous, manifest);

  AssetChanges changes{assets.size()};
  std::set<std::string> subdirectories;
  for (const Asset& asset : assets) {
    subdirectories.insert(std::filesystem::path(asset.GetPath()).parent_path());
    changes.byte_count += asset.GetSize(asset.GetFileVersion(manifest.version));
  }
  for (const std::string& subdirectory : subdirectories) {
    ROWAN_RETURN_IF_ERROR(CreateLocalDirectory(directory + "/" + subdirectory, 0755));
  }
  ROWAN_RETURN_IF_ERROR(WriteAssets(directory, assets, manifest.version));
  const std::string text = fmt::format("{} {} {} {} {}\n", kManifestFormat, manifest.version, manifest.small_file_count,
                                       manifest.texture_count, manifest.geometry_count);
  ROWAN_RETURN_IF_ERROR(WriteLocalFile(directory + "/manifest", text, 0644));
  return changes;
}

}  // namespace rowan
