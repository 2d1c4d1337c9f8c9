#include "catalog/status/volume_diagnosis.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

using enum ProblemKind;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr WallTime kNow = 1000h;

std::vector<ProblemKind> ListKinds(const VolumeSpace& space) {
  std::vector<ProblemKind> kinds;
  for (const Problem& problem : DiagnoseVolume("shots", space, kNow, /*max_mirror_lag=*/2h)) {
    kinds.push_back(problem.kind);
  }
  return kinds;
}

TEST(VolumeDiagnosisTest, QuotaIsReportedFrom95Percent) {
  EXPECT_THAT(ListKinds({.used_bytes = 1000}), IsEmpty());
  EXPECT_THAT(ListKinds({.used_bytes = 949, .quota_bytes = 1000}), IsEmpty());
  EXPECT_THAT(ListKinds({.used_bytes = 950, .quota_bytes = 1000}), ElementsAre(kVolumeAtQuota));
  EXPECT_THAT(ListKinds({.used_bytes = 1, .quota_bytes = UINT64_MAX}), IsEmpty());
}

TEST(VolumeDiagnosisTest, MirrorIsReportedAboveTheMaximumLag) {
  EXPECT_THAT(ListKinds({.mirrored_time = kNow - 2h, .oldest_mirror_snapshot_time = kNow + 1h}), IsEmpty());
  EXPECT_THAT(ListKinds({.mirrored_time = kNow - 3h}), ElementsAre(kMirrorBehind));
  EXPECT_THAT(ListKinds({.oldest_mirror_snapshot_time = kNow - 3h}), ElementsAre(kMirrorBehind));
}

TEST(VolumeDiagnosisTest, TransactionIsReportedAfterAnIdleHour) {
  EXPECT_THAT(ListKinds({.idlest_transaction = TransactionInfo{.change_time = kNow - 1h}}), IsEmpty());
  EXPECT_THAT(ListKinds({.idlest_transaction = TransactionInfo{.change_time = kNow - 61min}}), ElementsAre(kOther));
}

TEST(VolumeDiagnosisTest, ScheduleIsReportedIfItIsLateOrLacksItsLastSnapshot) {
  EXPECT_THAT(ListKinds({.schedule = ScheduleProgress{kNow - 60s, true}}), IsEmpty());
  EXPECT_THAT(ListKinds({.schedule = ScheduleProgress{kNow - 61s, true}}), ElementsAre(kScheduleOverdue));
  EXPECT_THAT(ListKinds({.schedule = ScheduleProgress{kNow + 1h, false}}), ElementsAre(kScheduleOverdue));
}

}  // namespace
}  // namespace rowan
