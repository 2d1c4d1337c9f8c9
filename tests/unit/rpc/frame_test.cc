#include "rpc/frame.h"

#include <gtest/gtest.h>

#include <random>

namespace rowan {
namespace {

// Feeds `bytes` in fragments of random size, until they end or the parser fails.
std::vector<Frame> ParseAll(FrameParser& parser, std::string_view bytes, std::mt19937_64& random) {
  std::vector<Frame> frames;
  while (!bytes.empty() && parser.status().ok()) {
    const std::span<char> space = parser.PrepareRead();
    const size_t size = bytes.copy(space.data(), std::min<size_t>(space.size(), 1 + random() % (1 << random() % 22)));
    EXPECT_GT(size, 0);
    bytes.remove_prefix(size);
    parser.CommitRead(size);
    while (std::optional<Frame> frame = parser.ParseFrame()) frames.push_back(*frame);
  }
  return frames;
}

std::string EncodeFrames(const std::vector<Frame>& frames) {
  Encoder encoder;
  for (const Frame& frame : frames) EncodeFrame(encoder, frame.header, frame.body);
  return encoder.TakeString();
}

std::vector<Frame> CreateFrames(std::mt19937_64& random, int max_size_bits) {
  std::vector<Frame> frames(30);
  for (Frame& frame : frames) {
    frame = {{.call_id = random()}, Buffer::AllocateZeroed(random() % (1 << random() % (max_size_bits + 1)))};
    for (size_t offset = 0; offset < frame.body.size(); offset += 1 + offset / 64) {
      frame.body.mutable_span()[offset] = static_cast<char>(random());
    }
  }
  return frames;
}

TEST(FrameParserTest, ReturnsTheSameFramesForAnyFragmentation) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    const std::string bytes = EncodeFrames(CreateFrames(random, seed % 4 == 0 ? 24 : 14));
    FrameParser parser;
    ASSERT_TRUE(EncodeFrames(ParseAll(parser, bytes, random)) == bytes) << "seed " << seed;
    EXPECT_FALSE(parser.has_unparsed_bytes());
  }
}

TEST(FrameParserTest, ReturnsOnlyAPrefixOfDamagedInput) {
  int failure_count = 0;
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    std::mt19937_64 random(seed);
    std::string bytes = EncodeFrames(CreateFrames(random, 7));
    for (int count = 1 << random() % 12; count > 0; --count) {
      bytes[random() % bytes.size()] = static_cast<char>(random());
    }
    FrameParser parser;
    ASSERT_TRUE(bytes.starts_with(EncodeFrames(ParseAll(parser, bytes, random)))) << "seed " << seed;
    failure_count += parser.status().ok() ? 0 : 1;
  }
  EXPECT_GT(failure_count, 1000);
}

TEST(FrameParserTest, DoesNotAllocateAnAnnouncedSize) {
  std::mt19937_64 random(1);
  const FrameHeader header{.body_size = kMaxMessageBytes};
  FrameParser parser;
  ParseAll(parser, {reinterpret_cast<const char*>(&header), sizeof(header)}, random);
  EXPECT_TRUE(parser.status().ok());
  EXPECT_LT(parser.PrepareRead().size(), kMaxMessageBytes / 10);
}

TEST(FrameParserTest, ReleasesItsLargeChunkAfterABurst) {
  std::mt19937_64 random(1);
  FrameParser parser;
  ParseAll(parser, EncodeFrames(std::vector<Frame>(1000, {{}, Buffer::AllocateZeroed(4096)})), random);
  for (int count = 0; count < 20; ++count) ParseAll(parser, EncodeFrames({{{.type = FrameType::kPing}}}), random);
  EXPECT_LE(parser.PrepareRead().size(), 16 * kKiB);
}

}  // namespace
}  // namespace rowan
