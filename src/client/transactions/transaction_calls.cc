#include "client/transactions/transaction_calls.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>

#include "client/jobs/job_supervisor.h"
#include "client/jobs/mount_table.h"
#include "client/transactions/followed_symlinks.h"
#include "client/transactions/mount_protocol.h"
#include "client/transactions/view_name.h"
#include "client/transactions/view_namespace.h"
#include "runtime/file_descriptor.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

using Path = std::filesystem::path;

struct OpenDirectory {
  Path path;  // The kernel's name for `descriptor`. It is outdated if another host has moved an ancestor.
  FileDescriptor descriptor;
};

struct OpenTransaction {
  OpenDirectory directory;  // Any of its volume.
  Path view_path;
  uint64_t view_node = 0;  // Only if this process has begun it.
  uint32_t job_tag = 0;
};

Result<OpenDirectory> Open(const Path& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid()) return MakeSystemError(errno, fmt::format("cannot open directory {:?}", path.native()));
  return OpenDirectory{ReadLink(FormatDescriptorPath(descriptor.get())), std::move(descriptor)};
}

// The path of a view is printed, and that of its directory is covered, so both must be right.
Result<OpenDirectory> OpenWithCurrentPath(const Path& path) {
  // A lookup beside a rename can return an alias, whose inode number differs from that of the next lookup.
  for (int attempt = 0; attempt < 3; ++attempt) {
    ROWAN_ASSIGN_OR_RETURN(OpenDirectory directory, Open(path));
    std::error_code error;
    if (std::filesystem::equivalent(directory.path, FormatDescriptorPath(directory.descriptor.get()), error)) {
      return directory;
    }
  }
  return MakeError(ErrorCode::kStale,
                   "cannot find an absolute path of {:?}: a directory above it has been moved, or may not be searched; "
                   "enter the working directory again by its present path",
                   path.native());
}

Result<TransactionReply> CallMount(const OpenDirectory& directory, TransactionCall call) {
  call.descriptor = directory.descriptor.get();
  TransactionBuffer buffer = EncodeBuffer(call);
  if (SendChangingIoctl(directory.descriptor.get(), kTransactionIoctl, buffer) == 0) {
    return DecodeBuffer<TransactionReply>(buffer);
  }
  if (errno == ENOTTY || errno == ENOSYS || errno == EINVAL || errno == EOPNOTSUPP) {
    return MakeError(ErrorCode::kNotSupported, "{:?} is not in a live mount of Rowan 0.5 or later",
                     directory.path.native());
  }
  // The mount has refused the request before its handler, or has ended before or amid it.
  const bool has_no_effect = errno == EROFS || errno == EACCES || errno == ESTALE || errno == ENOTCONN;
  Status error = MakeSystemError(errno, fmt::format("cannot use the mount of {:?}", directory.path.native()));
  if (!has_no_effect) error.code = ErrorCode::kOutcomeUnknown;
  return error;
}

Status GetError(const Result<TransactionReply>& reply) {
  return reply.ok() ? Status{reply->error_code, reply->error_message} : reply.status();
}

// Beside the transaction's directory, `..` and relative symlinks keep their meaning. If another host has removed that,
// an ancestor remains. Above a mount point, the volume may be read-only.
Path FindViewPath(const OpenDirectory& directory, const std::string& view_name, uint64_t view_node) {
  const std::string mount_id = ReadMountId(directory.descriptor.get());
  std::vector<Path> candidates{directory.path.parent_path(), directory.path};
  for (Path path = candidates.front(); path.has_relative_path();) candidates.push_back(path = path.parent_path());
  for (const Path& candidate : candidates) {
    struct stat status{};
    if (ReadMountId(OpenPath(candidate).get()) == mount_id && lstat((candidate / view_name).c_str(), &status) == 0 &&
        status.st_ino == view_node) {
      return candidate / view_name;
    }
  }
  return directory.path / view_name;
}

// The mount knows no paths. This finds those of the processes that the caller may inspect.
std::string DescribeLocalWriters(const Path& view_path) {
  constexpr size_t kMaxWriterCount = 10;
  std::vector<std::string> descriptions;
  for (const pid_t process_id : ListNumericEntries("/proc")) {
    for (const int descriptor : ListNumericEntries(fmt::format("/proc/{}/fd", process_id))) {
      const std::string link = fmt::format("/proc/{}/fd/{}", process_id, descriptor);
      const std::string path = ReadLink(link);
      struct stat status{};
      if (path.starts_with(view_path.native() + "/") && lstat(link.c_str(), &status) == 0 &&
          (status.st_mode & S_IWUSR) != 0 && descriptions.size() < kMaxWriterCount) {
        descriptions.push_back(fmt::format("{:?} in process {}", path, process_id));
      }
    }
  }
  return descriptions.empty() ? "" : fmt::format(": {}", fmt::join(descriptions, ", "));
}

// `job_symlinks` is null unless the transaction is for a job.
Result<OpenTransaction> Begin(const std::string& path, const FollowedSymlinks* job_symlinks) {
  ROWAN_ASSIGN_OR_RETURN(OpenDirectory directory, OpenWithCurrentPath(path));
  TransactionCall call;
  if (job_symlinks != nullptr) {
    call.covered_path = directory.path;
    call.followed_symlinks = job_symlinks->ListInFileSystem(FindDeviceNumber(directory.path).value_or(0));
  }
  const auto reply = CallMount(directory, std::move(call));
  if (const Status error = GetError(reply); !error.ok()) {
    return MakeError(error.code, "cannot begin a transaction in {:?}: {}", path, error);
  }
  Path view_path = FindViewPath(directory, reply->view_name, reply->view_node);
  return OpenTransaction{std::move(directory), std::move(view_path), reply->view_node,
                         GetViewJobTag(reply->job_tag, reply->view_name)};
}

