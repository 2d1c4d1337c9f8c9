#include "transfer/transfer.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "client/read/granted_paths.h"
#include "client/transactions/transaction_client.h"
#include "transfer/local_metadata.h"
#include "transfer/local_tree.h"
#include "transfer/volume_inode.h"

namespace rowan {
namespace {

// As many as one UnfinishedPage has.
constexpr size_t kMaxSnapshotMarks = 256;

using PathComponents = std::vector<std::string>;

bool IsDirectory(const Result<TreeInode::Pointer>& inode) { return inode.ok() && (*inode)->is_directory(); }

std::string JoinPath(const PathComponents& components) { return fmt::format("/{}", fmt::join(components, "/")); }

Result<PathComponents> SplitVolumePath(const VolumeInfo& volume, const std::string& path) {
  ROWAN_ASSIGN_OR_RETURN(const PathComponents components, SplitGrantedPath(volume, path));
  if (std::ranges::count(components, "..") > 0) {
    return MakeError(ErrorCode::kInvalidArgument, "path {:?} must not contain \"..\"", path);
  }
  if (volume.is_block && !components.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is a block volume, and has no path {:?}", volume.name, path);
  }
  return components;
}

// If `new_directory` is not null, missing directories are created with its metadata.
Task<Result<TreeInode::Pointer>> WalkPath(VolumeTree& volume, PathComponents components,
                                          const InodeMetadata* new_directory = nullptr) {
  ROWAN_CO_ASSIGN_OR_RETURN(TreeInode::Pointer inode, co_await OpenVolumeRoot(volume));
  for (const std::string& name : components) {
    Result<TreeInode::Pointer> child = co_await inode->LookUp(name);
    if (child.code() == ErrorCode::kNotFound && new_directory != nullptr) {
      child = co_await inode->Create(name, *new_directory);
      // A concurrent import may share this parent.
      if (child.code() == ErrorCode::kAlreadyExists) child = co_await inode->LookUp(name);
    }
    if (!child.ok()) {
      co_return MakeError(child.code(), "path {:?} in volume {:?}: {}", JoinPath(components),
                          volume.client.volume().name, child.status());
    }
    inode = *std::move(child);
  }
  co_return inode;
}

MarkImport MakeImportMark(const std::string& local_path, const std::vector<ExcludePattern>& exclude_patterns,
                          std::string path) {
  MarkImport mark{std::move(path)};
  std::error_code error;
  mark.source_path = std::filesystem::canonical(local_path, error);
  if (error) mark.source_path = std::filesystem::absolute(local_path, error);  // A dangling symlink.
  // An import of another subset is no repetition.
  for (const auto& [glob, is_anchored, requires_directory] : exclude_patterns) {
    mark.source_path += fmt::format("{}{:d}{:d}{}", '\0', is_anchored, requires_directory, glob);
  }
  return mark;
}

Task<Status> RunMarkedImport(VolumeClient& client, MarkImport mark, Task<Status> copy) {
  const std::string& path = mark.path;
  ROWAN_CO_RETURN_IF_ERROR(co_await client.Mutate(mark));
  if (const Status status = co_await copy; status.code == ErrorCode::kReadOnly) {
    co_return MakeError(
        status.code,
        "{}; a revert, a demotion, an exclusive writer or its own repetition has stopped the import to {:?}", status,
        path);
  } else if (!status.ok()) {
    co_return MakeError(status.code, "{}; releases of {:?} are blocked until an import to {:?} succeeds", status,
                        client.volume().name, path);
  }
  co_return (co_await client.Mutate(MarkImport{path, /*is_finished=*/true})).status();
}

Task<Status> OverwriteBlocks(VolumeClient& client, TreeInode& image, TreeInode& device, CopyProgress& progress) {
  ROWAN_CO_RETURN_IF_ERROR(
      co_await client.Mutate(AllocateRange{kRootInode, {0, image.attributes().size}, /*punches_hole=*/true}));
  ROWAN_CO_RETURN_IF_ERROR(co_await CopyFileData(image, device, progress));
  ++progress.copied_file_count;
  co_return Status();
}

// An import would corrupt a file system that another host has mounted from the block volume.
Task<Status> CheckNoOtherSession(VolumeClient& client) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeUsage usage, co_await client.reader().RunQuery(GetUsageQuery{}));
  if (usage.session_count <= 1) co_return Status();
  co_return MakeError(ErrorCode::kBusy,
                      "block volume {:?} is in use (session count {}); stop its users first, or pass --force",
                      client.volume().name, usage.session_count - 1);
}

