#include <unistd.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "admin/delegable_client.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/common/volume_reference.h"
#include "cluster/topology_change.h"
#include "monitor/status_json.h"
#include "rpc/schema/release_admin.h"

namespace rowan {
namespace {

constexpr Duration kProgressInterval = 200ms;

std::string DescribeSite(const SiteReleaseStatus& site) {
  const StagingProgress& progress = site.progress;
  if (!site.is_live) return "down";
  if (!progress.problem.empty()) return progress.problem;
  if (progress.total_bytes == 0) {
    return progress.staged_record_count == 0 ? "waiting" : fmt::format("{} map records", progress.staged_record_count);
  }
  return fmt::format("{} of {}", FormatSize(progress.staged_bytes), FormatSize(progress.total_bytes));
}

// "2 of 3 sites (site-1: 4 MiB of 9 MiB)".
std::string DescribeStaging(const std::vector<SiteReleaseStatus>& sites) {
  std::vector<std::string> late_sites;
  for (const SiteReleaseStatus& site : sites) {
    if (!site.is_staged) {
      late_sites.push_back(site.site_name + ": " + DescribeSite(site));
    } else if (site.progress.release.number) {
      late_sites.push_back(site.site_name + " is still copying payload: " + DescribeSite(site));
    } else if (site.lacks_payload) {
      late_sites.push_back(site.site_name + " reads payload that did not fit from the stores");
    }
  }
  const std::string count = fmt::format("{} of {} sites", sites.size() - late_sites.size(), sites.size());
  return late_sites.empty() ? count : fmt::format("{} ({})", count, fmt::join(late_sites, ", "));
}

std::vector<std::string> ListVolumeNames(const Release& release) {
  std::vector<std::string> names;
  for (const ReleasedVolume& volume : release.volumes) names.push_back(volume.name);
  return names;
}

// Adds the volumes of release `number`, and the release that it repeats, to a result. The release is already staged,
// so a failure only leaves them out.
void AddReleaseContent(AdminClient& admin, const std::string& channel, ReleaseNumber number, Json& json,
                       std::string& text) {
  const auto channels = CallDelegable(admin, ListChannelsRequest{channel});
  if (!channels.ok() || channels->empty()) return;
  for (const ReleaseOverview& overview : channels->front().releases) {
    if (overview.release.number != number) continue;
    json["volumes"] = ListVolumeNames(overview.release);
    if (overview.rollback_source) json["rollback_of"] = overview.rollback_source.value();
    text += fmt::format(" It has {}{}.", fmt::join(ListVolumeNames(overview.release), ", "),
                        overview.rollback_source ? fmt::format(" as in release {}", overview.rollback_source) : "");
  }
}

Status FollowPublish(const GlobalOptions& options, AdminClient& admin, RequestId request_id, const std::string& channel,
                     bool is_candidate = false) {
  ProgressLine progress;
  for (;;) {
    const Result<PublishStatus> status = CallDelegable(admin, GetPublishStatusRequest{request_id, kProgressInterval});
    if (!status.ok()) {
      return MakeError(status.code(), "{}; the publish continues: see `rowan release status {}`", status.status(),
                       channel);
    }
    if (status->phase == PublishPhase::kFailed) return status->error;
    if (status->phase == PublishPhase::kActivated) {
      progress.Update("");
      Json json{{"channel", channel}, {"release", status->number.value()}, {"sites", ConvertToJson(status->sites)}};
      std::string text = fmt::format("Published {} {} of {}, staged on {}.", is_candidate ? "candidate" : "release",
                                     status->number, channel, DescribeStaging(status->sites));
      AddReleaseContent(admin, channel, status->number, json, text);
      if (is_candidate) {
        json["candidate"] = true;
        text += fmt::format(" `rowan release activate {} {}` makes it current.", channel, status->number);
      }
      PrintResult(options, json, text);
      return {};
    }
    progress.Update(status->phase == PublishPhase::kStaging
                        ? fmt::format("Release {} is staged on {}", status->number, DescribeStaging(status->sites))
                        : "Taking snapshots. " + status->waiting_reason);
  }
}

Status CheckFeatureVersion5(AdminClient& admin, std::string_view feature) {
  if (!admin.IsClient()) return CheckFeatureVersion(admin.topology().feature_version, kFeatureVersion5, feature);
  ROWAN_ASSIGN_OR_RETURN(const ServerPool* const pool, admin.GetGatewayPool());
  return CheckFeatureVersion(pool->feature_version(), kFeatureVersion5, feature);
}

struct PublishArguments {
  std::string channel;
  std::vector<std::string> volumes;
  std::vector<std::string> dropped_volumes;
  Duration unfinished_file_timeout = PublishReleaseRequest().unfinished_file_timeout;
  bool allows_unfinished_snapshots = false;
  bool allows_uncommitted_changes = false;
  bool is_candidate = false;
  bool is_partial = false;

