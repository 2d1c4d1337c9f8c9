// An inode of a file tree on this host or in a volume: what TransferTree reads from one and writes to the other.
//
// No operation follows a symlink. A task must run to completion, because a worker thread may be using its frame.
#pragma once

#include <sys/stat.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "rpc/schema/query.h"
#include "runtime/task.h"

namespace rowan {

inline constexpr uint64_t kCopyChunkBytes = 1 * kMiB;

struct InodeMetadata {
  Attributes attributes;
  uint64_t file_system_id = 0;  // With `attributes.inode`, identifies the inode within its tree.
  std::string symlink_target;
  std::map<std::string, std::string> xattrs;  // Includes POSIX ACLs.
  Status xattr_error;                         // Set if `xattrs` lacks one that this process may not read.
};

// Names an inode of the target tree for a hard link, after its TreeInode has been destroyed.
struct LinkTarget {
  InodeId inode;
  std::string path;  // Relative to the root of the copy.
};

class TreeInode {
 public:
  using Pointer = std::unique_ptr<TreeInode>;

  struct Entry {
    std::string name;
    Result<Pointer> inode;  // An error if its metadata cannot be read.

    bool is_directory() const { return inode.ok() && (*inode)->is_directory(); }
  };

  virtual ~TreeInode() = default;

  // The values at the time of the lookup or creation.
  const InodeMetadata& metadata() const { return metadata_; }
  const Attributes& attributes() const { return metadata_.attributes; }
  bool is_directory() const { return S_ISDIR(attributes().mode); }

  // Directories.

  // The next entries; none after the last.
  virtual Task<Result<std::vector<Entry>>> ListNextEntries() = 0;
  // All names that `is_selected` accepts. It does not affect ListNextEntries.
  virtual Task<Result<std::vector<std::string>>> ListNames(bool (*is_selected)(std::string_view name)) = 0;
  virtual Task<Result<Pointer>> LookUp(std::string name) = 0;
  // An empty inode of the type in `metadata`, which Finish completes. Until then it is no more accessible than
  // `metadata` says. An existing name is kAlreadyExists.
  virtual Task<Result<Pointer>> Create(std::string name, const InodeMetadata& metadata) = 0;
  virtual Task<Status> Link(std::string name, LinkTarget target) = 0;
  virtual Task<Status> Rename(std::string old_name, std::string new_name) = 0;
  virtual Task<Status> Remove(std::string name, bool is_directory) = 0;
  // Sets the permission bits and then the owner, until Finish.
  virtual Task<Status> RestrictAccess(uint32_t mode, uint32_t user_id) = 0;

  // Regular files. FindData and Read fail if the file has changed since its lookup.

  // The data ranges that start at or after `offset`, which must be below the size. It may stop before the end.
  virtual Task<Result<DataRanges>> FindData(uint64_t offset) = 0;
  // As FindData, but a file that is fully allocated is one range.
  Task<Result<DataRanges>> FindDataIfSparse(uint64_t offset) {
    const uint64_t size = attributes().size;
    if (attributes().allocated_bytes >= size) co_return DataRanges{size, {{offset, size - offset}}, size};
    co_return co_await FindData(offset);
  }
  // Exactly `range`, which is within the size and at most kMaxIoBytes long.
  virtual Task<Result<BufferList>> Read(ByteRange range) = 0;
  virtual Task<Status> Write(uint64_t offset, BufferList data) = 0;

  // Applies size, owner, xattrs, mode and times. The modification time comes last, after the content is
  // durable, so it marks a complete copy.
  virtual Task<Status> Finish(const InodeMetadata& metadata) = 0;
  // Write and Finish in one step, for a file that `data` fills.
  virtual Task<Status> FinishWithData(BufferList data, const InodeMetadata& metadata) {
    ROWAN_CO_RETURN_IF_ERROR(co_await Write(0, std::move(data)));
    co_return co_await Finish(metadata);
  }

 protected:
  explicit TreeInode(InodeMetadata metadata) : metadata_(std::move(metadata)) {}

 private:
  InodeMetadata metadata_;
};

}  // namespace rowan
