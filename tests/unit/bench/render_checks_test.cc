// Each check of the render wave must fail on the defect that it is for.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "bench/asset_reader.h"
#include "bench/content.h"
#include "bench/shot_directory.h"

namespace rowan {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr Asset kChangingAsset{AssetKind::kSmallFile, 10};

class RenderChecksTest : public testing::Test {
 protected:
  RenderChecksTest() { fs::create_directory(root_); }
  ~RenderChecksTest() override { fs::remove_all(root_); }

  AssetChanges WriteRelease(const std::string& name, uint32_t version) {
    return *WriteAssetTree(root_ / name, {version, 30, 2, 1});
  }
  void SelectRelease(const std::string& name) {
    fs::remove(root_ / "current");
    fs::create_directory_symlink(name, root_ / "current");
  }
  Result<AssetReader> OpenCurrent(bool is_pinned) {
    return AssetReader::Open(root_ / "current", is_pinned ? Pinning::kResolvedOnce : Pinning::kNone, floor_.Get(),
                             floor_, distinct_bytes_);
  }

  const fs::path root_ = fs::temp_directory_path() / fmt::format("rowan-render-{:x}", CreateRandomSeed());
  VersionFloor floor_;
  DistinctBytes distinct_bytes_;
};

TEST(ContentTest, DependsOnSeedAndOffsetAtEveryAlignment) {
  std::string content(20'000, '\0');
  FillContent(7, 0, content);
  for (size_t offset = 0; offset < 20; ++offset) {
    const std::string_view range = std::string_view(content).substr(offset, 9000 + offset);
    EXPECT_TRUE(MatchesContent(7, offset, range));
    EXPECT_FALSE(MatchesContent(7, offset + 8, range));
    EXPECT_FALSE(MatchesContent(8, offset, range));
  }
}

TEST(DistinctBytesTest, CountsOverlappingRangesOnce) {
  DistinctBytes bytes;
  bytes.RecordRead(1, 10, 10);
  bytes.RecordRead(1, 30, 10);
  bytes.RecordRead(1, 32, 2);
  EXPECT_EQ(bytes.GetByteCount(), 20);
  bytes.RecordRead(1, 15, 20);
  EXPECT_EQ(bytes.GetByteCount(), 30);
  bytes.RecordRead(2, 15, 20);
  EXPECT_EQ(bytes.GetByteCount(), 50);
}

TEST_F(RenderChecksTest, AnUpdateWritesOnlyChangedFiles) {
  EXPECT_EQ(WriteRelease("1", 1).file_count, 33);
  EXPECT_EQ(WriteRelease("1", 2).file_count, 5);
  SelectRelease("1");
  const AssetReader reader = *OpenCurrent(true);
  for (uint32_t index = 0; index < 30; ++index) EXPECT_EQ(reader.LoadSmallFile(index).message, "");
  EXPECT_EQ(reader.StreamGeometry(0).message, "");
}

TEST_F(RenderChecksTest, JobMayKeepOnlyAReleaseThatWasCurrentWhenItBegan) {
  WriteRelease("1", 1);
  floor_.Raise(2);
  const auto open_job = [&](uint64_t min_version) {
    return AssetReader::Open(root_ / "1", Pinning::kByJob, min_version, floor_, distinct_bytes_).status();
  };
  EXPECT_EQ(open_job(1).message, "");
  EXPECT_NE(open_job(2).message.find("stale release"), std::string::npos);
}

TEST_F(RenderChecksTest, DetectsWrongTruncatedAndSpuriousFiles) {
  WriteRelease("1", 1);
  SelectRelease("1");
  const AssetReader reader = *OpenCurrent(true);
  const fs::path geometry = root_ / "1/geometry/cache-0.abc";
  fs::resize_file(geometry, 3'000'000);
  EXPECT_THAT(reader.StreamGeometry(0).message, HasSubstr("has 3000000 bytes"));
  std::fstream(geometry).seekp(2'000'001).write("wrong", 5);
  EXPECT_THAT(reader.StreamGeometry(0).message, HasSubstr("are not those of version 1"));

  RandomGenerator random(1);
  fs::resize_file(root_ / "1/textures/texture-1.tx", 4096);
  fs::resize_file(root_ / "1/textures/texture-1.tx", 2 << 20);
  EXPECT_THAT(reader.SampleTexture(*reader.OpenTexture(1), 1, random).message, HasSubstr("are not those of version 1"));

  fs::copy(root_ / "1" / kChangingAsset.GetPath(), root_ / "1" / kChangingAsset.GetCandidatePath(0));
  EXPECT_THAT(reader.LoadSmallFile(kChangingAsset.index).message, HasSubstr("expected ENOENT"));
}

TEST_F(RenderChecksTest, APinnedTaskMustSeeOneRelease) {
  WriteRelease("1", 1);
  WriteRelease("2", 2);
  SelectRelease("1");
  const AssetReader reader = *OpenCurrent(true);
  SelectRelease("2");
  EXPECT_EQ(OpenCurrent(true)->manifest().version, 2);
  EXPECT_EQ(reader.LoadSmallFile(kChangingAsset.index).message, "");
  WriteRelease("1", 2);
  EXPECT_THAT(reader.LoadSmallFile(kChangingAsset.index).message, HasSubstr("mixed releases"));
}

TEST_F(RenderChecksTest, CurrentMayOnlyMoveForward) {
  WriteRelease("1", 1);
  WriteRelease("2", 2);
  SelectRelease("1");
  const AssetReader reader = *OpenCurrent(false);
  SelectRelease("2");
  EXPECT_EQ(reader.LoadSmallFile(kChangingAsset.index).message, "");
  SelectRelease("1");
  EXPECT_THAT(reader.LoadSmallFile(kChangingAsset.index).message, HasSubstr("mixed releases"));
  EXPECT_THAT(OpenCurrent(true).status().message, HasSubstr("stale release"));
}

TEST_F(RenderChecksTest, DetectsAStaleLiveCacheAndAWrongFrame) {
  ShotDirectory shots({.shot_directories = {root_, root_}, .frame_bytes = 100'000});
  ASSERT_EQ(shots.Create().message, "");
  const fs::path directory = shots.GetHostPath(0);
  fs::copy(directory / "cache/live.vdb", root_ / "old");
  ASSERT_EQ(shots.ReplaceLiveCache().message, "");
  EXPECT_EQ(shots.CheckLiveCache(1).message, "");
  fs::rename(root_ / "old", directory / "cache/live.vdb");
  EXPECT_THAT(shots.CheckLiveCache(1).message, HasSubstr("stale read"));

  ASSERT_EQ(shots.WriteFrame(0, 1).message, "");
  fs::copy(directory / "frames/frame-0-000001.exr", directory / "frames/frame-0-000002.exr");
  EXPECT_EQ(shots.ConsumeFrame(1, 1).message, "");
  EXPECT_THAT(shots.ConsumeFrame(1, 2).message, HasSubstr("are not those of"));
}

TEST_F(RenderChecksTest, DeletesACheckedFrameUnlessFramesAreKept) {
  for (const bool keeps_frames : {false, true}) {
    ShotDirectory shots({.shot_directories = {root_}, .frame_bytes = 100'000, .keeps_frames = keeps_frames});
    ASSERT_EQ(shots.Create().message, "");
    ASSERT_EQ(shots.WriteFrame(0, 1).message, "");
    ASSERT_EQ(shots.ConsumeFrame(0, 1).message, "");
    EXPECT_EQ(fs::exists(shots.GetHostPath(0) + "/frames/frame-0-000001.exr"), keeps_frames);
  }
}

TEST_F(RenderChecksTest, DetectsLostAndRepeatedLogLines) {
  ShotDirectory shots({.shot_directories = {root_}});
  ASSERT_EQ(shots.Create().message, "");
  ASSERT_EQ(shots.AppendToLog(0, 1, 0).message, "");
  EXPECT_EQ(shots.CheckLog(0).message, "");
  ASSERT_EQ(shots.AppendToLog(0, 1, 0).message, "");
  EXPECT_THAT(shots.CheckLog(0).message, HasSubstr("repeated"));
  fs::resize_file(shots.GetHostPath(0) + "/logs/host-0-0.log", 0);
  EXPECT_THAT(shots.CheckLog(0).message, HasSubstr("lacks"));
}

}  // namespace
}  // namespace rowan