Task<Status> ImportImage(VolumeTree& volume, std::string local_path, TreeInode& image, const CopyOptions& options,
                         CopyProgress& progress) {
  VolumeClient& client = volume.client;
  const std::string& name = client.volume().name;
  if (!S_ISREG(image.attributes().mode)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{:?} is a block volume, so the source must be a regular file",
                        name);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const TreeInode::Pointer device, co_await OpenVolumeRoot(volume));
  if (image.attributes().size > device->attributes().size) {
    co_return MakeError(ErrorCode::kNoSpace,
                        "the image has {} bytes, but volume {:?} has {}; use `rowan volume resize`",
                        image.attributes().size, name, device->attributes().size);
  }
  if (options.is_dry_run) co_return co_await TransferTree(image, nullptr, name, options, progress);
  co_return co_await RunMarkedImport(client, MakeImportMark(local_path, {}, "/"),
                                     OverwriteBlocks(client, image, *device, progress));
}

Status CheckDirectoryTarget(const Result<TreeInode::Pointer>& target, const std::string& path) {
  if (!target.ok() || IsDirectory(target)) return {};
  return MakeError(ErrorCode::kNotDirectory, "the source is a directory, but {:?} is not", path);
}

// `open_source` opens the source again, because a listing cannot be rewound.
Task<Status> CheckTreeOptions(Task<Result<TreeInode::Pointer>> open_source, const CopyOptions& options) {
  if (!options.deletes_extraneous && options.exclude_patterns.empty()) co_return Status();
  ROWAN_CO_ASSIGN_OR_RETURN(const TreeInode::Pointer source, co_await open_source);
  if (!source->is_directory()) {
    co_return MakeError(ErrorCode::kNotDirectory, "--delete and --exclude need a directory as the source");
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const auto entries, co_await source->ListNextEntries());
  if (!entries.empty() || !options.deletes_extraneous) co_return Status();
  co_return MakeError(ErrorCode::kInvalidArgument, "the source is empty, so --delete would remove all of the target");
}

// TransferTree would replace a directory `name` with the single source file, which is more likely a mistake than
// intended.
Task<Status> CheckFileTarget(TreeInode& parent, std::string name) {
  if (!IsDirectory(co_await parent.LookUp(name))) co_return Status();
  co_return MakeError(ErrorCode::kIsDirectory, "the source is a file, but the target has a directory named {:?}", name);
}

bool IsAtOrBelow(const std::string& path, const std::string& ancestor) {
  return ancestor == "/" || path == ancestor || path.starts_with(ancestor + '/');
}

// Describes the unfinished files and imports that concern the export of `path` from a snapshot.
class UnfinishedFileFinder {
 public:
  UnfinishedFileFinder(VolumeTree& volume, std::string path, std::vector<std::string>& descriptions)
      : volume_(volume), path_(std::move(path)), descriptions_(descriptions) {}

  Task<Status> LoadMarks() {
    queries_each_file_ = volume_.client.volume().tree_root != InodeId();  // A path grant permits no list.
    if (queries_each_file_) co_return Status();
    ROWAN_CO_ASSIGN_OR_RETURN(const UnfinishedPage page, co_await volume_.reader.RunQuery(ListUnfinishedQuery()));
    for (const UnfinishedFile& mark : page.files) {
      listed_inodes_.insert(mark.inode);
      // An unfinished import concerns everything below its path.
      if (mark.IsPlaceholder() || IsAtOrBelow(mark.path, path_) || IsAtOrBelow(path_, mark.path)) {
        descriptions_.push_back(DescribeUnfinishedFile(mark));
      } else {
        other_marks_.emplace(mark.inode, mark);
      }
    }
    queries_each_file_ = page.files.size() >= kMaxSnapshotMarks;
    co_return Status();
  }

  // A mark has only one path of a file with several links, and a snapshot lists only its first marks.
  Task<Status> CheckFile(InodeId inode, std::string relative_path) {
    while (const auto mark = other_marks_.extract(inode)) {
      descriptions_.push_back(DescribeUnfinishedFile(mark.mapped()));
    }
    if (!queries_each_file_ || listed_inodes_.contains(inode)) co_return Status();
    ROWAN_CO_ASSIGN_OR_RETURN(const UnfinishedPage page, co_await volume_.window.Run(QueryMark(inode)));
    if (page.files.empty()) co_return Status();
    const std::string separator = path_ == "/" || relative_path.empty() ? "" : "/";
    descriptions_.push_back(fmt::format("a host has not finished {:?}", path_ + separator + relative_path));
    co_return Status();
  }

 private:
  Task<Result<UnfinishedPage>> QueryMark(InodeId inode) {
    co_return co_await volume_.reader.RunQuery(ListUnfinishedQuery{.inode = inode});
  }

