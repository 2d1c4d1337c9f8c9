#include "cli/tree/tree_directory.h"

#include <fcntl.h>

#include <cerrno>

#include "admin/connection.h"
#include "client/jobs/mount_table.h"
#include "client/jobs/submounts.h"
#include "client/read/granted_paths.h"
#include "client/tree/tree_ioctl.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

class MountedDirectory final : public TreeDirectory {
 public:
  explicit MountedDirectory(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  static Result<std::unique_ptr<TreeDirectory>> Open(int parent, const std::string& path, int flags) {
    FileDescriptor descriptor(openat(parent, path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC | flags));
    if (!descriptor.is_valid()) return MakeSystemError(errno, fmt::format("cannot open directory {:?}", path));
    return std::unique_ptr<TreeDirectory>(std::make_unique<MountedDirectory>(std::move(descriptor)));
  }

  Result<std::unique_ptr<TreeDirectory>> OpenChild(const DirectoryUsage& child) override {
    return Open(descriptor_.get(), child.name, O_NOFOLLOW);
  }

  std::string GetLocalPath() const override { return FormatDescriptorPath(descriptor_.get()); }

  Status CheckForMountPoints(std::string_view name) const override {
    ROWAN_ASSIGN_OR_RETURN(const auto submounts, ListSubmounts(getpid(), descriptor_.get()));
    return CheckNoSubmount(submounts, name);
  }

 private:
  Result<TreeReply> SendCall(TreeCall call) override {
    if (auto* removal = std::get_if<RemoveCall>(&call)) removal->descriptor = descriptor_.get();
    if (auto* identify = std::get_if<IdentifyCall>(&call)) identify->descriptor = descriptor_.get();
    TransactionBuffer buffer = EncodeBuffer(call);
    const int result = ChangesVolume(call) ? SendChangingIoctl(descriptor_.get(), kTreeIoctl, buffer)
                                           : ioctl(descriptor_.get(), kTreeIoctl, &buffer);
    if (result == 0) {
      ROWAN_ASSIGN_OR_RETURN(TreeOutcome outcome, DecodeBuffer<TreeOutcome>(buffer));
      if (outcome.error_code != ErrorCode::kOk) return Status{outcome.error_code, std::move(outcome.error_message)};
      return std::move(outcome.reply);
    }
    if (errno != ENOTTY && errno != ENOSYS && errno != EINVAL && errno != EOPNOTSUPP) {
      return MakeSystemError(errno, "the mount has refused the request");
    }
    return MakeError(ErrorCode::kNotSupported,
                     "it is not in a live volume that Rowan 0.5 or later has mounted; VOLUME:PATH needs no mount");
  }

  FileDescriptor descriptor_;
};

struct VolumeSession {
  // A session that cannot be closed expires.
  ~VolumeSession() {
    if (client) std::ignore = connection->runtime->Run(client->Close());
  }

  std::unique_ptr<ClusterConnection> connection;
  std::unique_ptr<ServerPool> pool;
  std::unique_ptr<VolumeClient> client;
};

class VolumeDirectory final : public TreeDirectory {
 public:
  VolumeDirectory(std::shared_ptr<VolumeSession> session, InodeId inode)
      : session_(std::move(session)), inode_(inode) {}

  static Result<std::unique_ptr<TreeDirectory>> Open(const GlobalOptions& options, const VolumeReference& volume,
                                                     const std::string& path, TreeAccess access) {
    if (access == TreeAccess::kWrite && !volume.snapshot_name.empty()) {
      return MakeError(ErrorCode::kReadOnly, "snapshot {:?} is read-only", volume.ToString());
    }
    auto session = std::make_shared<VolumeSession>();
    ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(options));
    ROWAN_ASSIGN_OR_RETURN(session->connection, ClusterConnection::Create(std::move(config)));
    ROWAN_ASSIGN_OR_RETURN(session->pool, session->connection->ConnectPool({.uses_leases = false}));
    PosixRuntime& runtime = *session->connection->runtime;
    ROWAN_ASSIGN_OR_RETURN(
        session->client, runtime.Run(VolumeClient::Open(*session->pool, {.volume_name = volume.volume_name,
                                                                         .snapshot_name = volume.snapshot_name,
                                                                         .host_name = GetHostName(),
                                                                         .is_writer = access == TreeAccess::kWrite})));
    if (session->client->volume().is_block) {
      return MakeError(ErrorCode::kInvalidArgument, "{:?} is a block volume, which has no directories",
                       volume.volume_name);
    }
    ROWAN_ASSIGN_OR_RETURN(const Attributes directory,
                           runtime.Run(ResolveGrantedPath(session->client->reader(), session->client->volume(), path)));
    if (!S_ISDIR(directory.mode)) return MakeError(ErrorCode::kNotDirectory, "path {:?} is not a directory", path);
    return std::unique_ptr<TreeDirectory>(std::make_unique<VolumeDirectory>(std::move(session), directory.inode));
  }

  Result<std::unique_ptr<TreeDirectory>> OpenChild(const DirectoryUsage& child) override {
    return std::unique_ptr<TreeDirectory>(std::make_unique<VolumeDirectory>(session_, child.directory));
  }

 private:
  Result<TreeReply> SendCall(TreeCall call) override {
    VolumeClient& client = *session_->client;
    const TreeCaller caller =
        client.volume().is_root_squashed ? TreeCaller{kNobodyId, kNobodyId, {}, /*is_squashed=*/true} : TreeCaller();
    return session_->connection->runtime->Run(ExecuteTreeCall(client, caller, inode_, std::move(call)));
  }

  const std::shared_ptr<VolumeSession> session_;
  const InodeId inode_;
};

}  // namespace

Status ParseValue(std::string_view text, TreePath& path) {
  path = {.text = std::string(text), .path = std::string(text)};
  const size_t colon_index = text.find(':');
  if (colon_index == std::string_view::npos || text.find('/') < colon_index) return {};
  ROWAN_ASSIGN_OR_RETURN(VolumeLocation location, ParseVolumeLocation(text));
  path.volume = std::move(location.reference);
  path.path = location.path.value_or("");
  return {};
}

Result<std::unique_ptr<TreeDirectory>> TreeDirectory::Open(const GlobalOptions& options, const TreePath& path,
                                                           TreeAccess access) {
  return path.volume ? VolumeDirectory::Open(options, *path.volume, path.path, access)
                     : MountedDirectory::Open(AT_FDCWD, path.path, /*flags=*/0);
}

Command& AddTreeGroup(Command& root) { return root.AddGroup("tree", "Act on a directory and everything below it"); }

}  // namespace rowan
