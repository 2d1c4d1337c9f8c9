#include "client/state/state_file.h"

#include "base/log.h"
#include "client/state/fallback_directory.h"
#include "runtime/record_file.h"

namespace rowan {
namespace {

constexpr Duration kMaxSaveDelay = 2s;
constexpr Duration kRetryInterval = 5s;

}  // namespace

Task<std::optional<std::string>> StateFile::LoadBytes() {
  if (auto inherited = record_.Inherit<std::string>()) co_return inherited;
  for (const std::string& path : {path_, GetBackupPath()}) {
    Result<std::string> bytes = co_await LoadRecordBytes(runtime_.disk(), path);
    if (bytes.ok()) co_return *std::move(bytes);
    if (bytes.code() == ErrorCode::kNotFound) break;
    LogWarning("ignoring the client state in {:?}: {}", path, bytes.status());
  }
  co_return std::nullopt;
}

Task<> StateFile::SaveBytes(std::string bytes, bool needs_backup) {
  if (needs_backup || bytes != newest_bytes_) {
    newest_bytes_ = std::move(bytes);
    record_.Store(newest_bytes_);
    ++newest_sequence_;
    if (writer_.size() == 0) writer_.Spawn(RunWriter());
  }
  const uint64_t sequence = newest_sequence_;
  const auto is_saved = [&] { return (needs_backup ? durable_sequence_ : first_copy_sequence_) >= sequence; };
  const TimePoint deadline = runtime_.Now() + kMaxSaveDelay;
  while (!is_saved() && !is_disk_failing_) {
    if (!co_await WaitUntil(runtime_, write_ended_, deadline)) is_disk_failing_ = !is_saved();
  }
  if (!is_saved() && fallback_ != nullptr) co_await fallback_->SaveBytes(path_, newest_bytes_);
}

Task<Status> StateFile::WriteCopy(std::string path, std::string bytes) {
  ROWAN_CO_ASSIGN_OR_RETURN(const auto file, co_await runtime_.disk().OpenFile(path, Disk::OpenMode::kCreateIfMissing));
  co_return co_await OverwriteRecordBytes(*file, std::move(bytes));
}

Task<> StateFile::RunWriter() {
  while (durable_sequence_ < newest_sequence_) {
    const uint64_t sequence = newest_sequence_;
    const std::string bytes = newest_bytes_;
    Status status = co_await WriteCopy(path_, bytes);
    if (status.ok()) {
      first_copy_sequence_ = sequence;
      write_ended_.NotifyAll();
      status = co_await WriteCopy(GetBackupPath(), bytes);
    }
    const bool was_disk_failing = std::exchange(is_disk_failing_, !status.ok());
    write_ended_.NotifyAll();
    if (status.ok()) {
      durable_sequence_ = sequence;
    } else {
      if (!was_disk_failing) LogWarning("cannot save the client state in {:?}: {}", path_, status);
      co_await runtime_.Sleep(kRetryInterval);
    }
  }
}

}  // namespace rowan
