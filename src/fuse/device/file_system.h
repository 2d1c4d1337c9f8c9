// The base of every Rowan file system: the handlers that only read one inode of a View, and the binding of coroutine
// handlers to libfuse's callbacks.
#pragma once

#include <fcntl.h>

#include <memory>
#include <string>

#include "client/view_reader.h"
#include "fuse/device/fuse_connection.h"

namespace rowan {

class MutationJournal;

class FileSystem {
 public:
  explicit FileSystem(FuseConnection& connection) : connection_(connection) {}
  virtual ~FileSystem() = default;

  virtual fuse_lowlevel_ops GetOperations() const;
  virtual bool HasConcurrentLookups() const { return false; }
  // On any thread, concurrently with the handlers. Returns the reply to a LOOKUP that needs no handler.
  virtual std::optional<fuse_entry_out> TryLookUpConcurrently(fuse_ino_t /*directory*/, std::string_view /*name*/,
                                                              pid_t /*thread_id*/) {
    return std::nullopt;
  }
  // The file system whose libfuse callback is running, if this one forwards to others.
  virtual FileSystem& GetCallbackTarget() { return *this; }
  virtual bool ReceivesWrites() const { return false; }
  // Null if the requests for `node` make no mutations.
  virtual MutationJournal* FindMutationJournal(fuse_ino_t /*node*/) { return nullptr; }
  // As in MutationJournal, for every journal.
  virtual void SetRequestFilter(const std::function<bool(uint64_t request_id)>& /*is_unanswered*/) {}
  // Saves what a successor cannot inherit. The process exits afterwards.
  virtual Task<> PrepareHandover() { co_return; }

 protected:
  struct InodeLocation {
    std::shared_ptr<ViewReader> reader;
    InodeId inode;
  };

  // Where to read `node` from, once it is safe to read.
  virtual Task<Result<InodeLocation>> LocateInode(fuse_ino_t node) = 0;
  // False only if that is known without asking a server.
  virtual bool MayHaveXattrs(fuse_ino_t /*node*/) const { return true; }

  // As ViewReader::Read.
  virtual Task<Result<BufferList>> ReadRange(fuse_ino_t /*node*/, const InodeLocation& location, ByteRange range) {
    return location.reader->Read(location.inode, range);
  }
  // Of any length. It is short only at the end of the file.
  Task<Result<BufferList>> ReadFully(fuse_ino_t node, size_t size, off_t offset);
  virtual Task<Status> Read(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info file);
  virtual Task<Status> ReadSymlink(fuse_req_t request, fuse_ino_t node);
  virtual Task<Status> GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity);
  virtual Task<Status> Seek(fuse_req_t request, fuse_ino_t node, off_t offset, int whence, fuse_file_info file);
  virtual Task<Status> GetUsage(fuse_req_t request, fuse_ino_t node);

  template <typename Query>
  Task<Result<typename Query::Answer>> QueryInode(fuse_ino_t node, Query query) {
    ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, co_await LocateInode(node));
    query.inode = location.inode;
    co_return co_await location.reader->RunQuery(std::move(query));
  }

  template <typename Derived, typename... Parameters, typename... Arguments>
  static void StartHandler(Task<Status> (Derived::*handler)(fuse_req_t, Parameters...), RequestKind kind,
                           fuse_req_t request, Arguments&&... arguments) {
    FuseConnection& connection = FuseConnection::FromRequest(request);
    auto& self = static_cast<Derived&>(connection.file_system().GetCallbackTarget());
    connection.StartHandler(request, kind, (self.*handler)(request, std::forward<Arguments>(arguments)...));
  }

  // libfuse's pointers are valid only during the callback.
  template <typename T>
  static auto CopyArgument(T argument) {
    if constexpr (std::is_same_v<T, const char*>) {
      return std::string(argument);
    } else if constexpr (std::is_pointer_v<T>) {
      return argument != nullptr ? *argument : std::remove_pointer_t<T>{};
    } else {
      return argument;
    }
  }

  // Converts to the libfuse callback that starts the member function `kHandler`, with copies of its arguments.
  template <auto kHandler, RequestKind kKind = RequestKind::kQuery>
  static constexpr auto kCallback =
      [](fuse_req_t request, auto... arguments) { StartHandler(kHandler, kKind, request, CopyArgument(arguments)...); };

  FuseConnection& connection() const { return connection_; }
  DirectoryOffsets& directory_offsets() { return connection_.directory_offsets(); }
  CallerInspector& inspector() const { return connection_.inspector(); }
  Runtime& runtime() const { return connection_.runtime(); }

 private:
  Task<Status> ListXattrs(fuse_req_t request, fuse_ino_t node, size_t capacity);

  FuseConnection& connection_;
};

}  // namespace rowan
