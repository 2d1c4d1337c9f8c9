#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <bit>

#include "fuse/caller/call_layout.h"
#include "fuse/caller/proc_inspector.h"
#include "fuse/device/kernel_features.h"

namespace rowan {
namespace {

using ::testing::ElementsAre;

constexpr size_t kPageBytes = 4096;

iovec MakeBuffer(uintptr_t address, size_t length) { return {std::bit_cast<void*>(address), length}; }

TEST(SystemCallTest, ParsesTheArgumentsOfAVectoredWrite) {
  const SystemCall call = ParseSystemCall(
      fmt::format("{} 0x3 0x7f00 0x12c 0xffffffffffffffff 0x0 0x10 0x7ffd0000 0x7f001000\n", SYS_pwritev2));
  EXPECT_EQ(call, (SystemCall{CallKind::kWrite, RWF_APPEND, /*is_vectored=*/true, 0x7f00, 300}));
}

TEST(SystemCallTest, PageFaultsRunningThreadsAndIoUringWorkersAreUnknown) {
  for (const std::string& text : {std::string(), std::string("running\n"), std::string("-1 0x7ffd0000 0x7f001000\n"),
                                  fmt::format("{} 0x3 0x7f00 0x10 0x0 0x0 0x0 0x0 0x0\n", SYS_read)}) {
    EXPECT_EQ(ParseSystemCall(text).kind, CallKind::kUnknown) << text;
  }
}

std::string MakeSetXattr(const fuse_setxattr_in& arguments, size_t argument_bytes) {
  constexpr std::string_view kNameAndValue("user.a\0\0b", 9);
  const fuse_in_header header{.len = static_cast<uint32_t>(sizeof(header) + argument_bytes + kNameAndValue.size())};
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(reinterpret_cast<const char*>(&arguments), argument_bytes)
      .append(kNameAndValue);
}

TEST(TranslateSetXattrTest, AcceptsBothLayouts) {
  const std::string basic_request = MakeSetXattr({.size = 2, .flags = 1}, FUSE_COMPAT_SETXATTR_IN_SIZE);
  EXPECT_EQ(TranslateSetXattr(basic_request), basic_request);
  EXPECT_EQ(TranslateSetXattr(MakeSetXattr({2, 1, FUSE_SETXATTR_ACL_KILL_SGID}, sizeof(fuse_setxattr_in))),
            basic_request);
  EXPECT_EQ(TranslateSetXattr(MakeSetXattr({2, 1}, sizeof(fuse_setxattr_in))),
            MakeSetXattr({2, 1 | kKeepsSetgidXattrFlag}, FUSE_COMPAT_SETXATTR_IN_SIZE));
}

TEST(CallLayoutTest, RequestEndsAfterItsLastPage) {
  EXPECT_THAT(ComputePartLengths({{MakeBuffer(0, kMiB)}}, 256, kPageBytes), ElementsAre(kMiB));
  EXPECT_THAT(ComputePartLengths({{MakeBuffer(100, kMiB)}}, 256, kPageBytes), ElementsAre(kMiB - 100, 100));
  EXPECT_THAT(ComputePartLengths(std::vector(300, MakeBuffer(0, 100)), 256, kPageBytes), ElementsAre(25600, 4400));
  EXPECT_THAT(ComputePartLengths({{MakeBuffer(0, 1), MakeBuffer(0, 0), MakeBuffer(4095, 3)}}, 2, kPageBytes),
              ElementsAre(2, 2));
}

TEST(BusyEntriesTest, FindsOnlyNamesWithinARowanMount) {
  constexpr std::string_view kMountTable =
      "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
      "2 1 0:50 /show /mnt/shots rw shared:1 - fuse.rowan shots rw\n"
      "3 2 0:51 / /mnt/shots/shot\\0401/scratch rw - tmpfs none rw\n";
  for (const char* name : {"show", "shot 1", "scratch"}) EXPECT_TRUE(LeadsToMountPoint(kMountTable, name)) << name;
  for (const char* name : {"mnt", "shots", "shot"}) EXPECT_FALSE(LeadsToMountPoint(kMountTable, name)) << name;
}

}  // namespace
}  // namespace rowan
