#include "gateway/upload_table.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

constexpr VolumeId kVolume(7);
constexpr Generation kGeneration(3);

class UploadTableTest : public testing::Test {
 protected:
  UploadTableTest() { state_->BeginGeneration(kGeneration, /*first_sequence=*/1); }

  Attachment::ObjectReservation ReserveObjects(PlacementGroupId group = PlacementGroupId(1)) {
    return state_->ReserveObject(kVolume, {group}, kObjectsPerUploadReservation);
  }

  // Returns the first id. Only the table keeps the reservation.
  ObjectId AddReservation(const std::string& client_name = "host-a") {
    const Attachment::ObjectReservation first = ReserveObjects();
    EXPECT_TRUE(table_.AddReservation(first, client_name).ok());
    return *first;
  }

  Attachment::ObjectReservation ClaimObject(ObjectId first, uint64_t index, const std::string& client_name = "host-a") {
    first.sequence += index;
    return table_.ClaimObject(first, client_name);
  }

  const std::shared_ptr<GenerationState> state_ = std::make_shared<GenerationState>();
  UploadTable table_;
};

TEST_F(UploadTableTest, EachReservedIdCanBeClaimedOnce) {
  const ObjectId first = AddReservation();
  for (uint64_t index = kObjectsPerUploadReservation; index-- > 0;) {
    EXPECT_NE(ClaimObject(first, index), nullptr);
    EXPECT_EQ(ClaimObject(first, index), nullptr);
  }
  EXPECT_EQ(ClaimObject(first, kObjectsPerUploadReservation), nullptr);
}

TEST_F(UploadTableTest, ClientCannotClaimTheIdsOfAnother) {
  const ObjectId first = AddReservation("host-a");
  AddReservation("host-b");
  EXPECT_EQ(ClaimObject(first, 0, "host-b"), nullptr);
  EXPECT_EQ(ClaimObject(first, kObjectsPerUploadReservation, "host-a"), nullptr);
  EXPECT_NE(ClaimObject(first, 0, "host-a"), nullptr);
  EXPECT_NE(ClaimObject(first, kObjectsPerUploadReservation, "host-b"), nullptr);
}

TEST_F(UploadTableTest, RefusesAnotherVolumeGenerationOrPlacementGroup) {
  const ObjectId first = AddReservation();
  std::vector<ObjectId> others(5, first);
  others[0].volume = VolumeId(6);
  others[1].volume = VolumeId(8);
  others[2].generation = Generation(2);
  others[3].generation = Generation(4);
  others[4].placement = ReserveObjects(PlacementGroupId(2))->placement;
  for (const ObjectId& other : others) {
    EXPECT_EQ(ClaimObject(other, 0), nullptr);
  }
  EXPECT_NE(ClaimObject(first, 0), nullptr);
}

TEST_F(UploadTableTest, ClaimHoldsTheWatermarkAfterItsReservationIsRemoved) {
  const ObjectId first = AddReservation();
  const ObjectId second = AddReservation();
  Attachment::ObjectReservation claim = ClaimObject(first, 5);
  table_.RemoveReservation(first);
  EXPECT_EQ(ClaimObject(first, 6), nullptr);
  EXPECT_EQ(state_->GetWatermark(kGeneration), first.sequence);
  claim = {};
  EXPECT_EQ(state_->GetWatermark(kGeneration), second.sequence);
  table_.RemoveAllReservations();
  EXPECT_EQ(state_->GetWatermark(kGeneration), second.sequence + kObjectsPerUploadReservation);
  EXPECT_EQ(ClaimObject(second, 0), nullptr);
}

TEST_F(UploadTableTest, FullTableRefusesUntilAReservationIsRemoved) {
  constexpr size_t kMaxReservationCount = 32 * 1024;
  const ObjectId first = AddReservation();
  for (size_t count = 1; count < kMaxReservationCount; ++count) {
    AddReservation();
  }
  EXPECT_EQ(table_.AddReservation(ReserveObjects(), "host-a").code, ErrorCode::kOverloaded);
  table_.RemoveReservation(first);
  EXPECT_TRUE(table_.AddReservation(ReserveObjects(), "host-a").ok());
}

}  // namespace
}  // namespace rowan
