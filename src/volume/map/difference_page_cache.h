// Recent pages of differences, so that the sites that stage one release share one read of each page.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/lru_cache.h"
#include "rpc/schema/shard_admin.h"
#include "runtime/synchronization.h"

namespace rowan {

class DifferencePageCache {
 public:
  using PageReader = std::function<Task<Result<DifferencePage>>()>;
  // A page is served for this long, so that a repair of the map soon takes effect.
  static constexpr Duration kLifetime = 10s;

  explicit DifferencePageCache(Runtime& runtime);
  // Calls in progress fail with kUnavailable.
  ~DifferencePageCache();

  // Returns the page that `key` names. It calls `read` unless the page is cached or being read. That task continues if
  // this one is cancelled, so it must own what it uses. An error is not cached.
  Task<Result<DifferencePage>> GetPage(std::string key, const PageReader& read);

 private:
  using PageFuture = Future<Result<DifferencePage>>;
  struct Entry {
    PageFuture page;
    TimePoint expiry_time;
  };

  Task<> RunRead(std::string key, Task<Result<DifferencePage>> read);

  Runtime& runtime_;
  LruCache<std::string, Entry> pages_;
  std::map<std::string, PageFuture> pending_pages_;
  std::optional<Timer> idle_timer_;
  TaskGroup reads_;
};

}  // namespace rowan
