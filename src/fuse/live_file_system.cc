#include "fuse/live_file_system.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "fuse/caller.h"
#include "fuse/replies.h"

namespace rowan {
namespace {

static_assert(kRootInode.value() == FUSE_ROOT_ID);

constexpr size_t kMaxWriteBackBytes = 64 * kMiB;
constexpr auto kMutation = RequestKind::kMutation;

uint64_t GetDefaultMappingMemoryBytes() { return sysconf(_SC_PHYS_PAGES) * getpagesize() / 8; }

}  // namespace

LiveFileSystem::LiveFileSystem(FuseSession& session, VolumeClient& client, const LiveMountOptions& options)
    : FileSystem(session),
      client_(client),
      uses_write_back_(options.uses_write_back),
      write_back_memory_(kMaxWriteBackBytes),
      kernel_cache_(session, client.reader(), options.uses_kernel_cache),
      baselines_(
          session.runtime(), getpagesize(), options.mapping_memory_bytes.value_or(GetDefaultMappingMemoryBytes()),
          [&session](InodeId inode, ByteRange range) { return session.InvalidateContent(inode.value(), range); }) {
  client_.SetHeldInodeLister([this] { return ListHeldInodes(); });
  client_.reader().EnableWriterLeases();
}

LiveFileSystem::~LiveFileSystem() {
  client_.SetHeldInodeLister([] { return std::vector<InodeId>(); });
}

// READDIRPLUS is left out: with zero timeouts the kernel would look every name up again anyway.
fuse_lowlevel_ops LiveFileSystem::GetOperations() const {
  using Self = LiveFileSystem;
  fuse_lowlevel_ops operations = FileSystem::GetOperations();
  operations.lookup = kCallback<&Self::Lookup>;
  operations.getattr = kCallback<&Self::GetAttributes>;
  operations.setattr = kCallback<&Self::ChangeAttributes, kMutation>;
  operations.readdir = kCallback<&Self::ReadDirectory>;
  operations.mknod = kCallback<&Self::MakeNode, kMutation>;
  operations.mkdir = kCallback<&Self::MakeDirectory, kMutation>;
  operations.symlink = kCallback<&Self::MakeSymlink, kMutation>;
  operations.link = kCallback<&Self::MakeLink, kMutation>;
  operations.unlink = kCallback<&Self::Remove<false>, kMutation>;
  operations.rmdir = kCallback<&Self::Remove<true>, kMutation>;
  operations.rename = kCallback<&Self::Rename, kMutation>;
  operations.setxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, const char* value, size_t size,
                           int flags) {
    StartHandler(&Self::WriteXattr, kMutation, request, node, name, std::string(value, size), flags);
  };
  operations.removexattr = kCallback<&Self::RemoveXattr, kMutation>;
  operations.create = kCallback<&Self::Create, kMutation>;
  operations.open = kCallback<&Self::Open, kMutation>;
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, size_t size, off_t offset,
                        fuse_file_info* file) {
    StartHandler(&Self::Write, kMutation, request, node, Buffer::Copy({data, size}), offset, *file);
  };
  operations.fallocate = kCallback<&Self::Allocate, kMutation>;
  operations.copy_file_range = kCallback<&Self::CopyFileRange, kMutation>;
  operations.flush = kCallback<&Self::Flush, kMutation>;
  // Without write-back every write is durable already. The kernel stops sending FSYNC after the first ENOSYS.
  if (uses_write_back_) operations.fsync = kCallback<&Self::Sync, kMutation>;
  operations.release = kCallback<&Self::Release, kMutation>;
  operations.getlk = kCallback<&Self::TestRangeLock>;
  operations.setlk = kCallback<&Self::SetRangeLock, kMutation>;
  operations.flock = kCallback<&Self::SetFlock, kMutation>;
  return operations;
}

Task<Result<FileSystem::InodeLocation>> LiveFileSystem::LocateInode(fuse_ino_t node) {
  if (uses_write_back_) co_await DrainWrites(node);
  // The client outlives this object, so the pointer owns nothing.
  co_return InodeLocation{{std::shared_ptr<void>(), &client_.reader()}, InodeId(node)};
}

// The client gives up an unlinked inode one renewal interval after it has learned of the unlink, which covers the time
// from a lookup to its open. A slower open gets ESTALE, upon which the kernel repeats the path walk.
std::vector<InodeId> LiveFileSystem::ListHeldInodes() const {
  std::vector<InodeId> inodes;
  for (const auto& [inode, file] : open_files_) inodes.push_back(inode);
  std::ranges::sort(inodes);
  return inodes;
}

bool LiveFileSystem::IsSquashedRoot(fuse_req_t request) const {
  return client_.volume().is_root_squashed && IsCallerPrivileged(request);
}

Task<Status> LiveFileSystem::CheckNobodyAccess(fuse_ino_t node, uint32_t bits) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes,
                            co_await AskAboutInode(node, GetAttributesQuery{.is_for_traversal = true}));
  if (MayAccess(Privilege::kNobody, attributes, bits)) co_return Status{};
  co_return MakeSquashError(ErrorCode::kPermissionDenied, attributes.inode);
}

