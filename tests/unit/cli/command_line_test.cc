#include <gmock/gmock.h>

#include "cli/common/command.h"
#include "cli/common/output.h"
#include "cli/common/volume_reference.h"

namespace rowan {
namespace {

struct CopyArguments {
  VolumeReference source;
  std::vector<std::string> paths;
  std::optional<ByteSize> limit;
  std::vector<uint16_t> ports;
  bool is_verbose = false;

  void Declare(Command& command) {
    command.AddParameter("SOURCE", source, "");
    command.AddParameter("[PATH]", paths, "");
    command.AddParameter("--limit SIZE", limit, "");
    command.AddParameter("--port PORT", ports, "");
    command.AddFlag("--verbose", is_verbose, "");
  }
};

// Fails with a message that shows what was parsed.
Status DescribeArguments(const GlobalOptions& options, const CopyArguments& arguments) {
  return MakeError(ErrorCode::kBusy, "{} paths={} limit={} ports={} verbose={} json={}", arguments.source.ToString(),
                   fmt::join(arguments.paths, "|"), arguments.limit.value_or(ByteSize{}).bytes,
                   fmt::join(arguments.ports, "|"), arguments.is_verbose, options.is_json);
}

// "EXIT_STATUS STANDARD_ERROR".
std::string RunCopy(std::vector<std::string> arguments) {
  Command root("rowan", "");
  root.AddGroup("file", "").AddCommand("copy", "", DescribeArguments);
  testing::internal::CaptureStderr();
  const int exit_status = RunCommandLine(root, std::move(arguments));
  return fmt::format("{} {}", exit_status, testing::internal::GetCapturedStderr());
}

TEST(CommandLineTest, ParsesOptionsInAnyPosition) {
  EXPECT_EQ(
      RunCopy({"--json", "file", "copy", "--port", "1", "a@b", "--port=2", "x", "--limit", "1k", "y", "--verbose"}),
      "1 rowan: a@b paths=x|y limit=1024 ports=1|2 verbose=true json=true\n");
}

TEST(CommandLineTest, PassesArgumentsAfterTheSeparatorUnchanged) {
  EXPECT_EQ(RunCopy({"file", "copy", "a", "--", "--json", "[b,c]", "", "--", "file"}),
            "1 rowan: a paths=--json|[b,c]||--|file limit=0 ports= verbose=false json=false\n");
}

TEST(CommandLineTest, AcceptsACommandNameAsAnArgument) {
  EXPECT_EQ(RunCopy({"file", "copy", "file", "copy", "file"}),
            "1 rowan: file paths=copy|file limit=0 ports= verbose=false json=false\n");
}

TEST(CommandLineTest, ReportsUsageErrorsOnOneLine) {
  EXPECT_EQ(RunCopy({"file"}), "2 rowan: expected a command (copy); see `rowan file --help`\n");
  EXPECT_EQ(
      RunCopy({"file", "copy", "a", "--port", "65536"}),
      "2 rowan: --port: invalid value \"65536\": expected an integer from 0 to 65535; see `rowan file copy --help`\n");
  EXPECT_THAT(RunCopy({"file", "copy", "a@"}), testing::StartsWith("2 rowan: SOURCE: invalid snapshot name \"\""));
}

TEST(OutputTest, AlignsColumns) {
  EXPECT_EQ(FormatTable({{"A", "B"}, {"long", ""}, {"x", "y"}}), "A     B\nlong\nx     y");
}

}  // namespace
}  // namespace rowan