  VolumeTree& volume_;
  const std::string path_;
  std::vector<std::string>& descriptions_;
  std::set<InodeId> listed_inodes_;
  std::multimap<InodeId, UnfinishedFile> other_marks_;  // Those outside `path_` that have not been described.
  bool queries_each_file_ = false;
};

// Copies `source` to `name` in the directory `parent_path`, which is created as with `mkdir -p`.
Task<Status> CopyBelowPath(VolumeTree& volume, TreeInode& source, PathComponents parent_path, std::string name,
                           const CopyOptions& options, CopyProgress& progress) {
  // The owner of the source could replace whatever else these directories get.
  const InodeMetadata new_directory{{.mode = S_IFDIR | 0755, .user_id = geteuid(), .group_id = getegid()}};
  ROWAN_CO_ASSIGN_OR_RETURN(const TreeInode::Pointer parent, co_await WalkPath(volume, parent_path, &new_directory));
  co_return co_await TransferTree(source, parent.get(), name, options, progress);
}

// Sets `mark` to the one that the import has, or would have outside a transaction.
Task<Status> CopyIntoVolume(PosixRuntime& runtime, VolumeTree& volume, TransferOptions options, CopyProgress& progress,
                            MarkImport& mark) {
  VolumeClient& client = volume.client;
  ROWAN_CO_ASSIGN_OR_RETURN(PathComponents path, SplitVolumePath(client.volume(), options.volume_path));
  ROWAN_CO_ASSIGN_OR_RETURN(const auto tree, LocalTree::Open(runtime, options.local_path, /*is_writable=*/false));
  const Result<TreeInode::Pointer> source = co_await tree->parent_directory().LookUp(tree->root_name());
  if (!source.ok()) co_return MakeError(source.code(), "{:?}: {}", options.local_path, source.status());
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckTreeOptions(tree->parent_directory().LookUp(tree->root_name()), options.copy));
  if (client.volume().is_block) {
    if (!options.is_forced) ROWAN_CO_RETURN_IF_ERROR(co_await CheckNoOtherSession(client));
    co_return co_await ImportImage(volume, options.local_path, **source, options.copy, progress);
  }

  const Result<TreeInode::Pointer> target = co_await WalkPath(volume, path);
  if (target.code() != ErrorCode::kNotFound) ROWAN_CO_RETURN_IF_ERROR(target);
  if (IsDirectory(source)) {
    ROWAN_CO_RETURN_IF_ERROR(CheckDirectoryTarget(target, JoinPath(path)));
  } else if (IsDirectory(target) || options.volume_path.ends_with('/')) {
    // The name that the user has given, which may be that of a symlink to the root.
    path.push_back(std::filesystem::path(options.local_path).filename());
    if (path.back().empty() || path.back() == "." || path.back() == "..") {
      co_return MakeError(ErrorCode::kNotDirectory, "{:?} is not a directory", options.local_path);
    }
  }
  // MarkImport gets the full target path, so that importing one file does not end the mark of its directory's import.
  mark = MakeImportMark(options.local_path, options.copy.exclude_patterns, JoinPath(path));
  const std::string name = path.empty() ? "." : path.back();
  if (!path.empty()) path.pop_back();
  const Result<TreeInode::Pointer> parent = co_await WalkPath(volume, path);
  if (parent.code() != ErrorCode::kNotFound) ROWAN_CO_RETURN_IF_ERROR(parent);
  if (parent.ok() && !IsDirectory(source)) ROWAN_CO_RETURN_IF_ERROR(co_await CheckFileTarget(**parent, name));
  // Missing parents are created after the mark, so that a publish counts them as a part of the import.
  Task<Status> copy = parent.ok() || options.copy.is_dry_run
                          ? TransferTree(**source, parent.ok() ? parent->get() : nullptr, name, options.copy, progress)
                          : CopyBelowPath(volume, **source, path, name, options.copy, progress);
  const bool needs_mark = !options.copy.is_dry_run && !GetBranchTag(volume.root);
  co_return co_await (needs_mark ? RunMarkedImport(client, mark, std::move(copy)) : std::move(copy));
}

