#include "bench/history_recorder.h"

#include <csignal>
#include <fstream>
#include <mutex>
#include <thread>

#include "bench/io_target.h"
#include "bench/zipf_distribution.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr std::string_view kFileName = "rowan-bench-record";
constexpr std::string_view kNbdKey = "nbd-export";
constexpr uint64_t kMaxCallBytes = kMiB;
constexpr uint64_t kMaxRegionBytes = kGiB;
constexpr uint64_t kMaxHistoryBytes = 4 * kGiB;
constexpr uint32_t kMaxThreadsPerTarget = 256;
constexpr size_t kPageBytes = 4 * kKiB;
constexpr double kWriteProbability = 0.4;
constexpr Duration kErrorDelay = 50ms;

uint64_t ReadMonotonicClock() { return Duration(std::chrono::steady_clock::now().time_since_epoch()).count(); }

class Recorder {
 public:
  explicit Recorder(const RecorderOptions& options) : options_(options) {
    for (const std::string& path : options.mount_paths) report_.targets.push_back({path});
    for (const std::string& path : options.socket_paths) report_.targets.push_back({path});
  }

  Status Prepare() {
    for (size_t index = 0; index < report_.targets.size(); ++index) {
      const bool should_reset = !options_.resumes && (index == 0 || index == options_.mount_paths.size());
      ROWAN_ASSIGN_OR_RETURN(const std::unique_ptr<IoTarget> target, OpenTarget(index, should_reset));
      if (should_reset) ROWAN_RETURN_IF_ERROR(target->Reset(options_.region_bytes));
    }
    if (options_.resumes) {
      ROWAN_ASSIGN_OR_RETURN(const History history, LoadHistory(options_.history_path));
      for (const RecordedCall& call : history) {
        if (call.kind == RecordedCallKind::kWrite) {
          last_write_id_ = std::max(last_write_id_.load(), call.runs[0].write_id);
        }
      }
    }
    output_.open(options_.history_path, options_.resumes ? std::ios::app : std::ios::trunc);
    return output_ ? Status() : MakeSystemError(errno, "open " + options_.history_path);
  }

