// The man page and the shell completion, generated from the declarations that --help uses.
#include <absl/strings/str_replace.h>

#include "cli/commands.h"

namespace rowan {
namespace {

// Calls `visit` with every command and its words, such as "rowan volume create".
template <typename Visitor>
void VisitCommands(const Command& command, const std::string& path, const Visitor& visit) {
  visit(command, path);
  for (const Command& subcommand : command.subcommands()) {
    VisitCommands(subcommand, path + " " + subcommand.name(), visit);
  }
}

// "\&" keeps a leading period or apostrophe from starting a request.
std::string EscapeRoff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}});
}

Status PrintManual(const GlobalOptions& /*options*/, const NoArguments& /*arguments*/) {
  const Command root = CreateRootCommand();
  fmt::print(R"(.TH ROWAN 1 "" "rowan {}"
.SH NAME
rowan \- {}
.SH SYNOPSIS
.B rowan
[\-\-config FILE] [\-\-json] COMMAND [ARGUMENTS]
.SH ENVIRONMENT
.TP
.B ROWAN_CONFIG
The default of \-\-config: a cluster's admin.toml or client.toml.
.TP
.B ROWAN_ALLOW_UNCOMMITTED
If 1, release publish acts as with \-\-allow\-uncommitted.
.SH EXIT STATUS
0 on success, 1 if the command failed, and 2 for a wrong command line.
.SH COMMANDS
)",
             ROWAN_VERSION, root.description());
  VisitCommands(root, root.name(), [](const Command& command, const std::string& path) {
    if (!command.subcommands().empty()) return;
    fmt::print(".SS {}\n{}\n", EscapeRoff(path), EscapeRoff(command.description()));
    for (const Parameter& parameter : command.parameters()) {
      fmt::print(".TP\n.B {}\n{}\n", EscapeRoff(parameter.syntax), EscapeRoff(parameter.description));
    }
  });
  return {};
}

Status PrintCompletion(const GlobalOptions& /*options*/, const NoArguments& /*arguments*/) {
  const Command root = CreateRootCommand();
  fmt::print("_rowan() {{\n  local -A candidates=(\n");
  VisitCommands(root, root.name(), [](const Command& command, const std::string& path) {
    std::vector<std::string> words{"--config", "--help", "--json"};
    for (const Command& subcommand : command.subcommands()) words.push_back(subcommand.name());
    for (const Parameter& parameter : command.parameters()) {
      if (parameter.syntax.starts_with("--")) words.push_back(parameter.syntax.substr(0, parameter.syntax.find(' ')));
    }
    fmt::print("    ['{}']='{}'\n", path, fmt::join(words, " "));
  });
  fmt::print("{}", R"bash(  )
  local path=rowan word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word =~ ^[a-z]+$ && ${candidates["$path $word"]} ]]; then path+=" $word"; fi
  done
  mapfile -t COMPREPLY < <(compgen -W "${candidates[$path]}" -- "${COMP_WORDS[COMP_CWORD]}")
}
complete -o default -F _rowan rowan
)bash");
  return {};
}

}  // namespace

void AddManualCommands(Command& root) {
  root.AddCommand("manual", "Print the man page", PrintManual);
  root.AddCommand("completion", "Print the completion script for bash", PrintCompletion);
}

}  // namespace rowan