Task<Status> ImportInTransaction(PosixRuntime& runtime, VolumeTree& volume, TransferOptions options,
                                 CopyProgress& progress) {
  VolumeClient& client = volume.client;
  const uint32_t user_id = geteuid() == 0 && client.volume().is_root_squashed ? kNobodyId : geteuid();
  ROWAN_CO_ASSIGN_OR_RETURN(const BegunTransaction transaction,
                            co_await BeginOnVolume(client, {volume.root, user_id, /*ends_with_session=*/true}));
  volume.root = transaction.root;
  MarkImport mark;
  Status status = co_await CopyIntoVolume(runtime, volume, std::move(options), progress, mark);
  if (status.ok()) status = co_await CommitAndWait(runtime, client, transaction.id, user_id);
  if (status.ok()) {
    if (client.volume().tree_root) co_return status;
    // This ends the mark of an import that has failed before transactions became required.
    mark.is_finished = true;
    const Status mark_status = (co_await client.Mutate(mark)).status();
    if (mark_status.ok()) co_return mark_status;
    co_return MakeError(mark_status.code, "{}; everything was imported", mark_status);
  }
  const bool is_unknown = status.code == ErrorCode::kOutcomeUnknown;
  co_return MakeError(status.code, "{}; {}", status,
                      is_unknown ? "all or nothing was imported" : "nothing was imported");
}

}  // namespace

Task<Status> ImportTree(PosixRuntime& runtime, VolumeClient& client, ServerPool& pool, TransferOptions options,
                        CopyProgress& progress) {
  VolumeTree volume(client, client.reader(), pool);
  volume.root = GetGrantedRoot(client.volume());
  if (!client.volume().is_block && !options.copy.is_dry_run) {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool needs_transaction, co_await AreTransactionsRequired(client));
    // A path grant permits no MarkImport, whose path could be that of any tree.
    if (needs_transaction || client.volume().tree_root) {
      co_return co_await ImportInTransaction(runtime, volume, std::move(options), progress);
    }
  }
  MarkImport mark;
  co_return co_await CopyIntoVolume(runtime, volume, std::move(options), progress, mark);
}

Task<Result<Version>> ExportTree(PosixRuntime& runtime, VolumeClient& client, ServerPool& pool, TransferOptions options,
                                 CopyProgress& progress) {
  ROWAN_CO_ASSIGN_OR_RETURN(const PathComponents path, SplitVolumePath(client.volume(), options.volume_path));
  View view = client.reader().view();
  if (!view.snapshot) {
    // A path grant permits no such recall. The files that it would flush are unfinished, and are reported as such.
    if (!client.volume().tree_root) {
      ROWAN_CO_RETURN_IF_ERROR(co_await client.reader().RecallLease(LeaseKind::kWriteLease, InodeId()));
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult pin, co_await client.Mutate(CreatePin{}));
    view.snapshot = pin.version;
  }
  ViewReader reader(pool, view);
  VolumeTree volume(client, reader, pool);
  volume.root = GetGrantedRoot(client.volume());
  const Result<TreeInode::Pointer> source = co_await WalkPath(volume, path);
  ROWAN_CO_RETURN_IF_ERROR(source);
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckTreeOptions(WalkPath(volume, path), options.copy));
  UnfinishedFileFinder finder(volume, JoinPath(path), progress.unfinished_files);
  ROWAN_CO_RETURN_IF_ERROR(co_await finder.LoadMarks());
  options.copy.report_source_file = std::bind_front(&UnfinishedFileFinder::CheckFile, &finder);

  // A block volume is always copied, because several writes can have the same modification time.
  options.copy.ignores_times |= client.volume().is_block;
  options.copy.adapt_metadata = AdaptMetadataToProcess;
  const bool is_writable = !options.copy.is_dry_run;
  if (is_writable && !IsDirectory(source) && options.local_path.ends_with('/')) {
    ROWAN_CO_RETURN_IF_ERROR(CreateDirectories(options.local_path));
  }
  auto opened_tree = LocalTree::Open(runtime, options.local_path, is_writable);
  if (!is_writable && opened_tree.code() == ErrorCode::kNotFound) {
    ROWAN_CO_RETURN_IF_ERROR(co_await TransferTree(**source, nullptr, "", options.copy, progress));
    co_return view.snapshot;
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const auto tree, std::move(opened_tree));
  const Result<TreeInode::Pointer> target = co_await tree->parent_directory().LookUp(tree->root_name());
  TreeInode* parent = &tree->parent_directory();
  std::string name = tree->root_name();
  if (IsDirectory(source)) {
    ROWAN_CO_RETURN_IF_ERROR(CheckDirectoryTarget(target, options.local_path));
  } else if (IsDirectory(target)) {
    parent = target->get();
    name = path.empty() ? client.volume().name : path.back();
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckFileTarget(*parent, name));
  } else if (target.ok() && !S_ISREG((*target)->attributes().mode)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a regular file or directory", options.local_path);
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await TransferTree(**source, parent, name, options.copy, progress));
  if (is_writable) ROWAN_CO_RETURN_IF_ERROR(co_await tree->Sync());
  co_return view.snapshot;
}

}  // namespace rowan