Task<Result<MutationResult>> LiveFileSystem::Mutate(fuse_req_t request, Operation operation) {
  kernel_cache_.RecordRequest(request);
  rename_races_.RecordMutation(fuse_req_ctx(request)->pid);
  return IsSquashedRoot(request) ? client_.MutateAsNobody(std::move(operation)) : client_.Mutate(std::move(operation));
}

Task<Result<Attributes>> LiveFileSystem::MutateInode(fuse_req_t request, Operation operation) {
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await Mutate(request, std::move(operation)));
  if (!result.attributes) {
    co_return MakeError(ErrorCode::kCorrupt, "result of version {} has no attributes", result.version);
  }
  co_return *result.attributes;
}

Task<Status> LiveFileSystem::MutateAndReply(fuse_req_t request, Operation operation) {
  ROWAN_CO_RETURN_IF_ERROR(co_await Mutate(request, std::move(operation)));
  co_return ReplySuccess(request);
}

Task<Status> LiveFileSystem::MutateAndReplyEntry(fuse_req_t request, Operation operation) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await MutateInode(request, std::move(operation)));
  co_return ReplyEntry(request, MakeEntry(attributes, attributes.inode.value(), 0));
}

// The attributes have a zero timeout, so the kernel asks again before it shows a directory's times.
Task<Status> LiveFileSystem::Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) {
  kernel_cache_.RecordRequest(request);
  if (name.size() > kMaxNameBytes) co_return MakeError(ErrorCode::kNameTooLong);
  if (IsSquashedRoot(request)) ROWAN_CO_RETURN_IF_ERROR(co_await CheckNobodyAccess(directory, S_IXOTH));
  const LookupQuery lookup{InodeId(directory), std::move(name), /*is_for_traversal=*/true};
  Result<Attributes> found = co_await client_.reader().Ask(lookup);
  if (rename_races_.RecordLookup(fuse_req_ctx(request)->pid, lookup, found)) {
    kernel_cache_.Bypass(lookup.directory);
    co_return MakeError(ErrorCode::kStale);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(Attributes attributes, std::move(found));
  // With a cached name, a squashed root would pass the directory unchecked.
  if (S_ISDIR(attributes.mode) && !client_.volume().is_root_squashed && kernel_cache_.TryReplyEntry(request, lookup)) {
    co_return Status{};
  }
  // A size without the queued writes would make the kernel truncate its page cache, and mappings raise SIGBUS.
  if (uses_write_back_ && FindOpenFile(attributes.inode.value())) {
    ROWAN_CO_ASSIGN_OR_RETURN(attributes, co_await AskAboutInode(attributes.inode.value(), GetAttributesQuery{}));
  }
  co_return ReplyEntry(request, MakeEntry(attributes, attributes.inode.value(), 0));
}

Task<Status> LiveFileSystem::GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info) {
  kernel_cache_.RecordRequest(request);
  rename_races_.RecordGetAttributes(fuse_req_ctx(request)->pid);
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await AskAboutInode(node, GetAttributesQuery{}));
  if (S_ISDIR(attributes.mode) && kernel_cache_.TryReplyAttributes(request, attributes.inode)) co_return Status{};
  co_return ReplyAttributes(request, attributes, node, 0);
}

Task<Status> LiveFileSystem::ChangeAttributes(fuse_req_t request, fuse_ino_t node, struct stat values, int mask,
                                              fuse_file_info file) {
  const auto has = [mask](int field) { return (mask & field) != 0; };
  SetAttributes change{.inode = InodeId(node),
                       .sets_access_time_to_now = has(FUSE_SET_ATTR_ATIME_NOW),
                       .sets_modification_time_to_now = has(FUSE_SET_ATTR_MTIME_NOW),
                       .is_open_for_writing = has(FUSE_SET_ATTR_SIZE) && file.fh != 0,
                       .clears_privilege_bits = !IsCallerPrivileged(request)};
  if (has(FUSE_SET_ATTR_MODE)) change.mode = values.st_mode & ALLPERMS;
  if (has(FUSE_SET_ATTR_UID)) change.user_id = values.st_uid;
  if (has(FUSE_SET_ATTR_GID)) change.group_id = values.st_gid;
  if (has(FUSE_SET_ATTR_SIZE)) change.size = values.st_size;
  if (has(FUSE_SET_ATTR_ATIME) && !has(FUSE_SET_ATTR_ATIME_NOW)) change.access_time = ConvertToWallTime(values.st_atim);
  if (has(FUSE_SET_ATTR_MTIME) && !has(FUSE_SET_ATTR_MTIME_NOW)) {
    change.modification_time = ConvertToWallTime(values.st_mtim);
  }
  // The kernel leaves the time of an ftruncate to the file system.
  if (change.is_open_for_writing && !change.modification_time) change.sets_modification_time_to_now = true;
  const auto open_file = FindOpenFile(node);
  if (open_file) {
    if (change.size) co_await RecordExtension(node);
    co_await open_file->DrainWrites();
    if (change.is_open_for_writing) co_await open_file->BeginChange(fuse_req_ctx(request)->pid);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await MutateInode(request, change));
  if (open_file && change.size == 0) open_file->ClearFailure();
  co_return ReplyAttributes(request, attributes, node, 0);
}

