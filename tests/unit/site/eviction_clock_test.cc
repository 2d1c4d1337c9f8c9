#include "site/eviction_clock.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"
#include "unit/payload/test_objects.h"

namespace rowan {
namespace {

constexpr size_t kCopyBytes = 16 * kKiB;

class EvictionClockTest : public testing::Test {
 protected:
  EvictionClockTest() {
    for (uint64_t sequence = 1; sequence <= 4; ++sequence) {
      const ObjectId object = MakeObjectId(sequence);
      EXPECT_EQ(simulator_.Run(log_->Put(object, MakeObjectData(object, kCopyBytes))), Status());
    }
  }

  // Returns the sequences of the remaining copies.
  std::vector<uint64_t> Evict(uint64_t copy_count) {
    for (uint64_t freed_bytes = 0; freed_bytes < copy_count * kCopyBytes;) {
      freed_bytes += *simulator_.Run(clock_.EvictCopies(copy_count * kCopyBytes - freed_bytes));
    }
    const Result<std::vector<StoredObject>> copies = simulator_.Run(log_->ListObjects(std::nullopt, 10));
    std::vector<uint64_t> sequences;
    for (const StoredObject& copy : *copies) sequences.push_back(copy.object.sequence);
    return sequences;
  }

  Simulator simulator_{1};
  std::unique_ptr<ObjectLog> log_ = *simulator_.Run(ObjectLog::Open(simulator_.AddHost("site").runtime(), "log", {}));
  EvictionClock clock_{*log_};
};

TEST_F(EvictionClockTest, SparesACopyOnceForEachPassInWhichItWasRead) {
  clock_.RecordRead(MakeObjectId(1));
  clock_.RecordRead(MakeObjectId(3));
  EXPECT_THAT(Evict(2), testing::ElementsAre(1, 3));
  clock_.RecordRead(MakeObjectId(1));
  EXPECT_THAT(Evict(1), testing::ElementsAre(1));
}

TEST_F(EvictionClockTest, ReportsAnEmptyLog) {
  EXPECT_THAT(Evict(4), testing::IsEmpty());
  EXPECT_EQ(*simulator_.Run(clock_.EvictCopies(1)), 0);
  EXPECT_EQ(simulator_.Run(clock_.EvictCopies(1)).code(), ErrorCode::kNoSpace);
}

}  // namespace
}  // namespace rowan
