// `rowan volume changes`.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "admin/connection.h"
#include "cli/commands.h"
#include "cli/common/path_records.h"
#include "client/volume_client.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRenewalInterval = 1h;

// By ChangeKind.
constexpr std::array<std::string_view, 6> kKindNames = {"create", "close", "rename", "exchange", "remove", "gap"};

struct ChangesArguments {
  std::string name;
  std::optional<std::string> path;
  std::optional<std::string> cursor;
  bool follows = false;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The file volume");
    command.AddParameter("--path PATH", path, "List only this path and all below it, from the volume's root");
    command.AddParameter("--since CURSOR", cursor, "Start after the line that had this cursor");
    command.AddFlag("--follow", follows, "Keep running, and print changes as they are committed");
  }
};

std::string FormatCursor(const ChangeCursor& cursor) {
  return fmt::format("{:x}-{:x}-{:x}", cursor.volume.value(), cursor.version.value(), cursor.index);
}

Result<ChangeCursor> ParseCursor(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '-');
  std::array<uint64_t, 3> numbers{};
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (parts.size() != numbers.size() || !absl::SimpleHexAtoi(parts[index], &numbers[index])) {
      return MakeError(ErrorCode::kInvalidArgument, "--since {:?} is not a cursor that this command has printed", text);
    }
  }
  return ChangeCursor{VolumeId(numbers[0]), Version(numbers[1]), numbers[2]};
}

std::string_view GetKindName(ChangeKind kind) {
  return kKindNames[std::min<size_t>(static_cast<size_t>(kind), static_cast<size_t>(ChangeKind::kGap))];
}

Json ConvertToJson(const ListedChange& change) {
  const ChangeEvent& event = change.event;
  Json json{{"cursor", FormatCursor(change.cursor)},
            {"event", GetKindName(event.kind)},
            {"time", event.version ? Json(FormatTime(event.time)) : Json()}};
  AddPath(json, "path", event.path);
  if (!event.target_path.empty()) AddPath(json, "target_path", event.target_path);
  json["is_directory"] = event.is_directory;
  if (event.is_tree) json["is_tree"] = true;
  if (event.is_unfinished) json["is_unfinished"] = true;
  if (!event.reason.empty()) json["reason"] = event.reason;
  return json;
}

std::string FormatLine(const ListedChange& change) {
  const ChangeEvent& event = change.event;
  std::string line = fmt::format("{}  {}  {:<8}  {:?}", FormatCursor(change.cursor),
                                 event.version ? FormatTime(event.time) : "-", GetKindName(event.kind), event.path);
  if (!event.target_path.empty()) line += fmt::format(" -> {:?}", event.target_path);
  const std::string_view note = !event.reason.empty()                 ? std::string_view(event.reason)
                                : event.is_unfinished                 ? "unfinished"
                                : event.is_tree && event.is_directory ? "tree"
                                : event.is_directory                  ? "directory"
                                                                      : "";
  return note.empty() ? line : fmt::format("{} ({})", line, note);
}

// The cursor that follows the examined events, also if --path has selected none of them.
void PrintPosition(const GlobalOptions& options, const ChangeCursor& cursor) {
  const std::string text = FormatCursor(cursor);
  std::cout << (options.is_json ? SerializeJson({{"cursor", text}, {"event", "position"}}) : text + "  position")
            << std::endl;
}

// A session lasts only for this, because the volume cannot be deleted while it has one.
Task<Status> KeepRecording(ServerPool& pool, std::string volume_name, VolumeId& volume) {
  const VolumeClientOptions options{.volume_name = volume_name, .host_name = GetHostName(), .is_writer = false};
  ROWAN_CO_ASSIGN_OR_RETURN(const auto client, co_await VolumeClient::Open(pool, options));
  Status status = CheckFeatureVersion(client->feature_version(), kFeatureVersion5, "the change feed");
  if (status.ok() && client->volume().is_root_squashed) {
    status = MakeError(ErrorCode::kPermissionDenied, "the feed has all paths, so it needs a grant without root squash");
  }
  if (status.ok()) status = (co_await client->Mutate(KeepChangeFeed())).status();
  volume = client->volume().id;
  // A session that cannot be closed expires.
  std::ignore = co_await client->Close();
  co_return status;
}

Task<Status> PrintChanges(ServerPool& pool, GlobalOptions options, ChangesArguments arguments, ListChangesQuery query) {
  Runtime& runtime = pool.runtime();
  VolumeId volume;
  ROWAN_CO_RETURN_IF_ERROR(co_await KeepRecording(pool, arguments.name, volume));
  if (!query.cursor) {
    fmt::print(stderr, "note: a volume records its changes only from the first run of this command on\n");
  }
  TimePoint renewal_time = runtime.Now() + kRenewalInterval;
  std::optional<ViewReader> reader(std::in_place, pool, View{volume});
  // The first page sets the end, so that a busy volume cannot prolong the listing for ever.
  uint64_t end_index = UINT64_MAX;
  bool has_printed_position = false;
  while (std::cout) {
    Result<ChangePage> page = co_await reader->RunQuery(query);
    if (page.ok()) {
      for (const ListedChange& change : page->changes) {
        std::cout << (options.is_json ? SerializeJson(ConvertToJson(change)) : FormatLine(change)) << '\n';
      }
      std::cout.flush();
      query.cursor = page->next_cursor;
      end_index = std::min(end_index, page->end_index);
      if (page->next_cursor.index >= end_index && !std::exchange(has_printed_position, true)) {
        PrintPosition(options, page->next_cursor);
        if (!arguments.follows) co_return Status{};
      }
      if (page->next_cursor.index < page->end_index) continue;
    } else if (!arguments.follows || (!IsRetryable(page.code()) && page.code() != ErrorCode::kNotFound)) {
      co_return page.status();
    }
    co_await runtime.Sleep(kPollInterval);
    if (page.code() != ErrorCode::kNotFound && runtime.Now() < renewal_time) continue;
    const VolumeId previous_volume = volume;
    const Status status = co_await KeepRecording(pool, arguments.name, volume);
    if (!status.ok() && !IsRetryable(status.code)) co_return status;
    if (status.ok()) renewal_time = runtime.Now() + kRenewalInterval;
    if (volume != previous_volume) reader.emplace(pool, View{volume});
  }
  co_return MakeError(ErrorCode::kIoError, "cannot write to standard output");
}

Status RunChanges(const GlobalOptions& options, const ChangesArguments& arguments) {
  ListChangesQuery query;
  ROWAN_ASSIGN_OR_RETURN(query.path, NormalizePath(arguments.path.value_or("/")));
  if (arguments.cursor) {
    ROWAN_ASSIGN_OR_RETURN(query.cursor, ParseCursor(*arguments.cursor));
  }
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(options));
  ROWAN_ASSIGN_OR_RETURN(const auto connection, ClusterConnection::Create(std::move(config)));
  ROWAN_ASSIGN_OR_RETURN(const auto pool, connection->ConnectPool({.uses_leases = false}));
  return connection->runtime->Run(PrintChanges(*pool, options, arguments, std::move(query)));
}

}  // namespace

void AddChangesCommand(Command& root) {
  root.AddGroup("volume", "")
      .AddCommand("changes", "List creations, closes, renames and removals in commit order", RunChanges);
}

}  // namespace rowan
