#include "unit/volume/test_mirror.h"

namespace rowan {
namespace {

void CopyExtents(const TestView& source, TestShard& target, const FileRange& file_range) {
  const auto [inode, range] = file_range;
  for (uint64_t offset = 0; offset < range.length; offset += kMaxIoBytes) {
    const ByteRange piece{range.offset + offset, std::min(kMaxIoBytes, range.length - offset)};
    const ExtentMap map = *source.RunQuery(GetExtentsQuery{inode, piece});
    for (const Extent& extent : map.extents) {
      const WriteData write{inode, extent.file_offset, false, {extent.source, kMaxObjectBytes}};
      EXPECT_EQ(target.Mutate(write).status(), Status());
    }
  }
}

}  // namespace

bool AdvanceRevert(TestShard& shard) {
  const std::optional<volume::Revert>& revert = shard.state->backups().FindState(kVolume)->revert;
  if (revert) {
    EXPECT_EQ(shard.Apply(AdvanceRevertCommand{kVolume, revert->phase}).status(), Status());
  }
  return revert && !testing::Test::HasFailure() && shard.disk.store->status().ok();
}

void FinishRevert(TestShard& shard) {
  while (AdvanceRevert(shard)) {
  }
}

bool TestMirror::CopyPages(TestShard& source, size_t max_page_count, size_t saved_page_count) {
  ++epoch;
  EXPECT_EQ(ApplyStep(BeginMirrorRound{round_version, source.time, shard.session}).status(), Status());
  const TestView view = source.GetView(round_version);
  ReadMirrorPageRequest request{kGroup, kVolume, source_version, round_version, saved_cursor};
  for (uint64_t page_number = 1; page_number <= max_page_count; ++page_number) {
    const MirrorPage page = *source.state->backups().AnswerRequest(request);
    EXPECT_EQ(ApplyStep(ApplyMirrorChanges{page_number, page.changes}).status(), Status());
    for (const std::vector<FileRange>* ranges : {&page.data_ranges, &page.sparse_ranges}) {
      for (const FileRange& range : *ranges) {
        CopyExtents(view, shard, range);
      }
    }
    if (page.next_cursor.empty()) {
      EXPECT_TRUE(ApplyStep(FinishMirrorRound{.unfinished_imports = view.RunQuery(ListUnfinishedQuery())->files}).ok());
      source_version = std::exchange(round_version, Version());
      ++epoch;
      saved_cursor.clear();
      return true;
    }
    request.cursor = page.next_cursor;
    if (page_number <= saved_page_count) {
      saved_cursor = page.next_cursor;
    }
  }
  return false;
}

}  // namespace rowan
