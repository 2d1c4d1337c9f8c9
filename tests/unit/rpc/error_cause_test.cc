// The cause of an error reaches the caller, and no text sets one between peers.
#include "base/legacy_errors.h"
#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

struct NestedErrors {
  Result<uint64_t> result;
  static constexpr size_t kBaseFieldCount = 1;
  Status added_status;
};

struct FailRequest {
  static constexpr Method kMethod{2, "Fail", Role::kClient};
  using Response = NestedErrors;
  bool is_nested = false;
};

class ErrorCauseTest : public RpcTest {
 protected:
  // Returns `error` as `client` receives it in each position of a response.
  std::vector<Status> TransmitError(RpcClient& client, Status error) {
    server_->Register<FailRequest>([error](const PeerIdentity&, FailRequest request) -> Task<Result<NestedErrors>> {
      if (!request.is_nested) co_return error;
      co_return NestedErrors{error, error};
    });
    const NestedErrors nested = *simulator_.Run(client.Call(kServerAddress, FailRequest{true}, 1s));
    return {simulator_.Run(client.Call(kServerAddress, FailRequest{}, 1s)).status(), nested.result.status(),
            nested.added_status};
  }
};

TEST_F(ErrorCauseTest, CauseIsIndependentOfTheMessage) {
  StartServer();
  for (const Status& error :
       {MakeError(ErrorCode::kUnavailable, ErrorCause::kDataLost, "any text"),
        MakeError(ErrorCode::kNotFound, "path {:?}", kLostCopiesMessage),
        MakeError(ErrorCode::kStale, "volume 3: the snapshot has been deleted"), MakeError(ErrorCode::kBusy)}) {
    EXPECT_THAT(TransmitError(client_, error), testing::Each(error));
  }
}

TEST(StoredErrorTest, CarriesTheCauseAsAPhrase) {
  for (const Status& error :
       {MakeError(ErrorCode::kNotFound, ErrorCause::kDataLost, "{} 7", kLostCopiesMessage),
        MakeError(ErrorCode::kUnavailable, ErrorCause::kDataLost, "{} 7 intact", kLostFragmentsMessage),
        MakeError(ErrorCode::kIoError, ErrorCause::kDataLostAtSource, "inode 2: {}", kLostAtSourceMessage),
        MakeError(ErrorCode::kStale, ErrorCause::kVolumeDeleted, "volume 3 has been deleted"),
        MakeError(ErrorCode::kUnavailable, ErrorCause::kFreeingSpace, "{}", kFreeingSpaceMessage),
        MakeError(ErrorCode::kRecallNeeded, ErrorCause::kRetainedQuota, "{}", kRetainedQuotaMessage),
        MakeError(ErrorCode::kNoSpace, ErrorCause::kMoveCancelled, "{}", kMoveCancelledMessage)}) {
    EXPECT_EQ(Decode<std::vector<Status>>(EncodeToString(std::vector{error}))->front(), error);
  }
}

TEST(StoredErrorTest, HasTheBytesOfRelease04) {
  const Status error = MakeError(ErrorCode::kStale, ErrorCause::kVolumeDeleted, "volume 3 was deleted");
  EXPECT_EQ(EncodeToString(error), "\x02\x08\x14volume 3 was deleted");
  EXPECT_EQ(Decode<std::vector<Status>>(EncodeToString(std::vector{error}))->front(), error);
}

}  // namespace
}  // namespace rowan