  void Declare(Command& command) {
    command.AddParameter("CHANNEL", channel, "The channel; created if necessary");
    command.AddParameter(
        "[VOLUME]", volumes,
        "Every VOLUME or VOLUME@SNAPSHOT (default: the channel's live volumes, or the one named CHANNEL)");
    command.AddParameter("--drop VOLUME", dropped_volumes, "Remove this volume from the channel; repeatable");
    command.AddParameter("--file-timeout SECONDS", unfinished_file_timeout,
                         "How long to wait for files that are still being written (default 30)");
    command.AddFlag("--allow-unfinished", allows_unfinished_snapshots,
                    "Publish each VOLUME@SNAPSHOT even if it contains unfinished files");
    command.AddFlag("--allow-uncommitted", allows_uncommitted_changes,
                    "Also publish changes that no transaction or import has made (or ROWAN_ALLOW_UNCOMMITTED=1)");
    command.AddFlag("--only", is_partial, "Each argument is a VOLUME:PATH; all else stays as in the current release");
    command.AddFlag("--candidate", is_candidate, "Stage it for test jobs; `release activate` makes it current");
  }
};

Result<bool> ReadAllowUncommittedVariable() {
  const char* const variable = std::getenv("ROWAN_ALLOW_UNCOMMITTED");
  const std::string_view value = variable != nullptr ? variable : "";
  if (value.empty() || value == "0" || value == "1") return value == "1";
  return MakeError(ErrorCode::kInvalidArgument, "ROWAN_ALLOW_UNCOMMITTED must be 0 or 1, not {:?}", value);
}

Status SendPublish(const GlobalOptions& options, AdminClient& admin, PublishReleaseRequest request) {
  request.request_id = admin.CreateRequestId();
  ROWAN_RETURN_IF_ERROR(CallDelegable(admin, request));
  return FollowPublish(options, admin, request.request_id, request.channel, request.is_candidate);
}

Status RunPublish(const GlobalOptions& options, const PublishArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const bool is_allowed_by_variable, ReadAllowUncommittedVariable());
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  if (arguments.is_candidate) ROWAN_RETURN_IF_ERROR(CheckFeatureVersion5(*admin, "--candidate"));
  if (arguments.is_partial) {
    if (arguments.volumes.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "--only needs at least one VOLUME:PATH");
    }
    ROWAN_RETURN_IF_ERROR(CheckFeatureVersion5(*admin, "--only"));
  }
  PublishReleaseRequest request{
      .channel = arguments.channel,
      .unfinished_file_timeout = arguments.unfinished_file_timeout,
      .allows_unfinished_snapshots = arguments.allows_unfinished_snapshots,
      .dropped_volumes = {arguments.dropped_volumes.begin(), arguments.dropped_volumes.end()},
      .is_candidate = arguments.is_candidate,
      .refuses_uncommitted_changes = !arguments.allows_uncommitted_changes && !is_allowed_by_variable};
  for (const std::string& text : arguments.volumes) {
    ROWAN_ASSIGN_OR_RETURN(const VolumeLocation location, ParseVolumeLocation(text));
    const auto& [volume_name, snapshot_name] = location.reference;
    if (!arguments.is_partial) {
      if (location.path) return MakeError(ErrorCode::kInvalidArgument, "{:?} has a path, which needs --only", text);
      request.sources.push_back({volume_name, snapshot_name});
    } else if (location.path.value_or("").empty() || !snapshot_name.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "--only takes VOLUME:PATH of a live volume, not {:?}", text);
    } else {
      request.only_paths.push_back({volume_name, *location.path});
    }
  }
  // The question needs somebody who sees it.
  const bool has_terminal = isatty(STDIN_FILENO) != 0 && isatty(STDERR_FILENO) != 0;
  // Others may write while the question waits, so it is repeated until the answer is about the present list.
  for (std::string confirmed_message;;) {
    Status status = SendPublish(options, *admin, request);
    if (!has_terminal || !status.message.ends_with(kUncommittedChangeAdvice)) return status;
    if (status.message == confirmed_message) break;
    const std::string refusal = status.message.substr(0, status.message.size() - kUncommittedChangeAdvice.size());
    ROWAN_RETURN_IF_ERROR(
        ConfirmAction(refusal + "\nAre these changes complete? Publish them?", /*is_confirmed=*/false));
    confirmed_message = std::move(status.message);
  }
  request.refuses_uncommitted_changes = false;
  return SendPublish(options, *admin, std::move(request));
}

