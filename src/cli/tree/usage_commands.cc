// `rowan tree usage` and `rowan tree quota`.
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/tree/tree_directory.h"

namespace rowan {
namespace {

constexpr uint32_t kMaxDepth = 256;
// For the count of a new clone, or of a volume after the upgrade. That of a small one ends within a second.
constexpr Duration kUsageCountTimeout = 2s;
constexpr Duration kQuotaCountTimeout = 30s;
constexpr Duration kCountPollInterval = 100ms;
constexpr const char* kPathDescription = "VOLUME:PATH, or a directory in a live mount";

struct UsageArguments {
  TreePath path;
  uint32_t depth = 1;

  void Declare(Command& command) {
    command.AddParameter("PATH", path, kPathDescription);
    command.AddParameter("--depth COUNT", depth, "The levels of subdirectories to list (default 1)");
  }
};

struct QuotaArguments {
  TreePath path;
  std::optional<ByteSize> size;
  bool removes_quota = false;

  void Declare(Command& command) {
    command.AddParameter("PATH", path, kPathDescription);
    command.AddParameter("[SIZE]", size, "The new quota, such as 2T");
    command.AddFlag("--remove", removes_quota, "Remove the quota");
  }
};

struct UsageTree {
  DirectoryUsage usage;
  std::vector<UsageTree> children;  // The largest first.
  bool is_unreadable = false;
};

// Returns the last page that it has fetched, which may still be counting after `timeout`.
Result<DirectoryUsagePage> WaitForCount(TreeDirectory& directory, GetUsageCall call, Duration timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;) {
    ROWAN_ASSIGN_OR_RETURN(DirectoryUsagePage page, directory.Call(call));
    if (!page.is_counting || std::chrono::steady_clock::now() >= deadline) return page;
    std::this_thread::sleep_for(kCountPollInterval);
  }
}

Status FetchChildTree(TreeDirectory& parent, uint32_t depth, UsageTree& tree);

// `page` is the first of `directory`.
Result<UsageTree> FetchTree(TreeDirectory& directory, DirectoryUsagePage page, uint32_t depth) {
  UsageTree tree{page.total};
  while (true) {
    for (DirectoryUsage& child : page.children) tree.children.push_back({std::move(child)});
    if (!page.next_child) break;
    ROWAN_ASSIGN_OR_RETURN(page, directory.Call(GetUsageCall{page.next_child, /*lists_children=*/true}));
  }
  for (UsageTree& child : tree.children) {
    if (depth <= 1 || child.usage.directory_count == 0) continue;
    const Status status = FetchChildTree(directory, depth - 1, child);
    child.is_unreadable = status.code == ErrorCode::kPermissionDenied;
    // A directory that has been removed or renamed meanwhile keeps the totals of its parent's page.
    const bool is_gone = status.code == ErrorCode::kNotFound || status.code == ErrorCode::kStale;
    if (!child.is_unreadable && !is_gone) ROWAN_RETURN_IF_ERROR(status);
  }
  std::ranges::sort(tree.children, [](const UsageTree& left, const UsageTree& right) {
    return std::tie(right.usage.allocated_bytes, left.usage.name) <
           std::tie(left.usage.allocated_bytes, right.usage.name);
  });
  return tree;
}

Status FetchChildTree(TreeDirectory& parent, uint32_t depth, UsageTree& tree) {
  ROWAN_ASSIGN_OR_RETURN(const auto directory, parent.OpenChild(tree.usage));
  ROWAN_ASSIGN_OR_RETURN(DirectoryUsagePage page, directory->Call(GetUsageCall{.lists_children = true}));
  ROWAN_ASSIGN_OR_RETURN(tree, FetchTree(*directory, std::move(page), depth));
  return {};
}

Json ConvertToJson(const UsageTree& tree) {
  const DirectoryUsage& usage = tree.usage;
  Json json{{"name", usage.name},
            {"bytes", usage.allocated_bytes},
            {"files", usage.file_count},
            {"directories", usage.directory_count},
            {"quota_bytes", usage.quota_bytes}};
  if (tree.is_unreadable) json["is_unreadable"] = true;
  Json& children = json["children"] = Json::array();
  for (const UsageTree& child : tree.children) children.push_back(ConvertToJson(child));
  return json;
}

void AppendRows(const UsageTree& tree, const std::string& path, Table& table) {
  const DirectoryUsage& usage = tree.usage;
  table.push_back({FormatSize(usage.allocated_bytes), std::to_string(usage.file_count),
                   std::to_string(usage.directory_count), usage.quota_bytes != 0 ? FormatSize(usage.quota_bytes) : "-",
                   fmt::format("{:?}{}", path, tree.is_unreadable ? " (permission denied)" : "")});
  const std::string prefix = path.ends_with('/') || path.ends_with(':') ? path : path + "/";
  for (const UsageTree& child : tree.children) AppendRows(child, prefix + child.usage.name, table);
}

std::string DescribeAccuracy(const DirectoryUsagePage& page) {
  if (page.is_counting) return "\nThe volume's files are still being counted, so these totals are incomplete.";
  return page.has_staged_changes ? "\nThese totals include a part of a revert, mirror round or commit in progress."
                                 : "";
}

Status PrintUsage(const GlobalOptions& options, const UsageArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto directory, TreeDirectory::Open(options, arguments.path, TreeAccess::kRead));
  ROWAN_ASSIGN_OR_RETURN(const DirectoryUsagePage page,
                         WaitForCount(*directory, {.lists_children = arguments.depth > 0}, kUsageCountTimeout));
  ROWAN_ASSIGN_OR_RETURN(const UsageTree tree, FetchTree(*directory, page, arguments.depth));
  Json json{{"path", arguments.path.text},
            {"is_counting", page.is_counting},
            {"has_staged_changes", page.has_staged_changes}};
  json.update(ConvertToJson(tree));
  Table table{{"SIZE", "FILES", "DIRECTORIES", "QUOTA", "PATH"}};
  AppendRows(tree, arguments.path.text, table);
  PrintResult(options, json,
              FormatTable(table) + DescribeAccuracy(page) +
                  "\nWrites that a --write-back mount has buffered count once they are saved, within seconds.");
  return {};
}

