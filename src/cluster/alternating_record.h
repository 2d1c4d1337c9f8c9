// A record that is saved many times a second. Two files are overwritten in turns, so a save is one write and one flush,
// where replacing a file takes five flushes and frees a block. A crash can tear only the file with the older value.
// If the other is damaged, the value is that of the save before.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "runtime/disk.h"

namespace rowan {

class AlternatingRecord {
 public:
  AlternatingRecord(Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  // Call it before Save. Errors as for LoadRecordBytes.
  Task<Result<std::string>> Load();
  // Durable on success. Calls must not overlap.
  Task<Status> Save(std::string bytes);

 private:
  std::string GetPath(size_t file_index) const;

  Disk& disk_;
  const std::string path_;
  // Of the newest durable value, which is in the file with index `sequence_` % 2.
  uint64_t sequence_ = 0;
  std::array<std::unique_ptr<File>, 2> files_;
};

}  // namespace rowan