struct ActivateArguments {
  std::string channel;
  uint64_t number = 0;

  void Declare(Command& command) {
    command.AddParameter("CHANNEL", channel, "The channel");
    command.AddParameter("NUMBER", number, "The candidate");
  }
};

Status RunActivate(const GlobalOptions& options, const ActivateArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion5(*admin, "`release activate`"));
  const ActivateCandidateRequest request{admin->CreateRequestId(), arguments.channel, ReleaseNumber(arguments.number)};
  ROWAN_RETURN_IF_ERROR(CallDelegable(*admin, request));
  PrintResult(options, {{"channel", arguments.channel}, {"release", arguments.number}},
              fmt::format("Activated release {} of {}.", arguments.number, arguments.channel));
  return {};
}

struct RollbackArguments {
  std::string channel;
  std::optional<uint64_t> number;

  void Declare(Command& command) {
    command.AddParameter("CHANNEL", channel, "The channel");
    command.AddParameter("[NUMBER]", number, "The release to repeat (default: one further back at each rollback)");
  }
};

Status RunRollback(const GlobalOptions& options, const RollbackArguments& arguments) {
  if (arguments.number == 0) return MakeError(ErrorCode::kNotFound, "release 0 does not exist: numbers start at 1");
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  const RollBackReleaseRequest request{admin->CreateRequestId(), arguments.channel,
                                       ReleaseNumber(arguments.number.value_or(0))};
  ROWAN_RETURN_IF_ERROR(CallDelegable(*admin, request));
  return FollowPublish(options, *admin, request.request_id, arguments.channel);
}

struct ListArguments {
  std::string channel;

  void Declare(Command& command) { command.AddParameter("[CHANNEL]", channel, "The channel (default: all)"); }
};

Status PrintReleases(const GlobalOptions& options, const ListChannelsRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const std::vector<ChannelOverview> channels, CallDelegable(*admin, request));
  Json json = Json::array();
  Table table{{"CHANNEL", "RELEASE", "STATE", "CREATED", "VOLUMES", "HOLDS", "HOSTS"}};
  if (request.includes_sites) table.back().emplace_back("STAGED ON");
  for (const ChannelOverview& channel : channels) {
    for (const ReleaseOverview& overview : channel.releases) {
      const Release& release = overview.release;
      const std::vector<std::string> volume_names = ListVolumeNames(release);
      json.push_back({{"channel", channel.name},
                      {"release", release.number.value()},
                      {"state", GetStateName(channel, overview)},
                      {"creation_time", FormatTime(release.creation_time)},
                      {"publisher", overview.publisher},
                      {"volumes", volume_names},
                      {"holds", overview.holds},
                      {"host_count", overview.host_count},
                      {"hosts", overview.host_names}});
      if (overview.rollback_source) json.back()["rollback_of"] = overview.rollback_source.value();
      table.push_back({channel.name, std::to_string(release.number.value()), GetStateName(channel, overview),
                       FormatTime(release.creation_time), fmt::to_string(fmt::join(volume_names, ",")),
                       fmt::to_string(fmt::join(overview.holds, ",")), std::to_string(overview.host_count)});
      if (!request.includes_sites) continue;
      json.back()["sites"] = ConvertToJson(overview.sites);
      table.back().push_back(DescribeStaging(overview.sites));
    }
  }
  PrintResult(options, json, FormatTable(table));
  return {};
}

Status RunList(const GlobalOptions& options, const ListArguments& arguments) {
  return PrintReleases(options, {.channel = arguments.channel});
}

Status RunStatus(const GlobalOptions& options, const ListArguments& arguments) {
  return PrintReleases(options, {.channel = arguments.channel, .includes_sites = true});
}

struct HoldArguments {
  std::string channel;
  uint64_t number = 0;
  std::string hold_name = "default";
  bool is_removal = false;

  void Declare(Command& command) {
    command.AddParameter("CHANNEL", channel, "The channel");
    command.AddParameter("NUMBER", number, "The release");
    command.AddParameter("[NAME]", hold_name, "Distinguishes several holds on one release");
    command.AddFlag("--remove", is_removal, "Remove the hold");
  }
};