Status SetAndPrintQuota(const GlobalOptions& options, const QuotaArguments& arguments) {
  const bool is_change = arguments.size || arguments.removes_quota;
  ROWAN_ASSIGN_OR_RETURN(const auto directory, TreeDirectory::Open(options, arguments.path,
                                                                   is_change ? TreeAccess::kWrite : TreeAccess::kRead));
  if (arguments.size) ROWAN_RETURN_IF_ERROR(WaitForCount(*directory, {}, kQuotaCountTimeout));
  if (is_change) ROWAN_RETURN_IF_ERROR(directory->Call(SetQuotaCall{arguments.size.value_or(ByteSize()).bytes}));
  ROWAN_ASSIGN_OR_RETURN(const DirectoryUsagePage page, WaitForCount(*directory, {}, kUsageCountTimeout));
  const DirectoryUsage& usage = page.total;
  const std::string limit =
      usage.quota_bytes != 0 ? " of its quota of " + FormatSize(usage.quota_bytes) : ", and has no quota of its own";
  PrintResult(options,
              {{"path", arguments.path.text},
               {"used_bytes", usage.charged_bytes},
               {"quota_bytes", usage.quota_bytes},
               {"is_counting", page.is_counting}},
              fmt::format("{:?} uses {}{}.{}", arguments.path.text, FormatSize(usage.charged_bytes), limit,
                          DescribeAccuracy(page)));
  return {};
}

Status AddPathToError(const TreePath& path, const Status& status) {
  return status.ok() ? status : MakeError(status.code, "{:?}: {}", path.text, status);
}

Status RunUsage(const GlobalOptions& options, const UsageArguments& arguments) {
  if (arguments.depth > kMaxDepth) {
    return MakeError(ErrorCode::kInvalidArgument, "--depth {} exceeds the limit of {}", arguments.depth, kMaxDepth);
  }
  return AddPathToError(arguments.path, PrintUsage(options, arguments));
}

Status RunQuota(const GlobalOptions& options, const QuotaArguments& arguments) {
  if (arguments.size && arguments.removes_quota) {
    return MakeError(ErrorCode::kInvalidArgument, "pass either SIZE or --remove");
  }
  return AddPathToError(arguments.path, SetAndPrintQuota(options, arguments));
}

}  // namespace

void AddTreeUsageCommands(Command& root) {
  Command& group = AddTreeGroup(root);
  group.AddCommand("usage", "Show the size of a directory and of its subdirectories, without a scan", RunUsage);
  group.AddCommand("quota", "Set or show the quota of a directory", RunQuota);
}

}  // namespace rowan
