// Measures durable puts, random 4 KiB reads and the restart of an ObjectLog on a real disk. With LIVE_MIB, each put
// beyond that much data deletes a random object, so that compaction and recycling are in the figures.
// Usage: object_log_benchmark EMPTY_DIRECTORY OBJECT_BYTES CONCURRENCY SECONDS LIVE_MIB ZERO_FILL_BYTES
#include <absl/strings/numbers.h>

#include <ctime>

#include "object_log/object_log.h"
#include "runtime/posix_runtime.h"

namespace rowan {
namespace {

struct Benchmark {
  size_t object_bytes = 0;
  size_t concurrency = 0;
  size_t seconds = 0;
  size_t live_mebibytes = 0;
  ObjectLogOptions options;

  std::unique_ptr<ObjectLog> log;
  std::vector<ObjectId> objects;
  uint64_t last_sequence = 0;
  uint64_t operation_count = 0;
};

Task<> PutRepeatedly(Runtime& runtime, Benchmark& benchmark) {
  const BufferList data = Buffer::AllocateZeroed(benchmark.object_bytes);
  while (true) {
    const uint64_t sequence = ++benchmark.last_sequence;
    const ObjectId object{VolumeId(1), Generation(1), sequence, PlacementGroupId(1 + sequence / 2048 % 1000)};
    ROWAN_CHECK((co_await benchmark.log->Put(object, data)).ok());
    ++benchmark.operation_count;
    if (benchmark.objects.size() * benchmark.object_bytes < benchmark.live_mebibytes * kMiB) {
      benchmark.objects.push_back(object);
    } else {
      ObjectId& victim = benchmark.objects[runtime.GetRandomBelow(benchmark.objects.size())];
      ROWAN_CHECK(benchmark.log->Delete(std::exchange(victim, object)).ok());
    }
  }
}

Task<> ReadRepeatedly(Runtime& runtime, Benchmark& benchmark) {
  while (true) {
    const ObjectId object = benchmark.objects[runtime.GetRandomBelow(benchmark.objects.size())];
    const uint32_t block = runtime.GetRandomBelow(benchmark.object_bytes / kChecksumBlockBytes);
    ROWAN_CHECK((co_await benchmark.log->ReadBlocks(object, block, 1)).ok());
    ++benchmark.operation_count;
  }
}

Task<> Measure(Runtime& runtime, Benchmark& benchmark, std::string name, Task<> (*run)(Runtime&, Benchmark&)) {
  benchmark.operation_count = 0;
  const std::clock_t initial_cpu_time = std::clock();
  TaskGroup tasks;
  while (tasks.size() < benchmark.concurrency) tasks.Spawn(run(runtime, benchmark));
  co_await runtime.Sleep(std::chrono::seconds(benchmark.seconds));
  const auto cpu_microseconds = static_cast<double>(std::clock() - initial_cpu_time) * 1e6 / CLOCKS_PER_SEC;
  fmt::print("{}: {}/s, {:.1f} us CPU each; ", name, benchmark.operation_count / benchmark.seconds,
             cpu_microseconds / static_cast<double>(benchmark.operation_count));
}

Task<> RunBenchmark(Runtime& runtime, Benchmark benchmark) {
  benchmark.log = *co_await ObjectLog::Open(runtime, "log", benchmark.options);
  co_await Measure(runtime, benchmark, "puts", PutRepeatedly);
  const uint64_t written_bytes = runtime.metrics().GetValue("object_log_written_bytes_total");
  const ObjectLogUsage usage = benchmark.log->GetUsage();
  fmt::print("written/put {:.2f}, disk/live {:.2f}; ",
             static_cast<double>(written_bytes) / static_cast<double>(benchmark.last_sequence * benchmark.object_bytes),
             static_cast<double>(usage.disk_bytes) / static_cast<double>(usage.live_bytes));
  benchmark.log.reset();
  const TimePoint start_time = runtime.Now();
  benchmark.log = *co_await ObjectLog::Open(runtime, "log", benchmark.options);
  fmt::print("restart {:.2f} s; ", ConvertToSeconds(runtime.Now() - start_time));
  co_await Measure(runtime, benchmark, "reads", ReadRepeatedly);
  fmt::print("\n");
}

}  // namespace
}  // namespace rowan

int main(int argument_count, char** arguments) {
  rowan::Benchmark benchmark;
  size_t* const fields[] = {&benchmark.object_bytes, &benchmark.concurrency, &benchmark.seconds,
                            &benchmark.live_mebibytes, &benchmark.options.zero_fill_bytes};
  bool is_valid = argument_count == 2 + static_cast<int>(std::size(fields));
  for (size_t index = 0; is_valid && index < std::size(fields); ++index) {
    is_valid = absl::SimpleAtoi(arguments[2 + index], fields[index]);
  }
  if (!is_valid || benchmark.seconds == 0 || benchmark.live_mebibytes == 0) {
    fmt::print(stderr, "usage: {} EMPTY_DIRECTORY OBJECT_BYTES CONCURRENCY SECONDS LIVE_MIB ZERO_FILL_BYTES\n",
               arguments[0]);
    return 2;
  }
  const auto runtime = *rowan::PosixRuntime::Create({.data_directory = arguments[1]});
  runtime->Run(rowan::RunBenchmark(*runtime, std::move(benchmark)));
}
