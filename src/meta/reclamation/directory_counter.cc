#include "meta/reclamation/directory_counter.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr uint32_t kInodesPerMillisecond = 256;

}  // namespace

Task<> RunDirectoryCounts(Runtime& runtime, Shard& shard, Term term) {
  while (true) {
    bool has_progress = false;
    if (shard.GetFeatureVersion() >= kFeatureVersion5) {
      for (const VolumeId volume : shard.state().garbage().ListUncountedVolumes()) {
        const auto propose_step = [&shard, term, volume](uint32_t inode_count) {
          return shard.ProposeStep(term, CountDirectoriesCommand{volume, inode_count});
        };
        has_progress |= (co_await shard.RunBackgroundStep(kInodesPerMillisecond, propose_step)).ok();
      }
    }
    if (!has_progress) co_await runtime.Sleep(kPollInterval);
  }
}

}  // namespace rowan
