#include "fuse/device/replies.h"

#include <algorithm>
#include <cerrno>

namespace rowan {
namespace {

// Programs size their buffers by st_blksize, and on a live volume every call is a round trip.
constexpr blksize_t kPreferredFileIoBytes = 256 * kKiB;
// glibc sizes its readdir buffer by this.
constexpr blksize_t kPreferredDirectoryIoBytes = 32 * kKiB;
constexpr uint64_t kStatBlockBytes = 512;
constexpr size_t kMinDirectoryEntryBytes = 32;
constexpr uint64_t kMinUsageBlockBytes = 4 * kKiB;
// Inodes have no limit, but programs read 0 as a full file system.
constexpr uint64_t kReportedFreeInodeCount = uint64_t{1} << 30;
// A 32-bit program without large file support gets EOVERFLOW for a higher count of blocks or inodes.
constexpr uint64_t kMaxReportedCount = UINT32_MAX - 1;

}  // namespace

struct stat ConvertToStat(const Attributes& attributes, fuse_ino_t node) {
  struct stat status{};
  status.st_ino = node;
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.user_id;
  status.st_gid = attributes.group_id;
  status.st_rdev = attributes.device;
  status.st_size = static_cast<off_t>(attributes.size);
  status.st_blksize = S_ISDIR(attributes.mode) ? kPreferredDirectoryIoBytes : kPreferredFileIoBytes;
  status.st_blocks = static_cast<blkcnt_t>((attributes.allocated_bytes + kStatBlockBytes - 1) / kStatBlockBytes);
  status.st_atim = ConvertToTimespec(attributes.access_time);
  status.st_mtim = ConvertToTimespec(attributes.modification_time);
  status.st_ctim = ConvertToTimespec(attributes.change_time);
  return status;
}

fuse_entry_param MakeEntry(const Attributes& attributes, fuse_ino_t node, double cache_timeout) {
  return {.ino = node,
          .generation = uint64_t{attributes.creation_stamp} << 32,  // FuseConnection takes it out of the reply.
          .attr = ConvertToStat(attributes, node),
          .attr_timeout = cache_timeout,
          .entry_timeout = cache_timeout};
}

Status ReplyError(fuse_req_t request, int error_number) {
  fuse_reply_err(request, error_number);
  return {};
}

Status ReplyEntry(fuse_req_t request, const fuse_entry_param& entry) {
  fuse_reply_entry(request, &entry);
  return {};
}

Status ReplyAttributes(fuse_req_t request, const Attributes& attributes, fuse_ino_t node, double cache_timeout) {
  const struct stat status = ConvertToStat(attributes, node);
  fuse_reply_attr(request, &status, cache_timeout);
  return {};
}

Status ReplyXattr(fuse_req_t request, std::string_view value, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request, value.size());
  } else if (value.size() > capacity) {
    fuse_reply_err(request, ERANGE);
  } else {
    fuse_reply_buf(request, value.data(), value.size());
  }
  return {};
}

Status ReplyUsage(fuse_req_t request, const VolumeUsage& usage) {
  uint64_t free_bytes = std::min(usage.cluster_available_bytes, usage.outer_room_bytes.value_or(UINT64_MAX));
  if (usage.quota_bytes != 0) {
    free_bytes = std::min(free_bytes, usage.quota_bytes - std::min(usage.quota_bytes, usage.used_bytes));
  }
  uint64_t block_bytes = kMinUsageBlockBytes;
  while ((usage.used_bytes + free_bytes) / block_bytes > kMaxReportedCount) block_bytes *= 2;
  const struct statvfs reply{.f_bsize = block_bytes,
                             .f_frsize = block_bytes,
                             .f_blocks = (usage.used_bytes + free_bytes) / block_bytes,
                             .f_bfree = free_bytes / block_bytes,
                             .f_bavail = free_bytes / block_bytes,
                             .f_files = std::min(usage.inode_count + kReportedFreeInodeCount, kMaxReportedCount),
                             .f_ffree = kReportedFreeInodeCount,
                             .f_namemax = kMaxNameBytes};
  fuse_reply_statfs(request, &reply);
  return {};
}

DirectoryReply::DirectoryReply(fuse_req_t request, size_t capacity, off_t offset, bool has_attributes)
    : request_(request), offset_(offset), has_attributes_(has_attributes), buffer_(Buffer::Allocate(capacity)) {}

uint32_t DirectoryReply::GetMaxEntryCount() const { return buffer_.size() / kMinDirectoryEntryBytes; }

void DirectoryReply::AddDotEntries(fuse_ino_t directory, fuse_ino_t parent) {
  AddSortedEntry(".", directory, S_IFDIR, kParentOffset - 1);
  AddSortedEntry("..", parent, S_IFDIR, kParentOffset);
}

bool DirectoryReply::Add(const std::string& name, const fuse_entry_param& entry, uint64_t cookie) {
  const std::span<char> space = buffer_.mutable_span().subspan(size_);
  const auto offset = static_cast<off_t>(cookie);
  const size_t entry_size =
      has_attributes_ ? fuse_add_direntry_plus(request_, space.data(), space.size(), name.c_str(), &entry, offset)
                      : fuse_add_direntry(request_, space.data(), space.size(), name.c_str(), &entry.attr, offset);
  if (entry_size > space.size()) return false;
  size_ += entry_size;
  return true;
}

bool DirectoryReply::AddWithoutLookup(const std::string& name, fuse_ino_t node, mode_t mode, uint64_t cookie) {
  fuse_entry_param entry{};
  entry.attr.st_ino = node;
  entry.attr.st_mode = mode;
  return Add(name, entry, cookie);
}

void DirectoryReply::AddSortedEntry(const std::string& name, fuse_ino_t node, mode_t mode, uint64_t cookie) {
  if (!is_full_ && std::cmp_greater(cookie, offset_)) is_full_ = !AddWithoutLookup(name, node, mode, cookie);
}

Status DirectoryReply::Send() {
  fuse_reply_buf(request_, buffer_.data(), size_);
  return {};
}

}  // namespace rowan
