#include "client/transactions/transaction_calls.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>

#include "client/jobs/job_supervisor.h"
#include "client/transactions/mount_protocol.h"
#include "client/transactions/view_name.h"
#include "client/transactions/view_namespace.h"
#include "runtime/file_descriptor.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

using Path = std::filesystem::path;

struct OpenDirectory {
  Path path;  // Canonical.
  FileDescriptor descriptor;
};

struct OpenTransaction {
  OpenDirectory directory;  // Any of its volume.
  Path view_path;
  uint64_t view_node = 0;  // Only if this process has begun it.
};

Result<OpenDirectory> Open(const Path& path) {
  std::error_code error;
  OpenDirectory directory{std::filesystem::canonical(path, error)};
  if (!error) directory.descriptor = FileDescriptor(open(directory.path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.descriptor.is_valid()) return directory;
  return MakeSystemError(error ? error.value() : errno, fmt::format("cannot open directory {:?}", path.native()));
}

Result<TransactionReply> CallMount(const OpenDirectory& directory, const TransactionCall& call) {
  TransactionBuffer buffer = EncodeBuffer(call);
  if (ioctl(directory.descriptor.get(), kTransactionIoctl, &buffer) == 0) return DecodeBuffer<TransactionReply>(buffer);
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

// Every directory of the volume leads to the view. Beside the transaction's directory, `..` and relative symlinks keep
// their meaning. If another host has removed that, an ancestor remains.
Path FindViewPath(const OpenDirectory& directory, const std::string& view_name, uint64_t view_node) {
  const std::optional<dev_t> device = FindDeviceNumber(fmt::format("/proc/self/fd/{}", directory.descriptor.get()));
  std::vector<Path> candidates{directory.path.parent_path(), directory.path};
  for (Path path = candidates.front(); path.has_relative_path();) candidates.push_back(path = path.parent_path());
  for (const Path& candidate : candidates) {
    struct stat status{};
    if (lstat((candidate / view_name).c_str(), &status) == 0 && status.st_dev == device && status.st_ino == view_node) {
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

Result<OpenTransaction> Begin(const std::string& path, bool is_for_job) {
  ROWAN_ASSIGN_OR_RETURN(OpenDirectory directory, Open(path));
  const auto reply = CallMount(directory, {.covered_path = is_for_job ? directory.path.native() : ""});
  if (const Status error = GetError(reply); !error.ok()) {
    return MakeError(error.code, "cannot begin a transaction in {:?}: {}", path, error);
  }
  Path view_path = FindViewPath(directory, reply->view_name, reply->view_node);
  return OpenTransaction{std::move(directory), std::move(view_path), reply->view_node};
}

// The view of a transaction that has ended is gone, so only its parent must exist.
Result<OpenTransaction> FindTransaction(const std::string& path) {
  std::error_code error;
  Path view_path = std::filesystem::canonical(path, error);
  if (error) view_path = std::filesystem::absolute(path, error).lexically_normal();
  if (!view_path.has_filename()) view_path = view_path.parent_path();
  if (!ParseViewName(view_path.filename().native())) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a path that `rowan transaction begin` has printed",
                     path);
  }
  ROWAN_ASSIGN_OR_RETURN(OpenDirectory directory, Open(view_path.parent_path()));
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
  ROWAN_ASSIGN_OR_RETURN(const OpenTransaction transaction, Begin(directory, /*is_for_job=*/false));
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
  ROWAN_ASSIGN_OR_RETURN(const OpenTransaction transaction, Begin(directory, /*is_for_job=*/true));
  // The inner process signals it if the view still covers the directory at the end.
  const FileDescriptor covered_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!covered_event.is_valid()) return MakeSystemError(errno, "cannot create an eventfd");
  const auto check_view = [&] {
    if (!IsOutsideView(getpid(), transaction.view_path.filename().native(), transaction.directory.path.native())) {
      eventfd_write(covered_event.get(), 1);
    }
  };
  const auto enter_view = [&] { return EnterViewNamespace(transaction.view_path, transaction.directory.path); };
  ROWAN_ASSIGN_OR_RETURN(
      const int exit_code,
      RunJob({.command = command, .prepare = enter_view, .on_finished = check_view, .needs_all_descendants = true}));
  if (exit_code == 0) {
    eventfd_t count = 0;
    ROWAN_RETURN_IF_ERROR(Commit(transaction, /*has_job_escaped=*/eventfd_read(covered_event.get(), &count) != 0));
  } else {
    // After a failure, the mount repeats it when the directory is closed.
    std::ignore = Abort(transaction);
  }
  return exit_code;
}

}  // namespace rowan
