// Decides what a host fetches ahead from its releases (journal/cold-hosts.md):
//   - the continuation of a sequential read;
//   - after repeated misses, the rest of that part of the file, or of the directory's small files;
//   - once reads have earned credit, the same after a first miss;
//   - even from saturated servers, the rest of a file's region or a directory's small files that it reads densely;
//   - what hosts with similar reads have read, as the site advises;
//   - the new versions of the files that the host has read, from the time at which the site has staged them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/release/directory_cache.h"
#include "client/release/release_content.h"
#include "rpc/schema/read_advice.h"

namespace rowan {

class ReleasePrefetcher {
 public:
  ReleasePrefetcher(ServerPool& sites, std::string channel, ReleaseContent& content, DirectoryCache& directories);

  // Call it before ReleaseContent::Read. `directory` has the file, or is InodeId() if that is not known.
  void RecordRead(const ReleasedFile& file, InodeId directory, ByteRange range);

 private:
  struct FileState {
    std::string name;  // Empty if it is not known.
    uint32_t miss_count = 0;
    ByteRange stream;  // The latest run of contiguous reads.
  };

  static constexpr uint64_t kDenseBlockBytes = 256 * kKiB;
  static constexpr uint64_t kDenseRegionBytes = 2 * kMiB;
  // Of one region, by block.
  using MissCounts = std::array<uint32_t, kDenseRegionBytes / kDenseBlockBytes>;

  struct RegionUse {
    FileRegion region;
    ContentKey content;
  };

  FileState& GetFileState(const ReleasedFile& file, InodeId directory);
  uint64_t GetGuessBytes(uint32_t miss_count) const;
  void PrefetchDensePart(const ReleasedFile& file, uint64_t miss_offset);
  void PrefetchSiblings(const ReleasedFile& file, InodeId directory);
  void RecordUse(RegionUse use);

  Task<> RunAdvice();
  Task<> RequestAdvice();
  // The file and the range that `use.region` names in the tree of `reader`, unless the file still has `use.content`.
  Task<std::optional<std::pair<ReleasedFile, ByteRange>>> ResolveRegion(std::shared_ptr<ViewReader> reader,
                                                                        RegionUse use);
  Task<> PrefetchRegions(std::vector<RegionUse> uses);
  Task<> WarmRelease(Release release);

  ServerPool& sites_;
  Runtime& runtime_;
  ReleaseContent& content_;
  DirectoryCache& directories_;
  LruCache<ContentKey, FileState> files_;
  LruCache<std::pair<ContentKey, uint64_t>, MissCounts> region_miss_counts_;
  LruCache<std::pair<VolumeId, InodeId>, uint32_t> directory_miss_counts_;
  // The newest snapshot that the host has read of each volume.
  std::map<VolumeId, std::shared_ptr<ViewReader>> readers_;
  std::deque<RegionUse> history_;                                       // Oldest first.
  absl::flat_hash_set<std::pair<ContentKey, uint64_t>> known_regions_;  // The content and index of each of `history_`.

  AdviseReadsRequest next_request_;
  ReleaseNumber warmed_release_;
  WaitQueue missed_;
  TaskGroup resolutions_;
  TaskGroup warming_;
  TaskGroup advice_;
};

}  // namespace rowan
