#include "client/release/prefetch_sources.h"

#include <gtest/gtest.h>

#include "rpc/rpc_server.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr uint64_t kGuessBytes = 128 * kKiB;

BufferList MakeData(ByteRange range) { return BufferList(Buffer::Copy(std::string(range.length, 'x'))); }

class PrefetchSourcesTest : public testing::Test {
 protected:
  void StartSite() {
    site_.Register<ListServersRequest>([this](const PeerIdentity&, ListServersRequest) -> Task<Result<ServerList>> {
      co_return ServerList{.sites = {endpoint_}, .feature_version = kLatestFeatureVersion};
    });
    site_.Register<ReadRequest>([this](const PeerIdentity&, ReadRequest request) -> Task<Result<ReadResponse>> {
      ++read_count_;
      co_return ReadResponse{.data = MakeData(request.range)};
    });
    site_.Register<PrefetchRequest>(
        [this](const PeerIdentity&, PrefetchRequest request) -> Task<Result<PrefetchResponse>> {
          co_return PrefetchResponse{retry_delay_ > 0s ? BufferList() : MakeData(request.range), bytes_per_second_,
                                     retry_delay_};
        });
    ASSERT_TRUE(site_.Listen(endpoint_.address).ok());
    ASSERT_TRUE(simulator_.Run(pool_.Connect()).ok());
  }

  Task<Result<BufferList>> StartGuess() { return sources_.FetchGuess({.range = {0, kGuessBytes}}); }
  Duration GetGuessDelay() { return sources_.GetGuessTime() - pool_.runtime().Now(); }

  // Runs as many guesses at once as the window permits, and returns their count.
  size_t FillWindow() {
    std::vector<Task<Result<BufferList>>> guesses;
    while (sources_.GetGuessTime() <= pool_.runtime().Now()) guesses.push_back(StartGuess());
    return simulator_.Run(RunAll(std::move(guesses))).size();
  }

  const Endpoint endpoint_{"site", "site:1"};
  uint64_t bytes_per_second_ = 0;
  Duration retry_delay_{};
  size_t read_count_ = 0;
  Simulator simulator_{1};
  RpcServer site_{simulator_.AddHost("site").runtime()};
  RpcClient rpc_client_{simulator_.AddHost("host", Role::kClient).runtime()};
  ServerPool pool_{rpc_client_, {.kind = NodeKind::kSite, .servers = {endpoint_}}};
  ResponseTimeEstimator estimator_;
  PrefetchSources sources_{pool_, estimator_};
};

TEST_F(PrefetchSourcesTest, WindowDoublesWithEachRoundTrip) {
  StartSite();
  for (const size_t expected_count : {2, 4, 8}) EXPECT_EQ(FillWindow(), expected_count);
}

TEST_F(PrefetchSourcesTest, GuessesFollowTheRateOfTheSite) {
  StartSite();
  bytes_per_second_ = kGuessBytes;
  for (int index = 0; index < 2; ++index) ASSERT_TRUE(simulator_.Run(StartGuess()).ok());
  EXPECT_GT(GetGuessDelay(), 900ms);
  EXPECT_LE(GetGuessDelay(), 1s);
}

TEST_F(PrefetchSourcesTest, RefusalDelaysGuessesAndResetsTheWindow) {
  StartSite();
  FillWindow();
  retry_delay_ = 200ms;
  EXPECT_EQ(simulator_.Run(StartGuess()).code(), ErrorCode::kOverloaded);
  EXPECT_TRUE(sources_.AreSitesBusy());
  EXPECT_GE(GetGuessDelay(), 100ms);

  retry_delay_ = {};
  simulator_.RunFor(400ms);
  EXPECT_EQ(FillWindow(), 1U);
  EXPECT_FALSE(sources_.AreSitesBusy());
  EXPECT_EQ(read_count_, 0U);
}

TEST_F(PrefetchSourcesTest, LowRateOrLongRetryDelayShowsManyCompetitors) {
  StartSite();
  EXPECT_FALSE(sources_.HasFewCompetitors());
  const auto has_few_competitors_after = [&](uint64_t bytes_per_second, Duration retry_delay) {
    bytes_per_second_ = bytes_per_second;
    retry_delay_ = retry_delay;
    std::ignore = simulator_.Run(StartGuess());
    return sources_.HasFewCompetitors();
  };
  EXPECT_TRUE(has_few_competitors_after(0, 0s));
  EXPECT_FALSE(has_few_competitors_after(kMiB, 0s));
  EXPECT_TRUE(has_few_competitors_after(50 * kMiB, 0s));
  EXPECT_FALSE(has_few_competitors_after(0, 800ms));
  EXPECT_TRUE(has_few_competitors_after(0, 30ms));
  simulator_.RunFor(11s);
  EXPECT_FALSE(sources_.HasFewCompetitors());
}

}  // namespace
}  // namespace rowan
