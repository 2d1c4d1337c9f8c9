// The state machine's stores on disk. Each snapshot is received into a new one, with the next generation number.
//
// A store is complete once it has a checkpoint record, which says up to which entry its contents are applied. That
// record is written in the same batch as a checkpoint's updates, and after all other records of a snapshot. So after a
// crash the newest complete store is consistent.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "rpc/schema/raft.h"
#include "runtime/disk.h"

namespace rowan {

inline constexpr std::string_view kCheckpointKey{"\0checkpoint", 11};

std::string EncodeCheckpoint(const LogBase& checkpoint);
// Returns kNotSupported for an unknown format version.
Result<LogBase> DecodeCheckpoint(std::string_view value);

struct StateStore {
  // 0 for the empty placeholder, which a member uses while it has no store.
  uint64_t generation = 0;
  std::unique_ptr<KeyValueStore> records;
  // The last one that was synced.
  LogBase checkpoint;

  // Writes the checkpoint record and syncs.
  Task<Status> MarkComplete(LogBase base);
};

StateStore MakePlaceholderStore();

class StoreDirectory {
 public:
  StoreDirectory(Disk& disk, std::string directory, KeyValueStoreOptions options)
      : disk_(disk), directory_(std::move(directory)), options_(options) {
    options_.is_group_store = true;
  }

  // The newest store that is complete and not known to be corrupt; otherwise the placeholder.
  Task<Result<StateStore>> OpenNewest();
  // An empty, incomplete store.
  Task<Result<StateStore>> Create();
  // The files of a KeyValueExport are collected in a directory that is no store until Import renames it.
  Task<Status> BeginImport();
  Task<Result<std::unique_ptr<File>>> CreateImportedFile(std::string name);
  Task<Result<StateStore>> Import();
  Task<Status> AbortImport() { return disk_.Remove(GetImportPath()); }
  Task<Status> Remove(uint64_t generation) { return disk_.Remove(GetPath(generation)); }
  Task<Status> RemoveOlder(uint64_t generation);
  // Keeps only the store of the last Create or BeginImport.
  Task<Status> RemoveAllButNewest() { return RemoveOlder(highest_generation_); }
  void MarkCorrupt(uint64_t generation) { corrupt_generation_ = generation; }

 private:
  std::string GetPath(uint64_t generation) const;
  std::string GetImportPath() const { return directory_ + "/import"; }
  // Returns kNotFound if the store is incomplete.
  Task<Result<StateStore>> Open(uint64_t generation);

  Disk& disk_;
  const std::string directory_;
  KeyValueStoreOptions options_;
  uint64_t highest_generation_ = 0;
  uint64_t corrupt_generation_ = 0;
};

}  // namespace rowan
