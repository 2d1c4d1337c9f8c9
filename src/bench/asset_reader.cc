#include "bench/asset_reader.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/units.h"
#include "bench/call_profile.h"
#include "bench/failure_counter.h"

namespace rowan {
namespace {

constexpr size_t kTextureHeaderBytes = 4 * kKiB;
constexpr size_t kFirstReadBytes = 256 * kKiB;
constexpr size_t kMinTileBytes = 2 * kKiB;
constexpr size_t kMaxTileBytes = 48 * kKiB;

bool StatPath(const std::string& path, struct stat& attributes) {
  return TimeCall("stat", [&] { return stat(path.c_str(), &attributes); }) == 0;
}

}  // namespace

Result<AssetReader> AssetReader::Open(const std::string& directory, Pinning pinning, uint64_t min_version,
                                      VersionFloor& release_floor, DistinctBytes& distinct_bytes) {
  AssetReader reader;
  std::error_code error;
  reader.directory_ =
      pinning == Pinning::kResolvedOnce ? std::filesystem::canonical(directory, error).string() : directory;
  if (error) return MakeSystemError(error.value(), "resolve " + directory);
  reader.is_pinned_ = pinning != Pinning::kNone;
  reader.release_floor_ = &release_floor;
  reader.distinct_bytes_ = &distinct_bytes;
  ROWAN_ASSIGN_OR_RETURN(reader.manifest_, ReadAssetManifest(reader.directory_));
  if (reader.manifest_.version < min_version) {
    return MakeWrongAnswer("stale release: {} has version {} after version {} was seen", directory,
                           reader.manifest_.version, min_version);
  }
  release_floor.Raise(reader.manifest_.version);
  return reader;
}

Status AssetReader::LoadSmallFile(uint32_t index) const {
  const Asset asset{AssetKind::kSmallFile, index};
  struct stat attributes{};
  for (uint32_t search_path_index = 0; search_path_index < asset.GetSearchPathIndex(); ++search_path_index) {
    const std::string path = directory_ + "/" + asset.GetCandidatePath(search_path_index);
    if (StatPath(path, attributes)) return MakeWrongAnswer("{} exists, expected ENOENT", path);
    if (errno != ENOENT) return MakeSystemError(errno, "stat " + path);
  }
  const std::string path = directory_ + "/" + asset.GetPath();
  if (!StatPath(path, attributes)) return MakeSystemError(errno, "stat " + path);
  ROWAN_ASSIGN_OR_RETURN(const VersionedFileReader file, OpenAsset(asset, kFirstReadBytes));
  const uint64_t size = asset.GetSize(file.version());
  // Without a pin, stat and open may name different releases, but only if the file has changed since the task began.
  if (file.version() <= manifest_.version && std::cmp_not_equal(attributes.st_size, size)) {
    return MakeWrongAnswer("stat {} gives size {}, expected {}", path, attributes.st_size, size);
  }
  return CheckRemainder(asset, file);
}

Result<VersionedFileReader> AssetReader::OpenTexture(uint32_t index) const {
  return OpenAsset({AssetKind::kTexture, index}, kTextureHeaderBytes);
}

Status AssetReader::SampleTexture(const VersionedFileReader& texture, size_t tile_count,
                                  RandomGenerator& random) const {
  const uint64_t size = Asset{AssetKind::kTexture}.GetSize(texture.version());
  for (size_t tile_index = 0; tile_index < tile_count; ++tile_index) {
    const size_t length = DrawUniform(random, kMinTileBytes, kMaxTileBytes);
    const uint64_t offset = DrawUniform(random, kTextureHeaderBytes, size - length);
    ROWAN_RETURN_IF_ERROR(texture.CheckRange(offset, length));
    distinct_bytes_->RecordRead(texture.GetContentId(), offset, length);
  }
  return {};
}

Status AssetReader::StreamGeometry(uint32_t index) const {
  const Asset asset{AssetKind::kGeometry, index};
  ROWAN_ASSIGN_OR_RETURN(const VersionedFileReader file, OpenAsset(asset, kFirstReadBytes));
  return CheckRemainder(asset, file);
}

Status AssetReader::CheckRemainder(const Asset& asset, const VersionedFileReader& file) const {
  const uint64_t size = asset.GetSize(file.version());
  distinct_bytes_->RecordRead(file.GetContentId(), 0, size);
  return file.CheckRemainder(size);
}

Result<VersionedFileReader> AssetReader::OpenAsset(const Asset& asset, size_t header_size) const {
  const uint64_t floor = release_floor_->Get();
  const std::string path = directory_ + "/" + asset.GetPath();
  ROWAN_ASSIGN_OR_RETURN(VersionedFileReader file, VersionedFileReader::Open(path, asset.GetFileId(), header_size));
  const uint64_t tree_version = is_pinned_ ? manifest_.version : std::max(floor, file.version());
  if (const uint64_t expected_version = asset.GetFileVersion(tree_version); file.version() != expected_version) {
    return MakeWrongAnswer("mixed releases: {} has version {}, but release {} has version {}", path, file.version(),
                           tree_version, expected_version);
  }
  release_floor_->Raise(tree_version);
  distinct_bytes_->RecordRead(file.GetContentId(), 0, std::min<uint64_t>(header_size, asset.GetSize(file.version())));
  return file;
}

}  // namespace rowan