Task<Status> LiveFileSystem::ReadDirectory(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset,
                                           fuse_file_info) {
  if (IsSquashedRoot(request)) ROWAN_CO_RETURN_IF_ERROR(co_await CheckNobodyAccess(node, S_IROTH));
  DirectoryReply reply(request, size, offset, /*has_attributes=*/false);
  const ReadDirectoryQuery query{InodeId(node), reply.GetStartCookie(), reply.GetMaxEntryCount()};
  ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page, co_await client_.reader().Ask(query));
  reply.AddDotEntries(node, page.parent ? page.parent.value() : node);
  for (const auto& [name, cookie, attributes] : page.entries) {
    if (!reply.AddWithoutLookup(name, attributes.inode.value(), attributes.mode, cookie)) break;
  }
  co_return reply.Send();
}

Task<Status> LiveFileSystem::MakeNode(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode,
                                      dev_t device) {
  CreateInode creation = MakeCreation(request, directory, std::move(name), mode);
  creation.device = device;
  return MutateAndReplyEntry(request, std::move(creation));
}

Task<Status> LiveFileSystem::MakeDirectory(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode) {
  return MutateAndReplyEntry(request, MakeCreation(request, directory, std::move(name), S_IFDIR | mode));
}

Task<Status> LiveFileSystem::MakeSymlink(fuse_req_t request, std::string target, fuse_ino_t directory,
                                         std::string name) {
  CreateInode creation = MakeCreation(request, directory, std::move(name), S_IFLNK | ACCESSPERMS);
  creation.symlink_target = std::move(target);
  return MutateAndReplyEntry(request, std::move(creation));
}

Task<Status> LiveFileSystem::MakeLink(fuse_req_t request, fuse_ino_t node, fuse_ino_t directory, std::string name) {
  if (const auto file = FindOpenFile(node)) ROWAN_CO_RETURN_IF_ERROR(co_await file->FlushBeforeNewName());
  co_return co_await MutateAndReplyEntry(request, CreateLink{InodeId(node), InodeId(directory), std::move(name)});
}

template <bool kIsDirectory>
Task<Status> LiveFileSystem::Remove(fuse_req_t request, fuse_ino_t directory, std::string name) {
  return MutateAndReply(request, RemoveEntry{InodeId(directory), std::move(name), kIsDirectory});
}

Task<Status> LiveFileSystem::FlushBeforeNewName(InodeId directory, std::string name) {
  if (!uses_write_back_) co_return Status{};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes found,
                            co_await client_.reader().Ask(LookupQuery{directory, std::move(name)}));
  const auto file = FindOpenFile(found.inode.value());
  co_return file ? co_await file->FlushBeforeNewName() : Status{};
}

Task<Status> LiveFileSystem::Rename(fuse_req_t request, fuse_ino_t source_directory, std::string source_name,
                                    fuse_ino_t target_directory, std::string target_name, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) {
    co_return MakeError(ErrorCode::kInvalidArgument);
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await FlushBeforeNewName(InodeId(source_directory), source_name));
  if (flags == RENAME_EXCHANGE)
    ROWAN_CO_RETURN_IF_ERROR(co_await FlushBeforeNewName(InodeId(target_directory), target_name));
  const RenameMode mode = flags == RENAME_NOREPLACE  ? RenameMode::kNoReplace
                          : flags == RENAME_EXCHANGE ? RenameMode::kExchange
                                                     : RenameMode::kReplace;
  co_return co_await MutateAndReply(request, RenameEntry{InodeId(source_directory), std::move(source_name),
                                                         InodeId(target_directory), std::move(target_name), mode});
}

Task<Status> LiveFileSystem::WriteXattr(fuse_req_t request, fuse_ino_t node, std::string name, std::string value,
                                        int flags) {
  const XattrMode mode = (flags & XATTR_CREATE) != 0    ? XattrMode::kCreate
                         : (flags & XATTR_REPLACE) != 0 ? XattrMode::kReplace
                                                        : XattrMode::kSet;
  SetXattr change{InodeId(node), std::move(name), std::move(value), mode};
  if (change.name == kAccessAclName && !IsCallerPrivileged(request)) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await AskAboutInode(node, GetAttributesQuery{}));
    change.clears_setgid = !IsCallerInGroup(request, attributes.group_id);
  }
  co_return co_await MutateAndReply(request, std::move(change));
}

Task<Status> LiveFileSystem::RemoveXattr(fuse_req_t request, fuse_ino_t node, std::string name) {
  const bool is_acl = name.starts_with("system.posix_acl_");
  const auto result =
      co_await Mutate(request, SetXattr{.inode = InodeId(node), .name = std::move(name), .mode = XattrMode::kRemove});
  // As on a local file system, removing an absent ACL succeeds.
  if (!result.ok() && !(is_acl && result.code() == ErrorCode::kNoAttribute)) co_return result.status();
  co_return ReplySuccess(request);
}

}  // namespace rowan
