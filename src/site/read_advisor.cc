#include "site/read_advisor.h"

#include <algorithm>

#include "base/checksum.h"

namespace rowan {
namespace {

// Together, these bound the memory to about 70 MiB.
constexpr size_t kMaxHostCount = 256;
constexpr size_t kMaxRegionsPerHost = 4096;
constexpr size_t kMaxRegionCount = 128 * 1024;
// Hosts are compared by this many of the asking host's latest regions.
constexpr size_t kComparedRegionCount = 32;
constexpr size_t kSimilarHostCount = 4;

}  // namespace

ReadAdvisor::ReadAdvisor() : regions_(kMaxRegionCount) {}

Result<std::vector<FileRegion>> ReadAdvisor::AdviseHost(const AdviseReadsRequest& request) {
  if (request.read_regions.size() > kMaxAdviceRegionCount) {
    return MakeError(ErrorCode::kInvalidArgument, "read_regions has {} elements; the limit is {}",
                     request.read_regions.size(), kMaxAdviceRegionCount);
  }
  Host& host = FindOrAddHost(request);
  const uint64_t channel_hash = ComputeChecksum(request.channel);
  for (const FileRegion& region : request.read_regions) {
    const RegionId id = ComputeChecksum(EncodeToString(region), channel_hash);
    if (region.name.size() > kMaxNameBytes || !host.read_ids.insert(id).second) continue;
    if (regions_.Find(id) == nullptr) regions_.Insert(id, region);
    host.history.push_back(id);
  }
  for (; host.history.size() > kMaxRegionsPerHost; host.history.pop_front()) host.read_ids.erase(host.history.front());
  return request.requests_regions ? RankRegions(host) : std::vector<FileRegion>();
}

std::vector<FileRegion> ReadAdvisor::ListReadRegions(VolumeId volume) const {
  std::vector<FileRegion> regions;
  std::ranges::copy_if(regions_.GetValues(), std::back_inserter(regions),
                       [&](const FileRegion& region) { return region.volume == volume; });
  return regions;
}

ReadAdvisor::Host& ReadAdvisor::FindOrAddHost(const AdviseReadsRequest& request) {
  const auto known = std::ranges::find_if(
      hosts_, [&](const Host& host) { return host.session == request.session && host.channel == request.channel; });
  if (known != hosts_.end()) {
    hosts_.splice(hosts_.begin(), hosts_, known);
  } else {
    if (hosts_.size() == kMaxHostCount) hosts_.pop_back();
    hosts_.push_front({request.channel, request.session});
  }
  return hosts_.front();
}

std::vector<const ReadAdvisor::Host*> ReadAdvisor::ListSimilarHosts(const Host& host) const {
  const auto first_compared = host.history.end() - std::min(host.history.size(), kComparedRegionCount);
  std::vector<std::pair<size_t, const Host*>> overlaps;
  for (const Host& other : hosts_) {
    if (&other == &host || other.channel != host.channel) continue;
    const size_t count =
        std::count_if(first_compared, host.history.end(), [&](RegionId id) { return other.read_ids.contains(id); });
    if (count > 0) overlaps.emplace_back(count, &other);
  }
  std::ranges::sort(overlaps, std::greater(),
                    [](const auto& overlap) { return std::pair(overlap.first, overlap.second->history.size()); });
  std::vector<const Host*> similar_hosts;
  for (size_t index = 0; index < std::min(overlaps.size(), kSimilarHostCount); ++index) {
    similar_hosts.push_back(overlaps[index].second);
  }
  return similar_hosts;
}

// A region ranks higher the more hosts have read it, and the sooner they did, because hot regions are read first.
std::vector<FileRegion> ReadAdvisor::RankRegions(Host& host) {
  absl::flat_hash_map<RegionId, size_t> scores;
  for (const Host* other : ListSimilarHosts(host)) {
    for (size_t index = 0; index < other->history.size(); ++index) {
      const RegionId id = other->history[index];
      if (!host.read_ids.contains(id) && !host.advised_ids.contains(id)) scores[id] += 2 * kMaxRegionsPerHost - index;
    }
  }
  std::vector<std::pair<size_t, RegionId>> ranking;
  for (const auto& [id, score] : scores) ranking.emplace_back(score, id);
  std::ranges::sort(ranking, std::greater());
  ranking.resize(std::min(ranking.size(), kMaxAdviceRegionCount));

  if (host.advised_ids.size() > kMaxRegionsPerHost) host.advised_ids.clear();
  std::vector<FileRegion> regions;
  for (const auto& [score, id] : ranking) {
    host.advised_ids.insert(id);
    if (const FileRegion* region = regions_.Find(id)) regions.push_back(*region);
  }
  return regions;
}

}  // namespace rowan
