#include "fuse/device/file_system.h"

#include "fuse/device/nfs_export.h"
#include "rpc/schema/permission_rules.h"

namespace rowan {

Task<Status> FileSystem::Open(fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info file) {
  fuse_reply_open(request, &file);
  co_return Status{};
}

Task<Status> FileSystem::TestRangeLock(fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info, struct flock range) {
  range.l_type = F_UNLCK;
  fuse_reply_lock(request, &range);
  co_return Status{};
}

bool FileSystem::MayHaveXattrs(fuse_ino_t node) const {
  const Attributes* const attributes = FindFixedAttributes(node);
  return attributes == nullptr || attributes->has_xattrs;
}

Task<Status> FileSystem::ReadSymlink(fuse_req_t request, fuse_ino_t node) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::string target, co_await QueryInode(node, ReadSymlinkQuery{}));
  fuse_reply_readlink(request, target.c_str());
  co_return Status{};
}

Task<Result<BufferList>> FileSystem::ReadFully(fuse_ino_t node, ByteRange whole_range) {
  const auto [offset, size] = whole_range;
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(node));
  BufferList data;
  // The kernel takes a short reply for the end of the file, and may ask for more than kMaxIoBytes.
  for (bool is_complete = size == 0; !is_complete;) {
    const ByteRange range{offset + data.size(), std::min(size - data.size(), kMaxIoBytes)};
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList part, co_await ReadRange(node, location, range));
    data.Append(part);
    is_complete = part.size() < range.length || data.size() >= size;
  }
  co_return data;
}

Task<Status> FileSystem::Read(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info) {
  const ByteRange range{static_cast<uint64_t>(offset), size};
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await ReadFully(node, range));
  co_return connection().ReplyWithData(request, data);
}

Task<Status> FileSystem::GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity) {
  if (!MayHaveXattrs(node)) co_return MakeError(ErrorCode::kNoAttribute);
  ROWAN_CO_ASSIGN_OR_RETURN(const std::string value, co_await QueryXattr(node, std::move(name)));
  co_return ReplyXattr(request, value, capacity);
}

Task<Result<uint32_t>> FileSystem::FindModeForNfsServer(fuse_ino_t node, uint32_t mode) {
  const Result<std::string> acl = co_await QueryXattr(node, std::string(kAccessAclName));
  if (acl.code() == ErrorCode::kNoAttribute) co_return mode;
  ROWAN_CO_RETURN_IF_ERROR(acl);
  co_return RestrictModeByAcl(mode, *acl);
}

Task<Status> FileSystem::ListXattrs(fuse_req_t request, fuse_ino_t node, size_t capacity) {
  if (!MayHaveXattrs(node)) co_return ReplyXattr(request, "", capacity);
  ROWAN_CO_ASSIGN_OR_RETURN(const auto names, co_await QueryXattrNames(node));
  std::string list;
  for (const std::string& name : names) {
    if (!name.starts_with("trusted.") || fuse_req_ctx(request)->uid == 0) list.append(name).push_back('\0');
  }
  co_return ReplyXattr(request, list, capacity);
}

// The kernel sends only SEEK_DATA and SEEK_HOLE.
Task<Status> FileSystem::Seek(fuse_req_t request, fuse_ino_t node, off_t offset, int whence, fuse_file_info) {
  if (offset < 0) co_return MakeError(ErrorCode::kOutOfRange);
  for (uint64_t position = offset;;) {
    const FindDataQuery query{.range = {position, kMaxFileBytes - position}};
    ROWAN_CO_ASSIGN_OR_RETURN(const DataRanges data, co_await QueryInode(node, query));
    const uint64_t data_offset = data.ranges.empty() ? data.end_offset : data.ranges.front().offset;
    if ((whence == SEEK_DATA ? position : static_cast<uint64_t>(offset)) >= data.file_size) {
      co_return MakeError(ErrorCode::kOutOfRange);
    }
    if (whence == SEEK_DATA) {
      position = data_offset;
    } else if (!data.ranges.empty() && data_offset == position) {
      position += data.ranges.front().length;
    }
    if (position < data.end_offset || (whence == SEEK_HOLE && position >= data.file_size)) {
      fuse_reply_lseek(request, static_cast<off_t>(std::min(position, data.file_size)));
      co_return Status{};
    }
  }
}

Task<Status> FileSystem::GetUsage(fuse_req_t request, fuse_ino_t node) {
  const Attributes* const attributes = FindFixedAttributes(node);
  if (attributes != nullptr && !attributes->inode) co_return ReplyUsage(request, {});
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeLocation location, LocateInode(node));
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeUsage usage, co_await location.reader->RunQuery(GetUsageQuery{location.inode}));
  co_return ReplyUsage(request, usage);
}

}  // namespace rowan
