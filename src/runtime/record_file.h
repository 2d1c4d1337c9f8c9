// Small files that hold one checksummed value and are replaced atomically: identities, floors, witness records.
#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "runtime/disk.h"

namespace rowan {

// The content of a file that holds `bytes`.
std::string EncodeRecordFile(std::string bytes);
// Durable on success. Calls for one path must not overlap.
Task<Status> SaveRecordBytes(Disk& disk, std::string path, std::string bytes);
// One write and one flush, but not atomic: after a crash or a failure the file may be corrupt.
Task<Status> OverwriteRecordBytes(File& file, std::string bytes, Durability durability = Durability::kSynced);
// The same for a file of at most one page, in about half the time: the record is padded to a page, which bypasses the
// page cache. Release 0.4 cannot read it. Requires that the record fits.
Task<Status> OverwriteRecordPage(File& file, std::string_view bytes);
// Returns kNotFound if the file is missing, kCorrupt if it is damaged, and kNotSupported for an unknown format version.
Task<Result<std::string>> LoadRecordBytes(Disk& disk, std::string path);

template <typename T>
Task<Status> SaveRecord(Disk& disk, std::string path, const T& value) {
  return SaveRecordBytes(disk, std::move(path), EncodeToString(value));
}

template <typename T>
Task<Result<T>> LoadRecord(Disk& disk, std::string path) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::string bytes, co_await LoadRecordBytes(disk, std::move(path)));
  co_return Decode<T>(bytes);
}

}  // namespace rowan
