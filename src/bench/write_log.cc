#include "bench/write_log.h"

#include <algorithm>
#include <cstring>

#include "bench/failure_counter.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr size_t kMaxLogBytes = 16 * kGiB;

bool IsAcknowledged(const LoggedWrite& write) { return write.acknowledgement_time != WallTime::max(); }

}  // namespace

Status SaveWriteLog(const std::string& path, std::span<const LoggedWrite> writes) {
  return WriteLocalFile(path, {reinterpret_cast<const char*>(writes.data()), writes.size_bytes()}, 0644);
}

Result<std::vector<LoggedWrite>> LoadWriteLog(const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const std::string bytes, ReadLocalFile(path, kMaxLogBytes));
  if (bytes.empty() || bytes.size() % sizeof(LoggedWrite) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "{} has {} bytes, expected one or more writes of {} bytes each", path,
                     bytes.size(), sizeof(LoggedWrite));
  }
  std::vector<LoggedWrite> writes(bytes.size() / sizeof(LoggedWrite));
  std::memcpy(writes.data(), bytes.data(), bytes.size());
  return writes;
}

void DurabilityChecker::AddWrites(std::span<const LoggedWrite> writes) {
  for (const LoggedWrite& write : writes) writes_by_block_[write.header.block_index].push_back(write);
  acknowledged_count_ += std::ranges::count_if(writes, IsAcknowledged);
}

Status DurabilityChecker::CheckBlock(uint64_t block_index, std::string_view data) const {
  ROWAN_ASSIGN_OR_RETURN(const BlockHeader header, ParseBlock(block_index, data));
  const auto entry = writes_by_block_.find(block_index);
  if (entry == writes_by_block_.end()) return {};
  const std::vector<LoggedWrite>& writes = entry->second;
  const auto stored = std::ranges::find_if(writes, [&](const LoggedWrite& write) {
    return write.header.writer == header.writer && write.header.sequence == header.sequence;
  });
  for (const LoggedWrite& write : writes) {
    const Duration clock_error = write.header.writer == header.writer ? Duration::zero() : max_clock_error_;
    if (IsAcknowledged(write) &&
        (stored == writes.end() || stored->acknowledgement_time < write.start_time - clock_error)) {
      return MakeWrongAnswer(
          "lost write: block {} has write {} of process {:x}, but the later write {} of process {:x} was acknowledged "
          "at Unix time {:.3f}",
          block_index, header.sequence, header.writer, write.header.sequence, write.header.writer,
          ConvertToSeconds(write.acknowledgement_time));
    }
  }
  return {};
}

}  // namespace rowan
