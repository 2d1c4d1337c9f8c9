#include "cli/common/service.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <fstream>

#include "base/codec.h"
#include "base/log.h"
#include "base/log_writer.h"
#include "cli/common/output.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

constexpr int kReportDescriptor = STDERR_FILENO + 1;
constexpr Duration kProgressDelay = 2s;

[[noreturn]] void RunChild(const Service& service, int null_device, int log_file, int report_pipe, pid_t parent_id) {
  setsid();
  // A start can wait for the cluster indefinitely. If the command is interrupted meanwhile, it must not succeed later.
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() != parent_id) std::exit(EXIT_FAILURE);
  std::signal(SIGPIPE, SIG_IGN);
  dup2(null_device, STDIN_FILENO);
  dup2(log_file, STDOUT_FILENO);
  dup2(log_file, STDERR_FILENO);
  EnableLogWriteTimeout();
  dup2(report_pipe, kReportDescriptor);
  fcntl(kReportDescriptor, F_SETFD, FD_CLOEXEC);
  closefrom(kReportDescriptor + 1);
  std::ignore = chdir("/");

  static FileDescriptor report_descriptor(kReportDescriptor);
  // The command reads until the end of the pipe, so the service's own children must not keep it open.
  pthread_atfork(nullptr, nullptr, [] { report_descriptor = FileDescriptor(); });
  const auto report = [&](const Result<pid_t>& result) {
    if (!report_descriptor.is_valid()) return;
    prctl(PR_SET_PDEATHSIG, 0);
    const std::string encoded = EncodeToString(result);
    std::ignore = write(report_descriptor.get(), encoded.data(), encoded.size());
    report_descriptor = FileDescriptor();
  };
  const Status status = service(report);
  if (!status.ok()) {
    LogError("{}", status);
    report(status);
  }
  std::exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

void PrintLoggedWarnings(const std::string& log_path, off_t start_offset) {
  constexpr std::string_view kLevelField = " warning ";
  std::ifstream log(log_path);
  log.seekg(start_offset);
  for (std::string line; std::getline(log, line);) {
    const size_t index = line.find(kLevelField);
    if (index == std::string::npos || index != line.find(' ')) continue;
    fmt::print(stderr, "rowan: warning: {}\n", line.substr(index + kLevelField.size()));
  }
}

}  // namespace

Result<pid_t> StartDetachedService(const Service& service, const std::string& log_path) {
  const FileDescriptor null_device(open("/dev/null", O_RDONLY));
  const FileDescriptor log_file(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600));
  if (!log_file.is_valid()) return MakeSystemError(errno, fmt::format("cannot open log file {:?}", log_path));
  const off_t log_start_offset = lseek(log_file.get(), 0, SEEK_END);
  std::array<int, 2> pipe_ends{};
  if (pipe(pipe_ends.data()) != 0) return MakeSystemError(errno, "cannot create a pipe");
  const FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);

  const pid_t parent_id = getpid();
  const pid_t child = fork();
  if (child < 0) return MakeSystemError(errno, "cannot start a background process");
  if (child == 0) RunChild(service, null_device.get(), log_file.get(), write_end.get(), parent_id);
  write_end = FileDescriptor();

  ProgressLine progress;
  if (pollfd request{.fd = read_end.get(), .events = POLLIN}; poll(&request, 1, kProgressDelay / 1ms) == 0) {
    progress.Update("Waiting for the cluster, until --io-timeout");
  }
  std::string encoded;
  for (char byte = 0; read(read_end.get(), &byte, 1) == 1;) encoded.push_back(byte);
  Result<pid_t> report;
  Decoder decoder(encoded);
  DecodeValue(decoder, report);
  if (decoder.failed() || !report.ok()) waitpid(child, nullptr, 0);
  if (!decoder.failed() && report.ok()) PrintLoggedWarnings(log_path, log_start_offset);
  if (!decoder.failed()) return report;
  return MakeError(ErrorCode::kIoError, "the background process ended before it was ready; see {}", log_path);
}

}  // namespace rowan
