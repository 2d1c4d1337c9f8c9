#include <nlohmann/json.hpp>

#include "admin/delegable_client.h"
#include "admin/tree_difference.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "client/volume_client.h"
#include "rpc/schema/release_admin.h"

namespace rowan {
namespace {

// Indexed by PathChangeKind.
constexpr std::array<std::string_view, 3> kChangeNames{"added", "removed", "modified"};

void PrintChanges(const GlobalOptions& options, const std::vector<PathChange>& changes) {
  Json json = Json::array();
  std::vector<std::string> lines;
  for (const auto& [path, kind] : changes) {
    const std::string_view name = kChangeNames.at(static_cast<size_t>(kind));
    if (options.is_json) json.push_back({{"change", name}, {"path", path}});
    // A path is quoted only if it needs an escape, so that each change is one line of text.
    const std::string quoted_path = fmt::format("{:?}", path);
    lines.push_back(fmt::format("{:<8}  {}", name, quoted_path.size() == path.size() + 2 ? path : quoted_path));
  }
  PrintResult(options, json, lines.empty() ? "No differences." : fmt::to_string(fmt::join(lines, "\n")));
}

struct ReleaseDiffArguments {
  std::string channel;
  uint64_t old_number = 0;
  uint64_t new_number = 0;

  void Declare(Command& command) {
    command.AddParameter("CHANNEL", channel, "The channel");
    command.AddParameter("FROM", old_number, "A release number");
    command.AddParameter("TO", new_number, "A release number");
  }
};

Result<Release> FindRelease(const std::vector<ChannelOverview>& channels, const std::string& name, uint64_t number) {
  for (const ChannelOverview& channel : channels) {
    for (const ReleaseOverview& overview : channel.releases) {
      if (channel.name == name && overview.release.number.value() == number) return overview.release;
    }
  }
  return MakeError(ErrorCode::kNotFound, "channel {:?} has no release {}", name, number);
}

Status RunReleaseDiff(const GlobalOptions& options, const ReleaseDiffArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const auto channels, CallDelegable(*admin, ListChannelsRequest{arguments.channel}));
  ROWAN_ASSIGN_OR_RETURN(const Release old_release, FindRelease(channels, arguments.channel, arguments.old_number));
  ROWAN_ASSIGN_OR_RETURN(const Release new_release, FindRelease(channels, arguments.channel, arguments.new_number));
  std::map<std::string, std::pair<std::optional<View>, std::optional<View>>> views_by_name;
  for (const ReleasedVolume& volume : old_release.volumes) views_by_name[volume.name].first = volume.view;
  for (const ReleasedVolume& volume : new_release.volumes) views_by_name[volume.name].second = volume.view;

  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin->GetGatewayPool());
  std::vector<PathChange> changes;
  for (const auto& [name, views] : views_by_name) {
    ROWAN_ASSIGN_OR_RETURN(std::vector<PathChange> volume_changes,
                           admin->runtime().Run(CompareTrees(*admin, *pool, name, views.first, views.second)));
    std::ranges::move(volume_changes, std::back_inserter(changes));
  }
  PrintChanges(options, changes);
  return {};
}

struct SnapshotDiffArguments {
  std::string volume_name;
  std::string old_name;
  std::string new_name;

  void Declare(Command& command) {
    command.AddParameter("VOLUME", volume_name, "The volume");
    command.AddParameter("FROM", old_name, "A snapshot");
    command.AddParameter("[TO]", new_name, "A snapshot (default: the live volume)");
  }
};

// A pin keeps the live volume at one version during the comparison.
Task<Result<std::vector<PathChange>>> CompareWithLiveVolume(AdminClient& admin, ServerPool& pool, std::string name,
                                                            View old_view) {
  const VolumeClientOptions options{.volume_name = name, .host_name = GetHostName(), .is_writer = false};
  ROWAN_CO_ASSIGN_OR_RETURN(const auto client, co_await VolumeClient::Open(pool, options));
  const Result<MutationResult> pin = co_await client->Mutate(CreatePin{});
  const Result<std::vector<PathChange>> changes =
      pin.ok() ? co_await CompareTrees(admin, pool, name, old_view, View{client->volume().id, pin->version})
               : pin.status();
  // A session that cannot be closed expires, and its pin with it.
  std::ignore = co_await client->Close();
  co_return changes;
}

Status RunSnapshotDiff(const GlobalOptions& options, const SnapshotDiffArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.volume_name));
  ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin->RunVolumeQuery(volume, ListSnapshotsQuery{}));
  const auto find_view = [&](const std::string& name) -> Result<View> {
    const auto found = std::ranges::find(snapshots, name, &SnapshotInfo::name);
    if (found != snapshots.end()) return View{volume.id, found->version};
    return MakeError(ErrorCode::kNotFound, "volume {:?} has no snapshot {:?}", volume.name, name);
  };
  ROWAN_ASSIGN_OR_RETURN(const View old_view, find_view(arguments.old_name));
  std::optional<View> new_view;
  if (!arguments.new_name.empty()) {
    ROWAN_ASSIGN_OR_RETURN(new_view, find_view(arguments.new_name));
  }
  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin->GetGatewayPool());
  ROWAN_ASSIGN_OR_RETURN(const std::vector<PathChange> changes,
                         admin->runtime().Run(new_view ? CompareTrees(*admin, *pool, volume.name, old_view, new_view)
                                                       : CompareWithLiveVolume(*admin, *pool, volume.name, old_view)));
  PrintChanges(options, changes);
  return {};
}

}  // namespace

void AddDiffCommands(Command& root) {
  root.AddGroup("release", "").AddCommand("diff", "List the paths that differ between two releases", RunReleaseDiff);
  root.AddGroup("snapshot", "").AddCommand("diff", "List the paths that changed since a snapshot", RunSnapshotDiff);
}

}  // namespace rowan