  Result<RecorderReport> Run() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal : {SIGINT, SIGTERM}) sigaddset(&signals, signal);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    std::stop_source stop;
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < report_.targets.size() * options_.threads_per_target; ++index) {
      threads.emplace_back(&Recorder::RunClient, this, index, stop.get_token());
    }
    const timespec timeout{options_.duration / 1s, (options_.duration % 1s).count()};
    while (sigtimedwait(&signals, nullptr, &timeout) < 0 && errno == EINTR) {
    }
    stop.request_stop();
    threads.clear();
    for (size_t index = 0; index < report_.targets.size(); ++index) ReadRegion(index);
    if (!output_) return MakeError(ErrorCode::kIoError, "cannot write {:?}", options_.history_path);
    return report_;
  }

 private:
  struct Client {
    size_t target_index = 0;
    std::string name;
    std::unique_ptr<IoTarget> target;  // Null after an error, so that a restarted mount or server is found again.
    std::vector<char> buffer = std::vector<char>(kMaxCallBytes + kPageBytes);
    RandomGenerator random{CreateRandomSeed()};
  };

  bool IsMount(size_t target_index) const { return target_index < options_.mount_paths.size(); }

  Result<std::unique_ptr<IoTarget>> OpenTarget(size_t target_index, bool should_create) const {
    const std::string& path = report_.targets[target_index].path;
    if (!IsMount(target_index)) return OpenNbdTarget(path);
    return OpenFileTarget(fmt::format("{}/{}", path, kFileName), should_create);
  }

  void RunClient(size_t client_index, const std::stop_token& stop) {
    const size_t target_index = client_index / options_.threads_per_target;
    Client client{target_index, fmt::format("target-{}.{}", target_index, client_index % options_.threads_per_target)};
    while (!stop.stop_requested()) {
      // Log-uniform from one word, with about a tenth at the maximum.
      const double word_count = std::exp2(19 * DrawFraction(client.random));
      const uint64_t length = std::min(static_cast<uint64_t>(word_count) * kPatternWordBytes, kMaxCallBytes);
      const uint64_t word_index = DrawUniform(client.random, 0, (options_.region_bytes - length) / kPatternWordBytes);
      const bool is_write = DrawFraction(client.random) < kWriteProbability;
      RunCall(client, is_write ? RecordedCallKind::kWrite : RecordedCallKind::kRead, word_index * kPatternWordBytes,
              length);
      std::this_thread::sleep_for(2 * DrawFraction(client.random) * options_.call_interval);
    }
  }

  void ReadRegion(size_t target_index) {
    Client client{target_index, fmt::format("target-{}.final", target_index)};
    for (uint64_t offset = 0; offset < options_.region_bytes; offset += kMaxCallBytes) {
      if (!RunCall(client, RecordedCallKind::kRead, offset, std::min(kMaxCallBytes, options_.region_bytes - offset))) {
        return;
      }
    }
  }

  // Returns true if the call succeeded.
  bool RunCall(Client& client, RecordedCallKind kind, uint64_t offset, size_t length) {
    RecordedCall call{kind, client.name, std::string(IsMount(client.target_index) ? kFileName : kNbdKey)};
    call.position = offset;
    // A buffer that is not page-aligned spans 257 pages at 1 MiB, which FUSE splits unless its limit is raised.
    const std::span<char> data = std::span(client.buffer).subspan(DrawUniform(client.random, 0, kPageBytes), length);
    if (kind == RecordedCallKind::kWrite) {
      call.runs = {{length, ++last_write_id_}};
      FillPattern(data, offset, call.runs[0].write_id);
    }
    call.start_time = ReadMonotonicClock();
    const Result<size_t> size = Transfer(client, call, data);
    call.end_time = ReadMonotonicClock();

    Status status = size.status();
    if (size.ok() && kind == RecordedCallKind::kRead) {
      call.runs = ParsePattern({data.data(), *size}, offset);
      if (*size < length) call.runs.push_back({length - *size, 0});
    } else if (size.ok() && *size < length) {
      call.outcome = CallOutcome::kUnknown;
      status = MakeError(ErrorCode::kIoError, "a write of {} bytes at offset {} returned {}", length, offset, *size);
    }
    AddCall(client.target_index, call, status);
    if (status.ok()) return true;
    client.target.reset();
    std::this_thread::sleep_for(kErrorDelay);
    return false;
  }

  // Sets call.outcome if it fails.
  Result<size_t> Transfer(Client& client, RecordedCall& call, std::span<char> data) const {
    call.outcome = CallOutcome::kFailed;
    if (client.target == nullptr) {
      ROWAN_ASSIGN_OR_RETURN(client.target, OpenTarget(client.target_index, /*should_create=*/false));
    }
    const bool is_write = call.kind == RecordedCallKind::kWrite;
    if (is_write && !options_.has_definite_errors) call.outcome = CallOutcome::kUnknown;
    Result<size_t> size =
        is_write ? client.target->Write(call.position, data) : client.target->Read(call.position, data);
    if (size.ok()) call.outcome = CallOutcome::kOk;
    return size;
  }

  void AddCall(size_t target_index, const RecordedCall& call, const Status& status) {
    const std::string line = FormatCall(call);
    const std::lock_guard lock(mutex_);
    output_ << line << '\n' << std::flush;  // A fault test follows the file to see progress.
    TargetReport& target = report_.targets[target_index];
    target.latencies.Record(Duration(call.end_time - call.start_time));
    if (status.ok()) {
      ++(call.kind == RecordedCallKind::kWrite ? target.write_count : target.read_count);
    } else if (target.error_count++ == 0) {
      target.first_error = status.ToString();
    }
  }

  const RecorderOptions& options_;
  std::atomic<uint64_t> last_write_id_ = 0;
  std::mutex mutex_;
  std::ofstream output_;
  RecorderReport report_;
};

}  // namespace

Result<RecorderReport> RecordHistory(const RecorderOptions& options) {
  if (options.mount_paths.empty() && options.socket_paths.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "expected at least one --mount or --socket");
  }
  if (options.region_bytes < kMaxCallBytes || options.region_bytes > kMaxRegionBytes ||
      options.region_bytes % kPageBytes != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "--size {} is not a multiple of 4K from 1M to 1G",
                     options.region_bytes);
  }
  if (options.threads_per_target > kMaxThreadsPerTarget) {
    return MakeError(ErrorCode::kInvalidArgument, "--threads {} is above {}", options.threads_per_target,
                     kMaxThreadsPerTarget);
  }
  Recorder recorder(options);
  ROWAN_RETURN_IF_ERROR(recorder.Prepare());
  return recorder.Run();
}

Result<History> LoadHistory(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const std::string text, ReadLocalFile(path, kMaxHistoryBytes));
  Result<History> history = ParseHistory(text);
  if (!history.ok()) return MakeError(history.code(), "{}: {}", path, history.status());
  return history;
}

}  // namespace rowan
