// The base of every Rowan file system: the handlers of the requests that need no write access. Their default behavior
// is that for an inode of a View which cannot change.
#pragma once

#include <fcntl.h>

#include <memory>
#include <string>

#include "client/read/view_reader.h"
#include "fuse/device/fuse_connection.h"
#include "fuse/device/replies.h"

namespace rowan {

class FileSystem {
 public:
  explicit FileSystem(FuseConnection& connection) : connection_(connection) {}
  virtual ~FileSystem() = default;

  virtual Task<Status> Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) = 0;
  virtual Task<Status> GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info file) = 0;
  template <bool kHasAttributes>
  Task<Status> ReadEntries(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info /*file*/) {
    return ReadDirectory(node, DirectoryReply(request, size, offset, kHasAttributes));
  }
  virtual Task<Status> ReadSymlink(fuse_req_t request, fuse_ino_t node);
  virtual Task<Status> GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity);
  Task<Status> ListXattrs(fuse_req_t request, fuse_ino_t node, size_t capacity);
  virtual Task<Status> GetUsage(fuse_req_t request, fuse_ino_t node);
  virtual Task<Status> OpenDirectory(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
    return Open(request, node, file);
  }
  virtual Task<Status> Open(fuse_req_t request, fuse_ino_t node, fuse_file_info file);
  virtual Task<Status> Read(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info file);
  virtual Task<Status> Seek(fuse_req_t request, fuse_ino_t node, off_t offset, int whence, fuse_file_info file);
  virtual Task<Status> Flush(fuse_req_t request, fuse_ino_t, fuse_file_info) { co_return ReplySuccess(request); }
  virtual Task<Status> Sync(fuse_req_t request, fuse_ino_t, int, fuse_file_info) { co_return ReplySuccess(request); }
  virtual Task<Status> ReleaseFile(fuse_req_t request, fuse_ino_t, fuse_file_info) { co_return ReplySuccess(request); }
  // Exclusive locks are refused, so a shared one conflicts with nothing.
  virtual Task<Status> TestRangeLock(fuse_req_t request, fuse_ino_t node, fuse_file_info file, struct flock range);
  virtual Task<Status> SetRangeLock(fuse_req_t request, fuse_ino_t, fuse_file_info, struct flock range, int /*waits*/) {
    co_return ReplyError(request, range.l_type == F_WRLCK ? ENOLCK : 0);
  }
  virtual Task<Status> SetFlock(fuse_req_t request, fuse_ino_t, fuse_file_info, int operation) {
    co_return ReplyError(request, (operation & LOCK_EX) != 0 ? ENOLCK : 0);
  }

 protected:
  struct InodeLocation {
    std::shared_ptr<ViewReader> reader;
    InodeId inode;
  };

  virtual Task<Status> ReadDirectory(fuse_ino_t node, DirectoryReply reply) = 0;
  // Where to read `node` from, once it is safe to read.
  virtual Result<InodeLocation> LocateInode(fuse_ino_t node) = 0;
  // Null unless they are known without asking a server. Their `inode` is 0 if no volume stores the node.
  virtual const Attributes* FindFixedAttributes(fuse_ino_t /*node*/) const { return nullptr; }

  // As ViewReader::Read.
  virtual Task<Result<BufferList>> ReadRange(fuse_ino_t /*node*/, const InodeLocation& location, ByteRange range) {
    return location.reader->Read(location.inode, range);
  }
  virtual Task<Result<std::string>> QueryXattr(fuse_ino_t node, std::string name) {
    return QueryInode(node, GetXattrQuery{.name = std::move(name)});
  }
  virtual Task<Result<std::vector<std::string>>> QueryXattrNames(fuse_ino_t node) {
    return QueryInode(node, ListXattrsQuery{});
  }
  // The mode that the NFS server may see in place of `mode`: see RestrictModeByAcl.
  Task<Result<uint32_t>> FindModeForNfsServer(fuse_ino_t node, uint32_t mode);
  // Of any length. It is short only at the end of the file.
  Task<Result<BufferList>> ReadFully(fuse_ino_t node, ByteRange whole_range);

  template <typename Query>
  Task<Result<typename Query::Answer>> QueryInode(fuse_ino_t node, Query query) {
    ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(node));
    query.inode = location.inode;
    co_return co_await location.reader->RunQuery(std::move(query));
  }

  FuseConnection& connection() const { return connection_; }
  DirectoryOffsets& directory_offsets() { return connection_.directory_offsets(); }
  CallerInspector& inspector() const { return connection_.inspector(); }
  Runtime& runtime() const { return connection_.runtime(); }

 private:
  bool MayHaveXattrs(fuse_ino_t node) const;

  FuseConnection& connection_;
};

// libfuse's pointers are valid only during the callback.
inline std::string CopyArgument(const char* text) { return text; }
template <typename T>
T CopyArgument(T* argument) {
  return argument != nullptr ? *argument : T{};
}
auto CopyArgument(auto argument) { return argument; }

// For a libfuse callback. `file_system` is a `Derived`.
template <typename Derived, typename Handler>
void StartHandler(auto& file_system, Handler Derived::* handler, RequestKind kind, fuse_req_t request,
                  auto... arguments) {
  Task<Status> task = (static_cast<Derived&>(file_system).*handler)(request, CopyArgument(std::move(arguments))...);
  FuseConnection::FromRequest(request).StartHandler(request, kind, std::move(task));
}

}  // namespace rowan