Status RunHold(const GlobalOptions& options, const HoldArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  if (admin->IsClient()) ROWAN_RETURN_IF_ERROR(CheckFeatureVersion5(*admin, "a client's hold"));
  const SetReleaseHoldRequest request{admin->CreateRequestId(), arguments.channel, ReleaseNumber(arguments.number),
                                      arguments.hold_name, !arguments.is_removal};
  ROWAN_RETURN_IF_ERROR(CallDelegable(*admin, request));
  PrintResult(options,
              {{"channel", arguments.channel},
               {"release", arguments.number},
               {"hold", arguments.hold_name},
               {"held", !arguments.is_removal}},
              fmt::format("{} hold {} on release {} of {}.", arguments.is_removal ? "Removed" : "Added",
                          arguments.hold_name, arguments.number, arguments.channel));
  return {};
}

struct RetainArguments {
  std::string channel;
  uint32_t retention_count = 0;

  void Declare(Command& command) {
    command.AddParameter("CHANNEL", channel, "The channel");
    command.AddParameter("COUNT", retention_count, "From 1 to 256; a new channel keeps 5");
  }
};

Status RunRetain(const GlobalOptions& options, const RetainArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_RETURN_IF_ERROR(
      admin->CallCatalog(SetRetentionRequest{admin->CreateRequestId(), arguments.channel, arguments.retention_count}));
  PrintResult(options, {{"channel", arguments.channel}, {"retention_count", arguments.retention_count}},
              fmt::format("Channel {} keeps its newest {} releases.", arguments.channel, arguments.retention_count));
  return {};
}

struct CancelArguments {
  std::string channel;

  void Declare(Command& command) { command.AddParameter("CHANNEL", channel, "The channel"); }
};

Status RunCancel(const GlobalOptions& options, const CancelArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_RETURN_IF_ERROR(CallDelegable(*admin, CancelPublishRequest{admin->CreateRequestId(), arguments.channel}));
  PrintResult(options, {{"channel", arguments.channel}},
              fmt::format("Cancelled the unfinished publishes and the candidates of {}.", arguments.channel));
  return {};
}

struct DeleteArguments {
  std::string channel;
  bool is_confirmed = false;
  bool is_forced = false;

  void Declare(Command& command) {
    command.AddParameter("CHANNEL", channel, "The channel");
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
    command.AddFlag("--force", is_forced, "Delete it even if it is mounted");
  }
};

// An empty count proves nothing until the sessions that an earlier leader of the catalog knew have reported or expired.
Result<uint64_t> CountHosts(AdminClient& admin, const std::string& channel) {
  constexpr Duration kTimeout = 75s;
  constexpr Duration kPollInterval = 200ms;
  Runtime& runtime = admin.runtime();
  for (const TimePoint deadline = runtime.Now() + kTimeout; runtime.Now() < deadline;) {
    ROWAN_ASSIGN_OR_RETURN(const auto channels, admin.CallCatalog(ListChannelsRequest{channel}));
    if (channels.empty()) return 0;
    if (channels.front().host_count > 0 || !channels.front().may_have_unknown_hosts) return channels.front().host_count;
    admin.runtime().Run(runtime.Sleep(kPollInterval));
  }
  return MakeError(ErrorCode::kBusy, "cannot tell whether channel {:?} is mounted; start a site, or pass --force",
                   channel);
}

Status RunDelete(const GlobalOptions& options, const DeleteArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  const auto count_hosts = [&] { return CountHosts(*admin, arguments.channel); };
  if (!arguments.is_forced) {
    ROWAN_RETURN_IF_ERROR(admin->CheckUnmounted(fmt::format("channel {:?}", arguments.channel), count_hosts));
  }
  ROWAN_RETURN_IF_ERROR(
      ConfirmAction(fmt::format("Delete channel {} and all its releases?", arguments.channel), arguments.is_confirmed));
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(DeleteChannelRequest{admin->CreateRequestId(), arguments.channel}));
  PrintResult(options, {{"channel", arguments.channel}},
              fmt::format("Deleted channel {}. Its releases retire as hosts stop using them.", arguments.channel));
  return {};
}

}  // namespace

void AddReleaseCommands(Command& root) {
  Command& group = root.AddGroup("release", "Publish, inspect and mount read-only releases");
  group.AddCommand("publish", "Snapshot volumes, stage them on the sites and make them current", RunPublish);
  group.AddCommand("activate", "Make a candidate the current release", RunActivate);
  group.AddCommand("cancel", "End a channel's publishes and candidates that are not current yet", RunCancel);
  group.AddCommand("list", "List the releases", RunList);
  group.AddCommand("status", "List the releases with each site's progress", RunStatus);
  group.AddCommand("hold", "Keep a release beyond the retention count", RunHold);
  group.AddCommand("rollback", "Publish an earlier release's content under a new number", RunRollback);
  group.AddCommand("retain", "Set how many releases a channel keeps", RunRetain);
  group.AddCommand("delete", "Delete a channel that is not mounted", RunDelete);
}

}  // namespace rowan
