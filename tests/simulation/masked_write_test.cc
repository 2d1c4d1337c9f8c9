// A masked write keeps the bytes that another host writes between its own.
#include "client/session/masked_write.h"

#include <sys/stat.h>

#include "simulation/scenario.h"

namespace rowan {
namespace {

// During the first read, another host has overwritten the range. It then copies the earlier extents back.
class RestoringOverlay final : public ReadOverlay {
 public:
  RestoringOverlay(ViewReader& reader, VolumeClient& other_host, InodeId backup)
      : reader_(reader), other_host_(other_host), backup_(backup) {}

  SessionId GetLeaseHolder() const override { return {}; }
  std::optional<Result<Answer>> AnswerLocally(const Query&) override { return std::nullopt; }
  Task<Result<Answer>> AnswerQuery(Query query) override { return reader_.QueryCommittedState(std::move(query)); }
  Task<Result<BufferList>> ReadRange(InodeId inode, ByteRange range) override {
    if (std::exchange(has_restored_, true)) co_return co_await reader_.ReadCommitted(inode, range);
    const WriteData write{.inode = inode, .offset = range.offset};
    ROWAN_CO_RETURN_IF_ERROR(co_await other_host_.Write(write, Buffer::Copy(std::string(range.length, 't'))));
    Result<BufferList> data = co_await reader_.ReadCommitted(inode, range);
    const CopyRange copy{
        .source_inode = backup_, .source_range = range, .target_inode = inode, .target_offset = range.offset};
    ROWAN_CO_RETURN_IF_ERROR(co_await other_host_.Mutate(copy));
    co_return data;
  }

 private:
  ViewReader& reader_;
  VolumeClient& other_host_;
  InodeId backup_;
  bool has_restored_ = false;
};

using MaskedWriteTest = ScenarioTest;

TEST_F(MaskedWriteTest, KeepsBytesThatWereRestoredByACopy) {
  StartCluster();
  VolumeClient& local = MountVolume().volume();
  VolumeClient& remote = MountVolume().volume();
  const InodeId file = Run(remote.Mutate(CreateInode{kRootInode, "file", S_IFREG | 0666}))->attributes->inode;
  const InodeId backup = Run(remote.Mutate(CreateInode{kRootInode, "backup", S_IFREG | 0666}))->attributes->inode;
  ASSERT_THAT(Run(remote.Write({.inode = file}, Buffer::Copy("ooooo"))), IsOk());
  ASSERT_THAT(Run(remote.Mutate(CopyRange{.source_inode = file, .source_range = {0, 5}, .target_inode = backup})),
              IsOk());

  RestoringOverlay overlay(local.reader(), remote, backup);
  local.reader().SetOverlay(&overlay);
  EXPECT_THAT(Run(WriteMaskedBytes(local, {.inode = file}, Buffer::Copy("a---b"), std::string_view("\1\0\0\0\1", 5))),
              IsOk());
  local.reader().SetOverlay(nullptr);
  EXPECT_EQ(Run(remote.reader().Read(file, {0, 5}))->Flatten().view(), "aooob");
}

}  // namespace
}  // namespace rowan
