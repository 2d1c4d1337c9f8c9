// Conversions from Rowan's types to FUSE replies.
#pragma once

#include <fuse_lowlevel.h>

#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/status.h"
#include "base/timespec.h"
#include "rpc/schema/query.h"

namespace rowan {

// In seconds: a century.
inline constexpr double kUnlimitedCacheTimeout = 100 * 365.0 * 24 * 3600;

struct stat ConvertToStat(const Attributes& attributes, fuse_ino_t node);
fuse_entry_param MakeEntry(const Attributes& attributes, fuse_ino_t node, double cache_timeout);

// These return success, so that a handler can end with `co_return Reply...`.
Status ReplyError(fuse_req_t request, int error_number);
inline Status ReplySuccess(fuse_req_t request) { return ReplyError(request, 0); }
Status ReplyEntry(fuse_req_t request, const fuse_entry_param& entry);
Status ReplyAttributes(fuse_req_t request, const Attributes& attributes, fuse_ino_t node, double cache_timeout);
Status ReplyUsage(fuse_req_t request, const VolumeUsage& usage);
// A `capacity` of 0 asks for the size only.
Status ReplyXattr(fuse_req_t request, std::string_view value, size_t capacity);

// The reply to one READDIR or READDIRPLUS. Offset 1 follows ".", 2 follows "..", and the caller chooses the others
// as `cookie`: see DirectoryOffsets.
class DirectoryReply {
 public:
  DirectoryReply(fuse_req_t request, size_t capacity, off_t offset, bool has_attributes);

  // An upper bound on the entries that fit.
  uint32_t GetMaxEntryCount() const;
  // The listing continues after this cookie.
  uint64_t GetStartCookie() const { return offset_ > kParentOffset ? offset_ : 0; }

  // Adds those of "." and ".." that follow the requested offset.
  void AddDotEntries(fuse_ino_t directory, fuse_ino_t parent);
  // Returns false if the reply is full. With attributes, the kernel counts a lookup unless `entry.ino` is 0.
  bool Add(const std::string& name, const fuse_entry_param& entry, uint64_t cookie);
  bool AddWithoutLookup(const std::string& name, fuse_ino_t node, mode_t mode, uint64_t cookie);
  // For ascending cookies. Skips an entry that precedes the requested offset, or follows one that did not fit.
  void AddSortedEntry(const std::string& name, fuse_ino_t node, mode_t mode, uint64_t cookie);
  Status Send();

  pid_t GetThreadId() const { return fuse_req_ctx(request_)->pid; }
  bool has_attributes() const { return has_attributes_; }
  bool is_first() const { return offset_ == 0; }
  bool is_full() const { return is_full_; }
  bool empty() const { return size_ == 0; }

  static constexpr off_t kParentOffset = 2;

 private:
  fuse_req_t request_;
  off_t offset_;
  bool has_attributes_;
  Buffer buffer_;
  size_t size_ = 0;
  bool is_full_ = false;
};

}  // namespace rowan
