// The declaration of commands and options. Only command_line.cc, which parses them, includes CLI11.
//
// To add a command: write `void AddXCommands(Command& root)` in src/cli/x_commands.cc, declare it in commands.h and
// call it in commands.cc.
#pragma once

#include <concepts>
#include <functional>
#include <limits>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/connection_options.h"
#include "base/quantities.h"

namespace rowan {

// The options that every command takes, before or after its name.
struct GlobalOptions : ConnectionOptions {
  bool is_json = false;
};

// An option value such as 10G. Plain integers are counts.
struct ByteSize {
  uint64_t bytes = 0;
};

Status ParseValue(std::string_view text, std::string& value);
Status ParseValue(std::string_view text, double& value);
Status ParseValue(std::string_view text, Duration& value);
Status ParseValue(std::string_view text, ByteSize& value);
template <std::unsigned_integral T>
Status ParseValue(std::string_view text, T& value) {
  ROWAN_ASSIGN_OR_RETURN(value, ParseCount(text, std::numeric_limits<T>::max()));
  return {};
}
template <typename T>
Status ParseValue(std::string_view text, std::optional<T>& value) {
  return ParseValue(text, value.emplace());
}
template <typename T>
Status ParseValue(std::string_view text, std::vector<T>& values) {
  return ParseValue(text, values.emplace_back());
}

struct Parameter {
  // "NAME" is a required positional argument and "[NAME]" an optional one; "--name VALUE" is an option and "--name" a
  // flag.
  std::string syntax;
  std::string description;
  bool is_repeatable = false;
  std::function<Status(std::string_view text)> parse;
  bool is_last = false;  // No option may follow its first value.
};

class Command {
 public:
  Command(std::string name, std::string description) : name_(std::move(name)), description_(std::move(description)) {}

  // A command that has only subcommands. Returns the existing one if `name` has been added before.
  Command& AddGroup(std::string name, std::string description);

  // Adds a subcommand that calls `run`. `Arguments` has a member `void Declare(Command&)`, which binds its fields with
  // AddParameter and AddFlag.
  template <typename Arguments>
  void AddCommand(std::string name, std::string description, Status (*run)(const GlobalOptions&, const Arguments&)) {
    Command& command = subcommands_.emplace_back(std::move(name), std::move(description));
    auto arguments = std::make_shared<Arguments>();
    arguments->Declare(command);
    command.action_ = [run, arguments](const GlobalOptions& options) { return run(options, *arguments); };
  }

  // See Parameter::syntax. `target` keeps its value if the parameter is absent; a vector makes it repeatable.
  template <typename T>
  void AddParameter(std::string syntax, T& target, std::string description) {
    constexpr bool kIsRepeatable = !std::same_as<T, std::string> && requires { target.emplace_back(); };
    parameters_.push_back({std::move(syntax), std::move(description), kIsRepeatable,
                           [&target](std::string_view text) { return ParseValue(text, target); }});
  }
  // The words of another program's command line. An option among them is an error, unless "--" precedes it.
  void AddProgramParameter(std::string syntax, std::vector<std::string>& words, std::string description) {
    AddParameter(std::move(syntax), words, std::move(description));
    parameters_.back().is_last = true;
  }
  void AddFlag(std::string name, bool& target, std::string description);

  const std::string& name() const { return name_; }
  const std::string& description() const { return description_; }
  const std::vector<Parameter>& parameters() const { return parameters_; }
  const std::list<Command>& subcommands() const { return subcommands_; }
  Status Run(const GlobalOptions& options) const { return action_(options); }

 private:
  std::string name_;
  std::string description_;
  std::vector<Parameter> parameters_;
  std::list<Command> subcommands_;
  std::function<Status(const GlobalOptions&)> action_;
};

struct NoArguments {
  void Declare(Command& /*command*/) {}
};

// Parses `arguments` (without the program name) and runs the selected command. Returns the exit status: 0, or after one
// line on standard error, 1 for a failed command and 2 for a wrong command line.
int RunCommandLine(const Command& root, std::vector<std::string> arguments);

}  // namespace rowan
