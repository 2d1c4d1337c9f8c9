#include "cli/volumes/quota_command.h"

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/common/output.h"
#include "cli/common/user_names.h"
#include "cli/volumes/volume_space.h"
#include "rpc/schema/user_quota.h"

namespace rowan {
namespace {

struct QuotaArguments {
  std::string name;
  std::optional<ByteSize> size;
  std::optional<std::string> user;
  bool selects_default_user = false;
  bool removes_quota = false;

  void Declare(Command& command) {
    command.AddParameter("NAME", name, "The file volume");
    command.AddParameter("[SIZE]", size, "The new quota; 0 is unlimited (default: show the quotas)");
    command.AddParameter("--user USER", user, "The name or id of the user whose quota to set or show");
    command.AddFlag("--default-user", selects_default_user, "Set the quota of each user but root who has no other");
    command.AddFlag("--remove", removes_quota, "Remove the quota, in place of SIZE; a user then has the default");
  }
};

Status ValidateArguments(const QuotaArguments& arguments) {
  if (arguments.size && arguments.removes_quota) {
    return MakeError(ErrorCode::kInvalidArgument, "pass either SIZE or --remove");
  }
  const bool is_change = arguments.size || arguments.removes_quota;
  if (is_change && arguments.user.has_value() == arguments.selects_default_user) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "pass either --user or --default-user; `rowan volume resize` sets the quota of a whole volume");
  }
  if (!is_change && arguments.selects_default_user) {
    return MakeError(ErrorCode::kInvalidArgument, "--default-user needs SIZE or --remove");
  }
  return {};
}

// Returns the users of all pages, or only `user_id`.
Result<UserQuotaPage> FetchQuotas(AdminClient& admin, const VolumeInfo& volume, std::optional<uint32_t> user_id) {
  ListUserQuotasRequest request{volume.group, volume.id, user_id.value_or(0)};
  ROWAN_ASSIGN_OR_RETURN(UserQuotaPage quotas, admin.CallVolume(request));
  if (user_id) {
    const UserQuota unused{.quota_bytes = GetDefaultQuota(*user_id, quotas.default_quota_bytes)};
    quotas.users = {*quotas.users.try_emplace(*user_id, unused).first};
    return quotas;
  }
  while (quotas.next_user_id) {
    request.first_user_id = *quotas.next_user_id;
    ROWAN_ASSIGN_OR_RETURN(UserQuotaPage page, admin.CallVolume(request));
    quotas.users.merge(page.users);
    quotas.next_user_id = page.next_user_id;
  }
  return quotas;
}

void PrintQuotas(const GlobalOptions& options, const UserQuotaPage& quotas) {
  std::vector<std::pair<uint32_t, UserQuota>> rows(quotas.users.begin(), quotas.users.end());
  std::ranges::sort(rows, std::greater(), [](const auto& row) { return std::pair(row.second.used_bytes, row.first); });
  Json users = Json::array();
  Table table{{"USER", "UID", "USED", "QUOTA"}};
  for (const auto& [user_id, quota] : rows) {
    const std::string name = GetUserName(user_id);
    users.push_back({{"user", name},
                     {"user_id", user_id},
                     {"used_bytes", quotas.has_usage ? Json(quota.used_bytes) : Json()},
                     {"quota_bytes", quota.quota_bytes},
                     {"is_default", quota.is_default}});
    table.push_back({name, std::to_string(user_id), quotas.has_usage ? FormatSize(quota.used_bytes) : "unknown",
                     FormatQuota(quota.quota_bytes) + (quota.is_default ? " (default)" : "")});
  }
  std::string text = fmt::format("Default quota per user: {}", FormatQuota(quotas.default_quota_bytes));
  if (quotas.is_counting) text += "\nExisting files are still being counted, so USED is incomplete.";
  if (!rows.empty()) text += "\n" + FormatTable(table);
  PrintResult(
      options,
      {{"default_quota_bytes", quotas.default_quota_bytes}, {"is_counting", quotas.is_counting}, {"users", users}},
      text);
}

Status RunQuota(const GlobalOptions& options, const QuotaArguments& arguments) {
  ROWAN_RETURN_IF_ERROR(ValidateArguments(arguments));
  std::optional<uint32_t> user_id;
  if (arguments.user) {
    ROWAN_ASSIGN_OR_RETURN(user_id, ParseUserId(*arguments.user));
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.name));
  if (volume.is_block) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is a block volume, which has no users", volume.name);
  }
  if (arguments.size || arguments.removes_quota) {
    SetUserQuotaRequest request{volume.group, volume.id, user_id, std::nullopt, admin->CreateRequestId()};
    if (arguments.size) request.quota_bytes = arguments.size->bytes;
    ROWAN_RETURN_IF_ERROR(admin->CallVolume(request));
  }
  ROWAN_ASSIGN_OR_RETURN(const UserQuotaPage quotas, FetchQuotas(*admin, volume, user_id));
  PrintQuotas(options, quotas);
  return {};
}

}  // namespace

void AddQuotaCommand(Command& volume_group) {
  volume_group.AddCommand("quota", "Set or show the quotas of a volume's users", RunQuota);
}

}  // namespace rowan
