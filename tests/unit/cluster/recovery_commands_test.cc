// The settings that a mirror of release 0.4 has stored as command lines.
#include "cluster/recovery_commands.h"

#include <gmock/gmock.h>

#include "cluster/mirrored_settings.h"

namespace rowan {
namespace {

using testing::HasSubstr;

const std::vector<std::string> kCommandsOf04{
    "rowan access grant vendor --volume 'show-*' --write --root-squash --snapshot",
    "rowan access grant backup --volume 'assets' --mirror",
    "rowan release publish nightly assets@release-nightly-v17 rigs@release-nightly-v4 --allow-unfinished",
    "rowan release retain nightly 5",
    "rowan access grant pipeline --channel 'nightly' --publish",
    "rowan volume quota assets --user 5001 1048576",
    "rowan volume quota assets --default-user 4096",
    "# Origin: 18446744073709551000 1790000000000000000"};

BackupStatus MakeStatus(std::vector<std::string> commands) {
  return {.recovery_commands = std::move(commands), .has_recovery_commands = true};
}

TEST(RecoveryCommandsTest, CommandsOfRelease04BecomeTypedSettingsAndBack) {
  const MirroredSettings expected{
      .source_cluster = ClusterId(18446744073709551000U),
      .read_time = 1790000000s,
      .entries = {
          Grant{.client_name = "vendor",
                .target_name = "show-*",
                .is_writable = true,
                .squashes_root = true,
                .may_snapshot = true},
          Grant{.client_name = "backup", .target_name = "assets", .may_mirror = true},
          MirroredRelease{"nightly", {{"assets", Version(17)}, {"rigs", Version(4)}}, 5},
          Grant{
              .client_name = "pipeline", .scope = GrantScope::kChannel, .target_name = "nightly", .may_publish = true},
          MirroredQuota{5001, 1048576}, MirroredQuota{std::nullopt, 4096}}};
  const Result<MirroredSettings> settings = GetMirroredSettings(MakeStatus(kCommandsOf04));
  ASSERT_TRUE(settings.ok()) << settings.status().message;
  EXPECT_TRUE(HaveEqualEncodings(*settings, expected));
  EXPECT_EQ(ConvertToRecoveryCommands("assets", expected), kCommandsOf04);
}

TEST(RecoveryCommandsTest, PathGrantKeepsItsInodeAndQuotesItsPath) {
  const std::vector<std::string> commands{"rowan access grant vendor --volume 'shots:/it'\\''s --write *' --inode 17",
                                          kCommandsOf04.back()};
  const Result<MirroredSettings> settings = GetMirroredSettings(MakeStatus(commands));
  ASSERT_TRUE(settings.ok()) << settings.status().message;
  const Grant expected{.client_name = "vendor", .target_name = "shots:/it's --write *", .tree_root = InodeId(17)};
  EXPECT_TRUE(HaveEqualEncodings(std::get<Grant>(settings->entries.at(0)), expected));
}

TEST(RecoveryCommandsTest, CommandsWithoutAnOriginAreRefused) {
  EXPECT_EQ(GetMirroredSettings(MakeStatus({kCommandsOf04.front()})).code(), ErrorCode::kNotSupported);
  EXPECT_EQ(GetMirroredSettings(MakeStatus({})).code(), ErrorCode::kNotSupported);
  EXPECT_EQ(GetMirroredSettings({}).code(), ErrorCode::kNotFound);
}

TEST(RecoveryCommandsTest, OtherLinesAndInvalidNamesAreRefused) {
  for (const char* command : {"rowan volume delete assets", "rowan access grant", "rowan release retain nightly 5",
                              "rowan access grant vendor --volume 'assets' --force", ""}) {
    EXPECT_THAT(GetMirroredSettings(MakeStatus({command, kCommandsOf04.back()})).status().message,
                HasSubstr("is not a recovery command"));
  }
  for (const MirroredSetting& setting : std::vector<MirroredSetting>{
           Grant{.client_name = "a;b", .target_name = "assets"}, Grant{.client_name = "vendor", .target_name = "a'b"},
           MirroredRelease{"nightly", {{"a b", Version(1)}}}, MirroredRelease{"nightly"}}) {
    EXPECT_EQ(GetMirroredSettings({.settings = MirroredSettings{.entries = {setting}}}).code(),
              ErrorCode::kInvalidArgument);
  }
}

TEST(RecoveryCommandsTest, SettingsAreOrderedDespiteARestoreOrOneWrongClock) {
  const MirroredSettings earlier{ClusterId(1), LogIndex(10), /*read_time=*/5s, {}, /*catalog_time=*/5s};
  for (const MirroredSettings& later : {MirroredSettings{ClusterId(1), LogIndex(11), 2s, {}, 6s},
                                        MirroredSettings{ClusterId(1), LogIndex(11), 6s, {}, 2s},
                                        MirroredSettings{ClusterId(1), LogIndex(3), 6s, {}, 6s}}) {
    EXPECT_TRUE(IsNewer(later, earlier));
    EXPECT_FALSE(IsNewer(earlier, later));
  }
  EXPECT_TRUE(IsNewer({ClusterId(1), LogIndex(), 6s}, earlier));
  EXPECT_FALSE(IsNewer({ClusterId(2), LogIndex(12), 10s}, earlier));
}

TEST(RecoveryCommandsTest, SettingsAfterARestoreMayBeNewerDespiteOneWrongClock) {
  const MirroredSettings earlier{ClusterId(1), LogIndex(10), /*read_time=*/5s, {}, /*catalog_time=*/5s};
  EXPECT_TRUE(MayBeNewer({ClusterId(1), LogIndex(3), 2s, {}, 6s}, earlier));
  EXPECT_TRUE(MayBeNewer({ClusterId(1), LogIndex(3), 6s, {}, 2s}, earlier));
  EXPECT_FALSE(MayBeNewer(earlier, {ClusterId(1), LogIndex(3), 6s, {}, 6s}));
  EXPECT_FALSE(MayBeNewer(earlier, {ClusterId(1), LogIndex(11), 6s, {}, 6s}));
}

}  // namespace
}  // namespace rowan
