// An administrative change does not start after its sender has given up.
#include "rpc/schema/request_id.h"
#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

struct ChangeRequest {
  static constexpr Method kMethod{2, "Change", Role::kClient};
  using Response = Empty;
  RequestId request_id;
};

class StrictDeadlineTest : public RpcTest {
 protected:
  // Leaves a link on which the server has sent no frame, so that the client knows nothing of its clock.
  StrictDeadlineTest() {
    StartServer();
    server_->Register<ChangeRequest>([this](const PeerIdentity&, ChangeRequest) -> Task<Result<Empty>> {
      ++change_count_;
      co_return Empty();
    });
    client_.Send(kServerAddress, EchoRequest());
    while (received_.empty()) simulator_.RunFor(100us);
  }

  Task<Result<Empty>> CallChange(Duration timeout) { return client_.Call(kServerAddress, ChangeRequest(), timeout); }

  size_t change_count_ = 0;
};

TEST_F(StrictDeadlineTest, FirstCallOfALinkDoesNotStartAfterItsTimeout) {
  server_host_.Pause(/*freezes_clock=*/false);
  EXPECT_FALSE(simulator_.Run(CallChange(300ms)).ok());
  simulator_.RunFor(1ms);
  server_host_.Resume();
  simulator_.RunFor(10s);
  EXPECT_EQ(change_count_, 0);
  EXPECT_TRUE(simulator_.Run(CallChange(1s)).ok());
  EXPECT_EQ(change_count_, 1);
}

TEST_F(StrictDeadlineTest, CallDoesNotStartLongAfterItsCancellation) {
  ASSERT_TRUE(simulator_.Run(CallChange(1s)).ok());
  server_host_.Pause(/*freezes_clock=*/false);
  EXPECT_FALSE(simulator_.Run(RunWithTimeout(simulator_.runtime(), 100ms, CallChange(1min))).ok());
  simulator_.RunFor(2s);
  server_host_.Resume();
  simulator_.RunFor(10s);
  EXPECT_EQ(change_count_, 1);
}

}  // namespace
}  // namespace rowan
