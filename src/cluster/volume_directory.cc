#include "cluster/volume_directory.h"

namespace rowan {
namespace {

constexpr size_t kMaxCachedVolumes = 65536;
// Below the 2 s within which a server must answer (I8).
constexpr Duration kLookupTimeout = 1500ms;

}  // namespace

VolumeDirectory::VolumeDirectory(GroupClient& catalog) : catalog_(catalog), cache_(kMaxCachedVolumes) {}

Task<Result<VolumeInfo>> VolumeDirectory::FindVolume(VolumeId volume) {
  if (const VolumeInfo* cached = cache_.Find(volume)) co_return *cached;
  const auto [lookup, is_new] = lookups_.try_emplace(volume);
  if (is_new) tasks_.Spawn(RunSharedLookup(volume));
  co_return co_await lookup->second.Get();
}

Task<Result<VolumeInfo>> VolumeDirectory::FindVolumeByName(std::string name) {
  return LookUpVolume({.name = std::move(name)});
}

void VolumeDirectory::ForgetVolume(VolumeId volume) {
  cache_.Erase(volume);
  ++invalidation_count_;
}

void VolumeDirectory::ForgetAllVolumes() {
  cache_.Clear();
  ++invalidation_count_;
}

Task<Result<VolumeInfo>> VolumeDirectory::LookUpVolume(LookUpVolumeRequest request) {
  const uint64_t initial_invalidation_count = invalidation_count_;
  Result<VolumeInfo> volume = co_await catalog_.Call(request, kLookupTimeout);
  if (IsRetryable(volume.code())) {
    co_return MakeError(ErrorCode::kUnavailable, "cannot look up the volume in the catalog: {}", volume.status());
  }
  if (volume.ok() && invalidation_count_ == initial_invalidation_count) cache_.Insert(volume->id, *volume);
  co_return volume;
}

Task<> VolumeDirectory::RunSharedLookup(VolumeId volume) {
  Result<VolumeInfo> result = co_await LookUpVolume({.volume = volume});
  lookups_.extract(volume).mapped().Set(std::move(result));
}

}  // namespace rowan
