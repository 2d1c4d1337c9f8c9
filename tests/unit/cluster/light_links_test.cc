#include "cluster/light_links.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

TEST(LightLinkSelectorTest, LinkWithABacklogIsNotLightBetweenItsBursts) {
  const std::vector<WorkerLoad> loads{
      {.utilization = 1,
       .links = {{.link_id = 1, .work_rate = 20'000, .has_host_io = true, .pending_request_count = 4000},
                 {.link_id = 2, .work_rate = 200, .has_host_io = true, .pending_request_count = 4000},
                 {.link_id = 3, .work_rate = 200, .has_host_io = true, .pending_request_count = 2}}}};
  LightLinkSelector selector({});
  EXPECT_THAT(selector.Update(TimePoint(1s), loads, {}), testing::IsEmpty());
  EXPECT_THAT(selector.Update(TimePoint(2s), loads, {}), testing::ElementsAre(testing::Field(&LinkMove::link_id, 3)));
}

}  // namespace
}  // namespace rowan
