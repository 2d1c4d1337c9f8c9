#include <cstdlib>
#include <nlohmann/json.hpp>

#include "admin/delegable_client.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/common/user_names.h"
#include "client/transactions/transaction_calls.h"
#include "client/transactions/view_name.h"

namespace rowan {
namespace {

struct BeginArguments {
  std::string directory;

  void Declare(Command& command) { command.AddParameter("DIRECTORY", directory, "A directory in a live mount"); }
};

struct RunArguments : BeginArguments {
  std::vector<std::string> command_words;

  void Declare(Command& command) {
    BeginArguments::Declare(command);
    command.AddProgramParameter("COMMAND", command_words, "The program and its arguments, after --");
  }
};

struct EndArguments {
  std::string path;

  void Declare(Command& command) { command.AddParameter("PATH", path, "The path of the transaction's view"); }
};

struct ListArguments {
  std::string volume_name;

  void Declare(Command& command) { command.AddParameter("VOLUME", volume_name, "The file volume"); }
};

Status RunCommand(const GlobalOptions& /*options*/, const RunArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const int exit_status, RunInTransaction(arguments.directory, arguments.command_words));
  if (exit_status != 0) {
    fmt::print(stderr, "rowan: the transaction is aborted, because {:?} has failed with status {}\n",
               arguments.command_words.front(), exit_status);
  }
  std::exit(exit_status);
}

Status RunBegin(const GlobalOptions& options, const BeginArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const std::string path, BeginMountedTransaction(arguments.directory));
  PrintResult(options, {{"path", path}}, path);
  return {};
}

Status RunCommit(const GlobalOptions& options, const EndArguments& arguments) {
  ROWAN_RETURN_IF_ERROR(CommitMountedTransaction(arguments.path));
  PrintResult(options, {{"state", "committed"}}, "Committed the transaction.");
  return {};
}

Status RunAbort(const GlobalOptions& options, const EndArguments& arguments) {
  ROWAN_RETURN_IF_ERROR(AbortMountedTransaction(arguments.path));
  PrintResult(options, {{"state", "aborted"}}, "Aborted the transaction.");
  return {};
}

Status RunList(const GlobalOptions& options, const ListArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(arguments.volume_name));
  ROWAN_ASSIGN_OR_RETURN(const ServerPool* const pool, admin->GetGatewayPool());
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(pool->feature_version(), kFeatureVersion5, "a transaction"));
  ROWAN_ASSIGN_OR_RETURN(const TransactionList list, admin->RunVolumeQuery(volume, ListTransactionsQuery{}));
  Json json = Json::array();
  Table table{{"NAME", "DIRECTORY", "USER", "HOST", "STATE", "BEGUN", "CHANGED"}};
  for (const TransactionInfo& transaction : list.transactions) {
    const std::string name = FormatViewName(transaction.id);
    const std::string user = GetUserName(transaction.user_id);
    const std::string state = transaction.state == TransactionState::kCommitting ? "committing"
                              : transaction.session                              ? "running"
                                                                                 : "open";
    const std::string begin_time = FormatTime(transaction.begin_time);
    const std::string change_time = FormatTime(transaction.change_time);
    json.push_back({{"name", name},
                    {"path", transaction.path},
                    {"user", user},
                    {"user_id", transaction.user_id},
                    {"host", transaction.host_name},
                    {"state", state},
                    {"begin_time", begin_time},
                    {"change_time", change_time}});
    table.push_back({name, fmt::format("{:?}", transaction.path), user, fmt::format("{:?}", transaction.host_name),
                     state, begin_time, change_time});
  }
  PrintResult(options, json,
              json.empty() ? fmt::format("{} has no open transactions.", volume.name) : FormatTable(table));
  return {};
}

}  // namespace

void AddTransactionCommands(Command& root) {
  Command& group = root.AddGroup("transaction", "Change many files so that all changes appear at once, or none");
  group.AddCommand("run", "Run a command in a transaction, and commit it if the command succeeds", RunCommand);
  group.AddCommand("begin", "Begin a transaction, and print the path of its private view", RunBegin);
  group.AddCommand("commit", "Make all changes of a transaction visible in one version", RunCommit);
  group.AddCommand("abort", "Discard the changes of a transaction", RunAbort);
  group.AddCommand("list", "List the open transactions of a volume", RunList);
}

}  // namespace rowan
