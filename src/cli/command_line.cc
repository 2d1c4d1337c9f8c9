#include <absl/strings/str_replace.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>
#include <variant>

#include "cli/common/command.h"

namespace rowan {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;
// Prepended to the arguments after "--", which CLI11 would otherwise still interpret: it splits "[a,b]", for example.
constexpr char kLiteralPrefix[] = "\x1f";

void MarkLiteralArguments(std::vector<std::string>& arguments) {
  auto argument = std::ranges::find(arguments, "--");
  if (argument == arguments.end()) return;
  for (argument = arguments.erase(argument); argument != arguments.end(); ++argument) {
    argument->insert(0, kLiteralPrefix);
  }
}

int ReportError(const std::string& message, int exit_status) {
  std::fflush(stdout);
  fmt::print(stderr, "rowan: {}\n", absl::StrReplaceAll(message, {{"\n", "\\n"}, {"\r", "\\r"}, {kLiteralPrefix, ""}}));
  return exit_status;
}

// Such an option was meant for the program that the parameter `name` starts, and must not be taken from it.
void CheckNoOptionFollows(const CLI::App& application, const std::string& name) {
  const CLI::Option* parameter = application.get_option(name);
  const std::vector<CLI::Option*>& order = application.parse_order();
  for (auto option = std::ranges::find(order, parameter); option != order.end(); ++option) {
    if (*option == parameter) continue;
    throw CLI::ValidationError(fmt::format("{} follows {}; put -- before {}", (*option)->get_name(), name, name));
  }
}

void DeclareParameter(CLI::App& application, const Parameter& parameter) {
  const std::string& syntax = parameter.syntax;
  const size_t space_index = syntax.find(' ');
  const bool is_named = syntax.starts_with("--");
  if (is_named && space_index == std::string::npos) {
    application.add_flag_callback(syntax, [&parameter] { std::ignore = parameter.parse({}); }, parameter.description);
    return;
  }
  const bool is_bracketed = syntax.starts_with('[');
  const std::string name = is_bracketed ? syntax.substr(1, syntax.size() - 2) : syntax.substr(0, space_index);
  const auto parse_values = [&application, &parameter, name](const CLI::results_t& values) {
    if (parameter.is_last) CheckNoOptionFollows(application, name);
    for (std::string_view value : values) {
      if (value.starts_with(kLiteralPrefix)) value.remove_prefix(1);
      // Usually an unset shell variable. As a path or a name, it must not select a default.
      if (value.empty() && !parameter.is_repeatable) throw CLI::ValidationError(name, "the value is empty");
      if (const Status status = parameter.parse(value); !status.ok()) {
        throw CLI::ValidationError(name, status.ToString());
      }
    }
    return true;
  };
  CLI::Option* option = application.add_option(name, parse_values, parameter.description);
  option->type_name(is_named ? syntax.substr(space_index + 1) : "")->required(!is_named && !is_bracketed);
  if (parameter.is_repeatable) {
    option->multi_option_policy(CLI::MultiOptionPolicy::TakeAll);
    if (!is_named) option->expected(1, -1)->allow_extra_args();
  }
}

void DeclareCommand(CLI::App& application, const Command& command, GlobalOptions& options) {
  for (const Parameter& parameter : command.parameters()) DeclareParameter(application, parameter);
  application.add_option("--config", options.config_path, "The cluster's configuration (default: $ROWAN_CONFIG)")
      ->type_name("FILE");
  application.add_flag_callback("--json", [&options] { options.is_json = true; }, "Print the result as JSON");
  application.require_subcommand(0, 1);
  for (const Command& subcommand : command.subcommands()) {
    DeclareCommand(*application.add_subcommand(subcommand.name(), subcommand.description()), subcommand, options);
  }
}

// The innermost command that the arguments name.
struct Selection {
  const CLI::App* application = nullptr;
  const Command* command = nullptr;
  std::string path;
};

Selection FindSelection(const CLI::App& application, const Command& root) {
  Selection selection{&application, &root, root.name()};
  while (!selection.application->get_subcommands().empty()) {
    selection.application = selection.application->get_subcommands().front();
    const std::string& name = selection.application->get_name();
    selection.command = &*std::ranges::find(selection.command->subcommands(), name, &Command::name);
    selection.path += " " + name;
  }
  return selection;
}

std::string FormatSubcommands(const Command& command) {
  std::vector<std::string> names;
  for (const Command& subcommand : command.subcommands()) names.push_back(subcommand.name());
  return fmt::to_string(fmt::join(names, ", "));
}

int ReportUsageError(const Selection& selection, const std::string& message) {
  return ReportError(fmt::format("{}; see `{} --help`", message, selection.path), kUsageExitStatus);
}

// Returns the command to run, or else the exit status. The parser's memory is freed before a server starts.
std::variant<const Command*, int> ParseCommandLine(const Command& root, std::vector<std::string> arguments,
                                                   GlobalOptions& options) {
  CLI::App application(root.description(), root.name());
  application.set_version_flag("--version", root.name() + " " ROWAN_VERSION);
  DeclareCommand(application, root, options);
  MarkLiteralArguments(arguments);
  try {
    std::reverse(arguments.begin(), arguments.end());  // CLI11 consumes a vector from its end.
    application.parse(arguments);
  } catch (const CLI::Success& help_or_version) {
    return application.exit(help_or_version);
  } catch (const CLI::ParseError& error) {
    const Selection selection = FindSelection(application, root);
    const std::vector<std::string> unknown_words = selection.application->remaining();
    if (selection.command->subcommands().empty() || unknown_words.empty() || unknown_words.front().starts_with('-')) {
      return ReportUsageError(selection, error.what());
    }
    return ReportUsageError(selection, fmt::format("{:?} is not a command ({})", unknown_words.front(),
                                                   FormatSubcommands(*selection.command)));
  }

  const Selection selection = FindSelection(application, root);
  if (!selection.command->subcommands().empty()) {
    return ReportUsageError(selection, fmt::format("expected a command ({})", FormatSubcommands(*selection.command)));
  }
  return selection.command;
}

}  // namespace

int RunCommandLine(const Command& root, std::vector<std::string> arguments) {
  GlobalOptions options;
  if (const char* path = std::getenv("ROWAN_CONFIG")) options.config_path = path;
  const std::variant<const Command*, int> parsed = ParseCommandLine(root, std::move(arguments), options);
  if (const int* exit_status = std::get_if<int>(&parsed)) return *exit_status;
  const Status status = std::get<const Command*>(parsed)->Run(options);
  return status.ok() ? EXIT_SUCCESS : ReportError(status.ToString(), kFailureExitStatus);
}

}  // namespace rowan
