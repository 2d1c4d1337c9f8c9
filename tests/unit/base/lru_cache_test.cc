#include "base/lru_cache.h"

#include <gtest/gtest.h>

#include <string>

namespace rowan {
namespace {

TEST(LruCacheTest, EvictsLeastRecentlyUsed) {
  LruCache<std::string, int> cache(2);
  cache.Insert("a", 1);
  cache.Insert("b", 2);
  ASSERT_NE(cache.Find("a"), nullptr);
  cache.Insert("c", 3);
  EXPECT_EQ(cache.Find("b"), nullptr);
  EXPECT_EQ(*cache.Find("a"), 1);
  EXPECT_EQ(*cache.Find("c"), 3);
}

TEST(LruCacheTest, TracksCostThroughReplacementAndErasure) {
  LruCache<int, int> cache(10);
  cache.Insert(1, 1, 4);
  cache.Insert(2, 2, 4);
  cache.Insert(1, 3, 6);
  EXPECT_EQ(cache.total_cost(), 10);
  EXPECT_EQ(*cache.Find(1), 3);
  cache.Erase(2);
  EXPECT_EQ(cache.total_cost(), 6);
  cache.Clear();
  EXPECT_EQ(cache.total_cost(), 0);
  EXPECT_EQ(cache.Find(1), nullptr);
}

TEST(LruCacheTest, OversizedEntryEvictsAllOthers) {
  LruCache<int, int> cache(10);
  cache.Insert(1, 1);
  cache.Insert(2, 2, 50);
  EXPECT_EQ(cache.size(), 1);
  EXPECT_EQ(*cache.Find(2), 2);
}

}  // namespace
}  // namespace rowan