// The view of a transaction that has ended is gone, so only its parent must exist.
Result<OpenTransaction> FindTransaction(const std::string& path) {
  Path given_path = path;
  while (given_path.has_parent_path() && given_path.has_relative_path() &&
         (!given_path.has_filename() || given_path.filename() == ".")) {
    given_path = given_path.parent_path();
  }
  Path view_name = given_path.filename();
  Path parent_path = given_path.has_parent_path() ? given_path.parent_path() : ".";
  // Such as "." in the view, or a symlink to it.
  if (!ParseViewName(view_name.native()) || !ReadLink(given_path).empty()) {
    view_name = Path(ReadLink(FormatDescriptorPath(OpenPath(given_path).get()))).filename();
    parent_path = given_path / "..";
  }
  if (!ParseViewName(view_name.native())) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a path that `rowan transaction begin` has printed",
                     path);
  }
  ROWAN_ASSIGN_OR_RETURN(OpenDirectory directory, Open(parent_path));
  Path view_path = directory.path / view_name;
  return OpenTransaction{std::move(directory), std::move(view_path)};
}

// The lookup makes the kernel forget the view's inodes and their pages.
void ForgetView(const OpenTransaction& transaction) { std::ignore = access(transaction.view_path.c_str(), F_OK); }

Status Commit(const OpenTransaction& transaction, bool has_job_escaped = false) {
  const std::string view_name = transaction.view_path.filename();
  const bool is_by_job = transaction.view_node != 0;
  const auto reply = CallMount(transaction.directory, {.action = TransactionAction::kCommit,
                                                       .view_name = view_name,
                                                       .is_by_job = is_by_job,
                                                       .has_job_escaped = has_job_escaped});
  const Status error = GetError(reply);
  if (error.ok()) {
    ForgetView(transaction);
    return {};
  }
  if (error.code == ErrorCode::kOutcomeUnknown) {
    return MakeError(error.code, "the commit may or may not have applied: {}; `rowan transaction commit {:?}` tells",
                     error, transaction.view_path.native());
  }
  if (!reply.ok() || !reply->is_kept) return MakeError(error.code, "cannot commit: {}", error);
  const Path kept_path = is_by_job && !IsRetryable(error.code)
                             ? FindViewPath(transaction.directory, view_name, transaction.view_node)
                             : transaction.view_path;
  return MakeError(error.code,
                   "cannot commit: {}{}; the changes are kept in {:?} until `rowan transaction commit` or `rowan "
                   "transaction abort` of that path",
                   error, reply->has_local_writers ? DescribeLocalWriters(kept_path) : "", kept_path.native());
}

Status Abort(const OpenTransaction& transaction) {
  const Status error =
      GetError(CallMount(transaction.directory, {TransactionAction::kAbort, transaction.view_path.filename()}));
  if (!error.ok()) return MakeError(error.code, "cannot abort {:?}: {}", transaction.view_path.native(), error);
  ForgetView(transaction);
  return {};
}

}  // namespace

Result<std::string> BeginMountedTransaction(const std::string& directory) {
  ROWAN_ASSIGN_OR_RETURN(const OpenTransaction transaction, Begin(directory, /*job_symlinks=*/nullptr));
  return transaction.view_path.native();
}

Status CommitMountedTransaction(const std::string& view_path) {
  ROWAN_ASSIGN_OR_RETURN(const OpenTransaction transaction, FindTransaction(view_path));
  return Commit(transaction);
}

Status AbortMountedTransaction(const std::string& view_path) {
  ROWAN_ASSIGN_OR_RETURN(const OpenTransaction transaction, FindTransaction(view_path));
  return Abort(transaction);
}

Result<int> RunInTransaction(const std::string& directory, const std::vector<std::string>& command) {
  const FollowedSymlinks symlinks(directory);
  ROWAN_ASSIGN_OR_RETURN(const OpenTransaction transaction, Begin(directory, &symlinks));
  // The inner process signals it if the view still covers the directory at the end.
  const FileDescriptor covered_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!covered_event.is_valid()) return MakeSystemError(errno, "cannot create an eventfd");
  const auto check_view = [&] {
    if (!IsOutsideView(getpid(), transaction.job_tag, transaction.view_path.filename().native(),
                       transaction.directory.path.native())) {
      eventfd_write(covered_event.get(), 1);
    }
  };
  const auto enter_view = [&] {
    return EnterViewNamespace(transaction.view_path, transaction.directory.path, transaction.directory.descriptor.get(),
                              transaction.job_tag);
  };
  ROWAN_ASSIGN_OR_RETURN(
      const int exit_code,
      RunJob({.command = command, .prepare = enter_view, .on_finished = check_view, .needs_all_descendants = true}));
  if (exit_code == 0) {
    eventfd_t count = 0;
    const bool has_job_escaped = eventfd_read(covered_event.get(), &count) != 0 || symlinks.HasChanged();
    ROWAN_RETURN_IF_ERROR(Commit(transaction, has_job_escaped));
  } else {
    // After a failure, the mount repeats it when the directory is closed.
    std::ignore = Abort(transaction);
  }
  return exit_code;
}

}  // namespace rowan
