#include "base/hashed_pointer_set.h"

#include <gtest/gtest.h>

#include <random>

namespace rowan {
namespace {

struct Element {
  size_t hash = 0;
  bool is_inserted = false;
};

// Few distinct hashes, some of which wrap around the end of the table, make long runs of probes.
TEST(HashedPointerSetTest, FindsExactlyTheInsertedElementsAmongCollisions) {
  std::mt19937_64 random(1);
  std::vector<Element> elements(100);
  for (Element& element : elements) element.hash = random() % 40 - 20;
  HashedPointerSet<Element> set;
  for (int step = 0; step < 5000; ++step) {
    Element& changed = elements[random() % elements.size()];
    const bool inserts = !changed.is_inserted && random() % 4 != 0;
    inserts ? set.Insert(changed.hash, changed) : set.Erase(changed.hash, changed);
    changed.is_inserted = inserts;
    for (const Element& element : elements) {
      const Element* found = set.Find(element.hash, [&](const Element& candidate) { return &candidate == &element; });
      ASSERT_EQ(found, element.is_inserted ? &element : nullptr) << "at step " << step;
    }
  }
}

}  // namespace
}  // namespace rowan
