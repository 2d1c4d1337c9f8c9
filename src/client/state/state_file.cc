#include "client/state/state_file.h"

#include <algorithm>

#include "base/log.h"
#include "runtime/record_file.h"

namespace rowan {
namespace {

constexpr Duration kBestEffortTimeout = 2s;
constexpr Duration kMaxErrorDuration = 2s;
// A short timeout is meant for the network. A working disk may need longer for one flush.
constexpr Duration kMinStallTimeout = 2s;
// The process must run for this last part of a timeout. After a pause, a write's completion may not have been seen yet.
constexpr Duration kStallConfirmationTime = 1s;
constexpr Duration kRetryInterval = 250ms;
// Opening a copy flushes its directory. It is still repeated, so that an idle volume has no descriptors, and a copy
// that someone has removed is created again.
constexpr Duration kMaxOpenDuration = 5s;
constexpr char kReservePath[] = "reserve";
// Both copies of 128 values, in blocks of 4 KiB.
constexpr size_t kReserveBytes = kMiB;

}  // namespace

Task<> ReserveStateSpace(Disk& disk) {
  const auto file = co_await disk.OpenFile(kReservePath, Disk::OpenMode::kCreateIfMissing);
  Status status = file.status();
  if (file.ok() && (*file)->GetSize() < kReserveBytes) {
    status = co_await (*file)->Write(0, Buffer::AllocateZeroed(kReserveBytes), Durability::kSynced);
  }
  if (!status.ok()) LogWarning("cannot reserve space in the state directory: {}", status);
}

Task<Result<std::string>> StateFile::ReadCopy(size_t copy_index) {
  Result<std::string> bytes = co_await LoadRecordBytes(runtime_.disk(), GetCopyPath(copy_index));
  has_read_copies_ = true;
  ranks_[copy_index] = bytes.ok() && get_rank_ ? get_rank_(*bytes) : std::nullopt;
  co_return bytes;
}

// The backup counts only beside a first copy, so that is written first unless it is intact and newer.
Task<size_t> StateFile::FindOlderCopy() {
  if (get_rank_ && !has_read_copies_) {
    for (const size_t copy_index : {0, 1}) std::ignore = co_await ReadCopy(copy_index);
  }
  co_return ranks_[0] > ranks_[1] ? 1 : 0;
}

Task<Result<std::vector<std::string>>> StateFile::LoadBytes() {
  std::vector<std::string> copies;
  if (const auto inherited = record_.Inherit<std::string>()) co_return std::vector(1, *inherited);
  for (const size_t copy_index : {0, 1}) {
    Result<std::string> bytes = co_await ReadCopy(copy_index);
    // Without a backup, the first Save has not completed.
    if (bytes.code() == ErrorCode::kNotFound) break;
    if (bytes.ok()) {
      copies.push_back(*std::move(bytes));
    } else if (bytes.code() == ErrorCode::kCorrupt && (copy_index == 0 || !copies.empty())) {
      LogWarning("ignoring one copy of the client state: {}", bytes.status());
    } else {
      co_return MakeError(ErrorCode::kIoError,
                          "cannot read the floor in {:?} of the state directory: {}; repair that disk, or give up the "
                          "floor by using an empty state directory",
                          path_, bytes.status());
    }
  }
  co_return copies;
}

uint64_t StateFile::SubmitBytes(std::string bytes, bool needs_both_copies) {
  if (newest_sequence_ == 0 || bytes != newest_bytes_) {
    newest_bytes_ = std::move(bytes);
    ++newest_sequence_;
  }
  if (needs_both_copies) required_both_copies_sequence_ = newest_sequence_;
  if (writer_.size() == 0) {
    write_start_time_ = runtime_.Now();
    writer_.Spawn(RunWriter());
  }
  return newest_sequence_;
}

Task<Status> StateFile::WaitForSequence(uint64_t sequence, const uint64_t& copy_sequence, Duration timeout) {
  if (timeout != Duration::zero()) timeout = std::max(timeout, kMinStallTimeout);
  while (copy_sequence < sequence) {
    const Duration limit = write_error_.ok() ? timeout : kMaxErrorDuration;
    const TimePoint now = runtime_.Now();
    const TimePoint deadline = std::max(write_start_time_ + limit, overdue_time_ + kStallConfirmationTime);
    if (limit == Duration::zero()) {
      co_await write_ended_.Wait();
    } else if (now - write_start_time_ < limit - kStallConfirmationTime) {
      co_await WaitUntil(runtime_, write_ended_, write_start_time_ + limit - kStallConfirmationTime);
    } else if (overdue_time_ <= write_start_time_ ||
               (now > deadline + kStallConfirmationTime && stall_time_ < overdue_time_)) {
      overdue_time_ = now;  // Also if the process has missed the deadline, as in a pause.
    } else if (now < deadline) {
      co_await WaitUntil(runtime_, write_ended_, deadline);
    } else {
      stall_time_ = now;
      co_return MakeError(ErrorCode::kIoError, "cannot save the floor in {:?} of the state directory: {}", path_,
                          write_error_.ok() ? "the disk is stalled" : write_error_.ToString());
    }
  }
  co_return {};
}

Task<> StateFile::SaveBytesBestEffort(std::string bytes) {
  const uint64_t sequence = SubmitBytes(std::move(bytes), /*needs_both_copies=*/true);
  RetainBytes(sequence, newest_bytes_);
  std::ignore = co_await WaitForSequence(sequence, both_copies_sequence_, kBestEffortTimeout);
}

void StateFile::RetainBytes(uint64_t sequence, const std::string& bytes) {
  if (sequence <= retained_sequence_) return;
  retained_sequence_ = sequence;
  record_.Store(bytes);
}

Task<Status> StateFile::TryWriteCopy(size_t copy_index, const std::string& bytes) {
  // It stays closed after an error, which is permanent for a descriptor.
  std::shared_ptr<File> file = std::exchange(files_[copy_index], nullptr);
  if (file == nullptr) {
    ROWAN_CO_ASSIGN_OR_RETURN(
        file, co_await runtime_.disk().OpenFile(GetCopyPath(copy_index), Disk::OpenMode::kCreateIfMissing));
    if (is_padded_ && file->GetSize() > kPageBytes) ROWAN_CO_RETURN_IF_ERROR(co_await file->Truncate(kPageBytes));
    if (closer_.size() == 0) closer_.Spawn(CloseFilesAfterDelay());
  }
  ROWAN_CO_RETURN_IF_ERROR(
      co_await (is_padded_ ? OverwriteRecordPage(*file, bytes) : OverwriteRecordBytes(*file, bytes, durability_)));
  if (closer_.size() > 0) files_[copy_index] = std::move(file);
  co_return {};
}

Task<> StateFile::CloseFilesAfterDelay() {
  co_await runtime_.Sleep(kMaxOpenDuration);
  files_ = {};
}

// The other copy is not touched until this one is whole.
Task<> StateFile::WriteNextCopy(const std::string& bytes) {
  const size_t copy_index = next_copy_index_ ? *next_copy_index_ : co_await FindOlderCopy();
  next_copy_index_ = 1 - copy_index;
  const std::string path = GetCopyPath(copy_index);
  write_start_time_ = runtime_.Now();
  while (true) {
    const Status status = co_await TryWriteCopy(copy_index, bytes);
    if (!status.ok() && write_error_.ok()) LogWarning("cannot save the client state in {:?}: {}", path, status);
    write_error_ = status;
    if (status.ok()) co_return;
    write_ended_.NotifyAll();
    if (status.code == ErrorCode::kNoSpace) std::ignore = co_await runtime_.disk().Remove(kReservePath);
    co_await runtime_.Sleep(kRetryInterval);
  }
}

Task<> StateFile::RunWriter() {
  while (one_copy_sequence_ < newest_sequence_ || both_copies_sequence_ < required_both_copies_sequence_) {
    const uint64_t sequence = newest_sequence_;
    const bool needs_both_copies = both_copies_sequence_ < required_both_copies_sequence_;
    const std::string bytes = newest_bytes_;
    co_await WriteNextCopy(bytes);
    // A successor takes the retained value for durable.
    RetainBytes(sequence, bytes);
    one_copy_sequence_ = sequence;
    write_ended_.NotifyAll();
    if (!needs_both_copies) continue;
    co_await WriteNextCopy(bytes);
    both_copies_sequence_ = sequence;
    write_ended_.NotifyAll();
  }
}

}  // namespace rowan
