#include "cluster/recovery_commands.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "cluster/grant_rules.h"
#include "cluster/mirrored_settings.h"

namespace rowan {
namespace {

using Words = std::vector<std::string>;

constexpr const char* kEscapedQuote = "'\\''";

// The parsers below accept too much, because ParseRecoveryCommands formats their results again and compares.
uint64_t ParseNumber(const std::string& word) {
  uint64_t number = 0;
  return absl::SimpleAtoi(word, &number) ? number : 0;
}

// The path of a path grant may contain any word.
Grant ParseGrant(const std::string& command) {
  const size_t begin = std::min(command.find('\''), command.size() - 1) + 1;
  const size_t end = std::clamp(command.rfind('\''), begin, command.size());
  Words words = absl::StrSplit(command.substr(0, begin) + command.substr(end), ' ');
  words.resize(std::max<size_t>(words.size(), 8));
  const auto has_option = [&](std::string_view option) { return std::ranges::count(words, option) > 0; };
  return {.client_name = words[3],
          .scope = has_option("--channel") ? GrantScope::kChannel : GrantScope::kVolume,
          .target_name = absl::StrReplaceAll(command.substr(begin, end - begin), {{kEscapedQuote, "'"}}),
          .is_writable = has_option("--write"),
          .squashes_root = has_option("--root-squash"),
          .may_snapshot = has_option("--snapshot"),
          .may_publish = has_option("--publish"),
          .may_mirror = has_option("--mirror"),
          .tree_root = InodeId(words[6] == "--inode" ? ParseNumber(words[7]) : 0)};
}

MirroredRelease ParsePublish(const Words& words) {
  MirroredRelease release{words[3]};
  for (const std::string& word : words) {
    if (const size_t separator = word.find('@'); separator != std::string::npos) {
      release.snapshots[word.substr(0, separator)] = Version(ParseNumber(word.substr(word.rfind('v') + 1)));
    }
  }
  return release;
}

MirroredQuota ParseQuota(const Words& words) {
  MirroredQuota quota{.quota_bytes = ParseNumber(words.back())};
  if (words[4] == "--user") quota.user_id = static_cast<uint32_t>(ParseNumber(words[5]));
  return quota;
}

}  // namespace

// Only the target can contain a character that a shell would expand.
std::string FormatGrantTarget(const Grant& grant) {
  return fmt::format("{} --{} '{}'", grant.client_name, GetScopeName(grant.scope),
                     absl::StrReplaceAll(grant.target_name, {{"'", kEscapedQuote}}));
}

std::string MakeGrantCommand(const Grant& grant) {
  // A mirror keeps the inode numbers, and the path may lead to another directory by now.
  const std::string inode_option = IsPathGrant(grant) ? fmt::format(" --inode {}", grant.tree_root.value()) : "";
  return fmt::format("rowan access grant {}{}{}{}{}{}{}", FormatGrantTarget(grant), inode_option,
                     grant.is_writable ? " --write" : "", grant.squashes_root ? " --root-squash" : "",
                     grant.may_snapshot ? " --snapshot" : "", grant.may_publish ? " --publish" : "",
                     grant.may_mirror ? " --mirror" : "");
}

std::string MakePublishCommand(const MirroredRelease& release, bool allows_unfinished) {
  std::string command = "rowan release publish " + release.channel;
  for (const auto& [volume_name, version] : release.snapshots) {
    command += fmt::format(" {}@{}", volume_name, MakeMirroredReleaseName(release.channel, version));
  }
  return allows_unfinished ? command + " --allow-unfinished" : command;
}

std::string MakeRetainCommand(const MirroredRelease& release) {
  return fmt::format("rowan release retain {} {}", release.channel, release.retention_count);
}

std::string MakeQuotaCommandPrefix(const std::string& volume_name, std::optional<uint32_t> user_id) {
  return fmt::format("rowan volume quota {} {}", volume_name,
                     user_id ? fmt::format("--user {}", *user_id) : "--default-user");
}

std::vector<std::string> ConvertToRecoveryCommands(const std::string& volume_name, const MirroredSettings& settings) {
  std::vector<std::string> commands;
  for (const MirroredSetting& setting : settings.entries) {
    if (const auto* grant = std::get_if<Grant>(&setting)) {
      commands.push_back(MakeGrantCommand(*grant));
    } else if (const auto* release = std::get_if<MirroredRelease>(&setting)) {
      commands.push_back(MakePublishCommand(*release, /*allows_unfinished=*/true));
      commands.push_back(MakeRetainCommand(*release));
    } else {
      const auto& quota = std::get<MirroredQuota>(setting);
      commands.push_back(fmt::format("{} {}", MakeQuotaCommandPrefix(volume_name, quota.user_id), quota.quota_bytes));
    }
  }
  if (settings.source_cluster) {
    commands.push_back(fmt::format("# Origin: {} {}", settings.source_cluster.value(), settings.read_time.count()));
  }
  return commands;
}

Result<MirroredSettings> ParseRecoveryCommands(const std::vector<std::string>& commands) {
  MirroredSettings settings;
  std::vector<MirroredSetting>& entries = settings.entries;
  std::string volume_name;
  for (const std::string& command : commands) {
    Words words = absl::StrSplit(command, ' ');
    words.resize(std::max<size_t>(words.size(), 6));
    if (command.starts_with("rowan access grant ")) {
      entries.emplace_back(ParseGrant(command));
    } else if (command.starts_with("rowan release publish ")) {
      entries.emplace_back(ParsePublish(words));
    } else if (command.starts_with("rowan release retain ") && !entries.empty() &&
               std::holds_alternative<MirroredRelease>(entries.back())) {
      std::get<MirroredRelease>(entries.back()).retention_count = static_cast<uint32_t>(ParseNumber(words[4]));
    } else if (command.starts_with("rowan volume quota ")) {
      volume_name = words[3];
      entries.emplace_back(ParseQuota(words));
    } else if (command.starts_with("# Origin: ")) {
      settings.source_cluster = ClusterId(ParseNumber(words[2]));
      settings.read_time = WallTime(ParseNumber(words[3]));
    }
  }
  const std::vector<std::string> expected = ConvertToRecoveryCommands(volume_name, settings);
  if (expected == commands) return settings;
  const auto mismatch = std::ranges::mismatch(commands, expected).in1;
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a recovery command",
                   mismatch != commands.end() ? *mismatch : commands.back());
}

Result<MirroredSettings> GetMirroredSettings(const BackupStatus& status) {
  if (!status.settings && !status.has_recovery_commands) {
    return MakeError(ErrorCode::kNotFound, "the mirror has saved no settings");
  }
  if (!status.settings &&
      (status.recovery_commands.empty() || !status.recovery_commands.back().starts_with("# Origin: "))) {
    return MakeError(ErrorCode::kNotSupported, "Rowan 0.3 or earlier has updated the mirror last, and left no time");
  }
  ROWAN_ASSIGN_OR_RETURN(MirroredSettings settings,
                         status.settings ? *status.settings : ParseRecoveryCommands(status.recovery_commands));
  ROWAN_RETURN_IF_ERROR(ValidateSettings(settings));
  return settings;
}

}  // namespace rowan
