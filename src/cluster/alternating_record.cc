#include "cluster/alternating_record.h"

#include "runtime/record_file.h"

namespace rowan {
namespace {

struct NumberedValue {
  using Format = StoredRecordFormat;
  uint64_t sequence = 0;
  std::string bytes;
};

}  // namespace

std::string AlternatingRecord::GetPath(size_t file_index) const { return fmt::format("{}.{}", path_, file_index); }

Task<Result<std::string>> AlternatingRecord::Load() {
  Result<std::string> newest = MakeError(ErrorCode::kNotFound, "record {:?} does not exist", path_);
  for (size_t index = 0; index < files_.size(); ++index) {
    Result<NumberedValue> value = co_await LoadRecord<NumberedValue>(disk_, GetPath(index));
    if (value.code() == ErrorCode::kNotFound) continue;
    if (value.code() == ErrorCode::kCorrupt) {
      if (!newest.ok()) newest = value.status();
      continue;
    }
    ROWAN_CO_RETURN_IF_ERROR(value);
    if (value->sequence <= sequence_) continue;
    // A killed process may have left it in the page cache, and the next save overwrites the only other value.
    ROWAN_CO_ASSIGN_OR_RETURN(const auto file, co_await disk_.OpenFile(GetPath(index), Disk::OpenMode::kExisting));
    ROWAN_CO_RETURN_IF_ERROR(co_await file->Sync());
    sequence_ = value->sequence;
    newest = std::move(value->bytes);
  }
  co_return newest;
}

Task<Status> AlternatingRecord::Save(std::string bytes) {
  const NumberedValue value{sequence_ + 1, std::move(bytes)};
  const size_t index = value.sequence % files_.size();
  // A file whose write fails is opened again, because its sync errors are permanent.
  std::unique_ptr<File> file = std::move(files_[index]);
  if (!file) {
    ROWAN_CO_ASSIGN_OR_RETURN(file, co_await disk_.OpenFile(GetPath(index), Disk::OpenMode::kCreateIfMissing));
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await OverwriteRecordBytes(*file, EncodeToString(value)));
  files_[index] = std::move(file);
  sequence_ = value.sequence;
  co_return Status();
}

}  // namespace rowan
