// A reader's cache of the forwards of recoded objects (rpc/schema/recoding.h), and the batched lookups that fill it.
// Objects are immutable, so an outdated forward never gives wrong bytes: at worst its target has been deleted.
#pragma once

#include <map>

#include "base/lru_cache.h"
#include "cluster/cluster_view.h"
#include "rpc/schema/recoding.h"
#include "runtime/batcher.h"

namespace rowan {

class ForwardDirectory {
 public:
  explicit ForwardDirectory(NodeContext context) : context_(context) {}

  // Valid until the next co_await.
  const ObjectRange* FindCachedTarget(const ObjectId& object) {
    return cache_.size() > 0 ? cache_.Find(object) : nullptr;
  }
  bool IsCached(const ObjectId& object) { return FindCachedTarget(object) != nullptr; }
  void Forget(const ObjectId& object) { cache_.Erase(object); }
  // The target of `object`, from the cache or else its shard. Errors: kNotFound if it has none, kUnavailable.
  Task<Result<ObjectRange>> FindTarget(ObjectId object);

 private:
  static constexpr size_t kMaxCachedForwards = 128 * 1024;

  Task<Result<std::vector<Result<ObjectRange>>>> LookUpTargets(std::vector<ObjectId> objects, Duration timeout);
  Task<Result<std::vector<ObjectForward>>> CallShard(FindForwardsRequest request, Duration timeout);
  Task<Result<GroupId>> FindShard(VolumeId id, Duration timeout);

  NodeContext context_;
  LruCache<ObjectId, ObjectRange> cache_{kMaxCachedForwards};
  std::map<VolumeId, Batcher<ObjectId, Result<ObjectRange>>> lookups_;
  std::map<VolumeId, GroupId> deleted_volume_shards_;
};

}  // namespace rowan
