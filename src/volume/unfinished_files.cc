// Marks of the files and imports that must not be released yet. A mark outlives its session, and so names the host.
#include <algorithm>

#include "volume/sessions.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxPathBytes = 4096;

struct ImportMark {
  SessionId session;
  std::string host_name;
};

std::string BuildPath(LiveVolume& volume, InodeId id) {
  std::string path;
  while (id && id != kRootInode && path.size() < kMaxPathBytes) {
    const Inode& inode = volume.map.Load<Inode>(id).value;
    path.insert(0, "/" + inode.name);
    id = inode.parent;
  }
  return path;
}

std::optional<StoredPair> FindFirstMark(LiveVolume& volume, VolumeTable table) {
  const Key prefix = volume.MakeKey(table);
  std::vector<StoredPair> marks = ListStored(volume.store(), prefix, prefix.GetPrefixEnd(), 1);
  return marks.empty() ? std::nullopt : std::optional(std::move(marks.front()));
}

Status MakeUnfinishedError(LiveVolume& volume, std::string_view activity, std::string_view path, SessionId session,
                           std::string_view host_name, std::string_view remedy) {
  if (LoadSession(volume, session).exists()) {
    return MakeError(ErrorCode::kBusy, "host {:?} is still {} {:?}", host_name, activity, path);
  }
  return MakeError(ErrorCode::kBusy, "host {:?} lost its session while {} {:?}; {}", host_name, activity, path, remedy);
}

// Returns whether any mark was removed.
bool RemoveMarks(LiveVolume& volume, Inode& file, auto should_remove) {
  return std::erase_if(file.writers, [&](SessionId writer) {
           if (!should_remove(writer)) return false;
           volume.store().Delete(volume.MakeKey(VolumeTable::kUnfinishedFiles, file.id(), writer));
           return true;
         }) > 0;
}

}  // namespace

void MarkUnfinished(const OperationContext& context, Inode& file) {
  LiveVolume& volume = context.volume;
  if (volume.header.is_block || file.attributes.link_count == 0) return;
  const auto position = std::ranges::lower_bound(file.writers, context.session);
  if (position != file.writers.end() && *position == context.session) return;
  file.writers.insert(position, context.session);
  volume.store().Put(volume.MakeKey(VolumeTable::kUnfinishedFiles, file.id(), context.session),
                     LoadSession(volume, context.session)->host_name);
}

void ClearUnfinishedMarks(LiveVolume& volume, Inode& file) {
  RemoveMarks(volume, file, [](SessionId) { return true; });
}

void FinishAbandonedCreation(const OperationContext& context, InodeId inode) {
  const Result<Cached<Inode>*> file = context.volume.LoadInode(inode);
  if (!file.ok() || (*file)->value.attributes.size != 0) return;
  if (RemoveMarks(context.volume, (*file)->value, [&](SessionId writer) { return writer == context.session; })) {
    context.volume.SaveInode(**file);
  }
}

Status CheckAllFinished(LiveVolume& volume) {
  if (const std::optional<StoredPair> stored = FindFirstMark(volume, VolumeTable::kImports)) {
    const auto mark = DecodeStored<ImportMark>(volume.store(), stored->value);
    return MakeUnfinishedError(volume, "importing", KeyReader::SkipVolumePrefix(stored->key).remaining(), mark.session,
                               mark.host_name, "repeat the import");
  }
  if (const std::optional<StoredPair> stored = FindFirstMark(volume, VolumeTable::kUnfinishedFiles)) {
    KeyReader reader = KeyReader::SkipVolumePrefix(stored->key);
    const std::string path = BuildPath(volume, InodeId(reader.ReadInteger()));
    return MakeUnfinishedError(volume, "writing", path, SessionId(reader.ReadInteger()), stored->value,
                               "rewrite or remove the file");
  }
  return {};
}

bool FinishFile(const OperationContext& context, Inode& file) {
  LiveVolume& volume = context.volume;
  // A reader has not repaired what a lost writer left behind.
  if (!LoadSession(volume, context.session)->is_writer) return false;
  return RemoveMarks(volume, file, [&](SessionId writer) {
    return writer == context.session || !LoadSession(volume, writer).exists();
  });
}

OperationResult ApplyOperation(const OperationContext& context, const CloseFile& operation) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, context.volume.LoadInode(operation.inode));
  if (FinishFile(context, file->value)) context.volume.SaveInode(*file);
  return MakeResult(*file);
}

OperationResult ApplyOperation(const OperationContext& context, const MarkImport& operation) {
  LiveVolume& volume = context.volume;
  if (operation.path.size() > kMaxPathBytes) {
    return MakeError(ErrorCode::kNameTooLong, "import path has {} bytes, but the limit is {}", operation.path.size(),
                     kMaxPathBytes);
  }
  const std::string key = volume.MakeNameKey(VolumeTable::kImports, operation.path);
  if (operation.is_finished) {
    volume.store().Delete(key);
  } else {
    volume.store().Put(key,
                       EncodeToString(ImportMark{context.session, LoadSession(volume, context.session)->host_name}));
  }
  return MutationResult();
}

}  // namespace rowan::volume
