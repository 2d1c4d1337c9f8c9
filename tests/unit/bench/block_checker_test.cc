#include "bench/block_checker.h"

#include <gmock/gmock.h>

#include "bench/zipf_distribution.h"

namespace rowan {
namespace {

using testing::HasSubstr;

constexpr uint64_t kWriter = 11;
constexpr uint64_t kPrefillWriter = 12;
constexpr uint64_t kOtherWriter = 13;
constexpr uint64_t kBlockIndex = 3;
constexpr BlockHeader kPrefill{kBlockIndex, kPrefillWriter, 0};

std::string CreateBlock(const BlockHeader& header) {
  std::string block(kLoadBlockBytes, '\0');
  FillBlock(header, block);
  return block;
}

class BlockCheckerTest : public testing::Test {
 protected:
  Status CheckRead(const std::string& block) { return checker_.FinishRead(checker_.BeginRead(kBlockIndex), block); }
  Status CheckRead(const BlockHeader& header) { return CheckRead(CreateBlock(header)); }
  BlockHeader CompleteWrite() {
    const BlockChecker::PendingWrite write = checker_.BeginWrite(kBlockIndex);
    checker_.FinishWrite(write);
    return write.header;
  }

  BlockChecker checker_{8, kWriter, kPrefillWriter};
};

TEST_F(BlockCheckerTest, RejectsWrongContent) {
  std::string flipped = CreateBlock(kPrefill);
  EXPECT_TRUE(CheckRead(flipped).ok());
  flipped.back() ^= 1;
  EXPECT_FALSE(CheckRead(flipped).ok());
  EXPECT_FALSE(CheckRead(std::string(kLoadBlockBytes, '\0')).ok());
  EXPECT_FALSE(CheckRead(CreateBlock(kPrefill).substr(0, 512)).ok());
  EXPECT_FALSE(CheckRead(BlockHeader{kBlockIndex + 1, kPrefillWriter, 0}).ok());
}

TEST_F(BlockCheckerTest, RejectsOverwrittenData) {
  const BlockHeader first = CompleteWrite();
  EXPECT_THAT(CheckRead(kPrefill).message, HasSubstr("stale read"));
  const BlockHeader second = CompleteWrite();
  EXPECT_THAT(CheckRead(first).message, HasSubstr("stale read"));
  EXPECT_TRUE(CheckRead(second).ok());
}

TEST_F(BlockCheckerTest, RejectsOldDataAfterAnUnacknowledgedWriteWasRead) {
  const BlockHeader first = CompleteWrite();
  const BlockHeader second = checker_.BeginWrite(kBlockIndex).header;
  EXPECT_TRUE(CheckRead(first).ok());
  EXPECT_TRUE(CheckRead(second).ok());
  EXPECT_THAT(CheckRead(first).message, HasSubstr("stale read"));
}

TEST_F(BlockCheckerTest, RejectsAnotherProcessesWriteAfterOverwritingIt) {
  const BlockHeader foreign{kBlockIndex, kOtherWriter, 5};
  EXPECT_TRUE(CheckRead(foreign).ok());
  CompleteWrite();
  EXPECT_THAT(CheckRead(foreign).message, HasSubstr("stale read"));
  EXPECT_TRUE(CheckRead(BlockHeader{kBlockIndex, kOtherWriter, 4}).ok());
}

TEST_F(BlockCheckerTest, AcceptsEveryInterleavingOfAnAtomicRegister) {
  struct Client {
    size_t step = 0;
    std::optional<BlockChecker::PendingWrite> write;
    BlockChecker::PendingRead read;
    BlockHeader result;
  };
  RandomGenerator random(1);
  std::array<Client, 8> clients;
  BlockHeader stored = kPrefill;
  for (uint64_t iteration = 1; iteration <= 100'000; ++iteration) {
    if (random() % 50 == 0) stored = {kBlockIndex, kOtherWriter, iteration};
    Client& client = clients[random() % clients.size()];
    switch (client.step++ % 3) {
      case 0:
        client.write = random() % 3 == 0 ? std::optional(checker_.BeginWrite(kBlockIndex)) : std::nullopt;
        client.read = checker_.BeginRead(kBlockIndex);
        break;
      case 1:
        if (client.write) stored = client.write->header;
        client.result = stored;
        break;
      default:
        if (client.write) checker_.FinishWrite(*client.write);
        if (!client.write) ASSERT_EQ(checker_.FinishRead(client.read, CreateBlock(client.result)).message, "");
    }
  }
}

}  // namespace
}  // namespace rowan
