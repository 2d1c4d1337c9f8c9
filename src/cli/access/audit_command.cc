#include "cli/access/audit_command.h"

#include <iostream>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/common/path_records.h"
#include "cli/common/user_names.h"
#include "rpc/schema/audit.h"

namespace rowan {
namespace {

// By AuditAction.
constexpr std::array<std::string_view, 12> kActionNames = {"remove",   "rmdir",    "rename",      "replace",
                                                           "exchange", "truncate", "chmod",       "chown",
                                                           "chgrp",    "acl",      "default-acl", "remove-tree"};

struct AuditArguments {
  std::string name;
  std::optional<std::string> path;
  std::optional<Duration> max_age;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The file volume");
    command.AddParameter("--path PATH", path, "List only this path and all below it, from the volume's root");
    command.AddParameter("--since DURATION", max_age, "List only the changes of this last period, such as 2h");
  }
};

std::string_view GetActionName(AuditAction action) {
  const auto index = static_cast<size_t>(action);
  return index < kActionNames.size() ? kActionNames[index] : "unknown";
}

bool HasValues(AuditAction action) { return action >= AuditAction::kTruncate && action <= AuditAction::kChangeGroup; }

// Returns one table cell, which is quoted unless it is a word of printable ASCII characters.
std::string FormatName(std::string_view name) {
  if (name.empty()) return "unknown";
  const bool is_word = std::ranges::all_of(name, [](char byte) { return byte > ' ' && byte <= '~' && byte != '"'; });
  return is_word ? std::string(name) : fmt::format("{:?}", name);
}

std::string FormatChange(const AuditRecord& record) {
  if (!record.target_path.empty()) return fmt::format("{:?} -> {:?}", record.path, record.target_path);
  if (record.action == AuditAction::kChangeMode) {
    return fmt::format("{:?} {:04o} -> {:04o}", record.path, record.old_value, record.new_value);
  }
  return HasValues(record.action) ? fmt::format("{:?} {} -> {}", record.path, record.old_value, record.new_value)
                                  : fmt::format("{:?}", record.path);
}

// Prints each page as it arrives, because a trail may have millions of records.
class RecordPrinter {
 public:
  explicit RecordPrinter(bool is_json) : is_json_(is_json) {}

  void PrintRecords(const std::vector<AuditRecord>& records) {
    if (records.empty()) return;
    is_json_ ? PrintObjects(records) : PrintRows(records);
  }

  void PrintEnd(std::optional<WallTime> dropped_until) const {
    if (is_json_) {
      std::cout << (has_printed_ ? "\n" : kJsonPrefix)
                << "], \"dropped_until\": " << SerializeJson(dropped_until ? Json(FormatTime(*dropped_until)) : Json())
                << "}\n";
    } else if (!has_printed_) {
      std::cout << "No recorded change matches. Paths start at the volume's root, not at a mount point.\n";
    }
    std::cout.flush();
  }

 private:
  static constexpr std::string_view kJsonPrefix = "{\"records\": [";

  const std::string& FindUserName(uint32_t user_id) {
    const auto [entry, is_new] = user_names_.try_emplace(user_id);
    if (is_new) entry->second = GetUserName(user_id);
    return entry->second;
  }

  void PrintObjects(const std::vector<AuditRecord>& records) {
    for (const AuditRecord& record : records) {
      Json object = {{"time", FormatTime(record.time)},
                     {"client", record.client_name.empty() ? Json() : Json(record.client_name)},
                     {"host", record.host_name},
                     {"user", record.user_id ? Json(FindUserName(*record.user_id)) : Json()},
                     {"user_id", record.user_id ? Json(*record.user_id) : Json()},
                     {"action", GetActionName(record.action)}};
      AddPath(object, "path", record.path);
      if (!record.target_path.empty()) AddPath(object, "target_path", record.target_path);
      if (HasValues(record.action)) {
        object["old_value"] = record.old_value;
        object["new_value"] = record.new_value;
      }
      std::cout << (std::exchange(has_printed_, true) ? "," : kJsonPrefix) << '\n' << SerializeJson(object);
    }
  }

  void PrintRows(const std::vector<AuditRecord>& records) {
    Table table;
    if (!std::exchange(has_printed_, true)) table.push_back({"TIME", "CLIENT", "HOST", "USER", "ACTION", "PATH"});
    for (const AuditRecord& record : records) {
      table.push_back({FormatTime(record.time), FormatName(record.client_name), FormatName(record.host_name),
                       FormatName(record.user_id ? FindUserName(*record.user_id) : ""),
                       std::string(GetActionName(record.action)), FormatChange(record)});
    }
    for (const auto& row : table) {
      for (size_t index = 0; index < widths_.size(); ++index) {
        widths_[index] = std::max(widths_[index], row[index].size() + 2);
      }
    }
    for (const auto& row : table) {
      for (size_t index = 0; index < widths_.size(); ++index) {
        std::cout << fmt::format("{:{}}", row[index], widths_[index]);
      }
      std::cout << row.back() << '\n';
    }
  }

  const bool is_json_;
  bool has_printed_ = false;
  std::array<size_t, 5> widths_{};  // Of all columns but the last. A later page may widen them.
  std::map<uint32_t, std::string> user_names_;
};

Status RunAudit(const GlobalOptions& options, const AuditArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const std::string path, NormalizePath(arguments.path.value_or("/")));
  if (arguments.max_age && *arguments.max_age <= Duration::zero()) {
    return MakeError(ErrorCode::kInvalidArgument, "--since must be longer than 0");
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.name));
  if (volume.is_block) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is a block volume, which has no audit trail", volume.name);
  }
  ListAuditRecordsRequest request{.group = volume.group, .volume = volume.id, .path = path};
  if (arguments.max_age) request.min_time = admin->runtime().GetWallTime() - *arguments.max_age;

  RecordPrinter printer(options.is_json);
  std::optional<WallTime> dropped_until;
  // The first page sets the end, so that a busy volume cannot prolong the listing for ever.
  for (uint64_t end_index = UINT64_MAX; request.start_index < end_index && std::cout;) {
    ROWAN_ASSIGN_OR_RETURN(const AuditPage page, admin->CallVolume(request));
    if (page.first_index > request.start_index && page.last_dropped_time >= request.min_time) {
      dropped_until = page.last_dropped_time;
    }
    printer.PrintRecords(page.records);
    end_index = std::min(end_index, page.end_index);
    request.start_index = page.next_index;
  }
  printer.PrintEnd(dropped_until);
  if (dropped_until) {
    fmt::print(stderr, "note: records up to {} were beyond the trail's age or size limit, and may be missing\n",
               FormatTime(*dropped_until));
  }
  return {};
}

}  // namespace

void AddAuditCommand(Command& volume_group) {
  volume_group.AddCommand("audit", "List who removed, renamed or truncated files, or changed permissions", RunAudit);
}

}  // namespace rowan
