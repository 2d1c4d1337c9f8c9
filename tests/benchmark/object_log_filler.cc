// Creates a store's log with many one-byte objects, for tools/benchmark.py store-restart. No shard has issued their
// generation, so they are never proven dead.
// Usage: object_log_filler EMPTY_DIRECTORY OBJECT_COUNT VOLUME_ID GROUP_COUNT
#include <absl/strings/numbers.h>

#include "object_log/object_log.h"
#include "runtime/posix_runtime.h"

namespace rowan {
namespace {

constexpr Generation kUnissuedGeneration{uint64_t{1} << 62};
// About as many small objects as a gateway puts into one placement group before it chooses another.
constexpr uint64_t kObjectsPerRotation = 256;
constexpr size_t kConcurrentPutCount = 4096;

struct Filler {
  uint64_t object_count = 0;
  uint64_t volume_id = 0;
  uint64_t group_count = 0;
  uint64_t next_sequence = 0;
};

Task<> PutObjects(ObjectLog& log, Filler& filler) {
  const BufferList data = Buffer::AllocateZeroed(1);
  while (filler.next_sequence < filler.object_count) {
    const uint64_t sequence = filler.next_sequence++;
    const PlacementGroupId group(1 + sequence / kObjectsPerRotation % filler.group_count);
    const ObjectId object{VolumeId(filler.volume_id), kUnissuedGeneration, sequence, group};
    ROWAN_CHECK((co_await log.Put(object, data)).ok());
  }
}

Task<> FillLog(Runtime& runtime, Filler filler) {
  const std::unique_ptr<ObjectLog> log = *co_await ObjectLog::Open(runtime, "objects", {.zero_fill_bytes = 0});
  TaskGroup tasks;
  for (size_t index = 0; index < kConcurrentPutCount; ++index) tasks.Spawn(PutObjects(*log, filler));
  co_await tasks.Join();
  ROWAN_CHECK((co_await log->Compact()).ok());
}

}  // namespace
}  // namespace rowan

int main(int argument_count, char** arguments) {
  rowan::Filler filler;
  if (argument_count != 5 || !absl::SimpleAtoi(arguments[2], &filler.object_count) ||
      !absl::SimpleAtoi(arguments[3], &filler.volume_id) || !absl::SimpleAtoi(arguments[4], &filler.group_count) ||
      filler.group_count == 0) {
    fmt::print(stderr, "usage: {} EMPTY_DIRECTORY OBJECT_COUNT VOLUME_ID GROUP_COUNT\n", arguments[0]);
    return 2;
  }
  const auto runtime = *rowan::PosixRuntime::Create({.data_directory = arguments[1]});
  runtime->Run(rowan::FillLog(*runtime, filler));
}
