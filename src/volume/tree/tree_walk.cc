#include "volume/tree/tree_walk.h"

#include "volume/operations/posix_acl.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxReportedPathBytes = 1024;

}  // namespace

void TreeWalk::PushWork(const QueuedWork& work) {
  volume_.store().Put(MakeRowKey(TreeJobRow::kQueuedWork, job_.queue_end++), EncodeToString(work));
}

QueuedWork TreeWalk::GetFirstWork() const {
  const Key key = MakeRowKey(TreeJobRow::kQueuedWork, job_.queue_begin);
  std::optional<QueuedWork> work = LoadStored<QueuedWork>(volume_.store(), key);
  if (!work) std::ignore = ReportMissingRecord(volume_.store(), "queued work of tree job", id_.value());
  return std::move(work).value_or(QueuedWork());
}

void TreeWalk::PopWork() {
  ++job_.queue_begin;
  job_.next_cookie = job_.found_count = 0;
}

std::vector<Entry> TreeWalk::ListNextEntries(InodeId directory, size_t max_count, bool& is_last) {
  const RecordPage page = volume_.map.List({RecordKind::kEntry, directory, job_.next_cookie},
                                           {RecordKind::kEntry, directory, kEndCookie}, job_.snapshot, max_count);
  is_last = !page.next_key;
  if (page.next_key) job_.next_cookie = page.next_key->index;
  std::vector<Entry> entries;
  entries.reserve(page.records.size());
  for (const Record& record : page.records) entries.push_back(DecodeStored<Entry>(volume_.store(), record.payload));
  return entries;
}

Status TreeWalk::CheckAccess(const Inode& inode, uint32_t bits, InodeId directory, std::string_view name) const {
  if (HasAccess(volume_.map, job_.snapshot, inode, job_.caller, bits)) return {};
  const std::string_view action = (bits & S_IWOTH) != 0 ? "emptied" : "read";
  return MakeEntryError(ErrorCode::kPermissionDenied, directory, name,
                        fmt::format("cannot be {} by user {}", action, job_.caller.user_id));
}

Status TreeWalk::MakeEntryError(ErrorCode code, InodeId directory, std::string_view name,
                                std::string_view problem) const {
  if (!directory) return MakeError(code, "{} {}", job_.IsCopy() ? "the source" : "the directory", problem);
  std::string path(name);
  while (directory != job_.root.source) {
    const Inode* inode = volume_.map.Find<Inode>(job_.snapshot, directory);
    if (inode == nullptr || path.size() > kMaxReportedPathBytes) {
      return MakeError(code, "{:?} {}", ".../" + path, problem);
    }
    path.insert(0, inode->name + "/");
    directory = inode->parent;
  }
  return MakeError(code, "{:?} {}", path, problem);
}

bool HasAccess(VolumeMap& map, Version snapshot, const Inode& inode, const Credentials& caller, uint32_t bits) {
  const Attributes& attributes = inode.attributes;
  const auto allows = [&](int shift) { return (attributes.mode >> shift & bits) == bits; };
  if (caller.user_id == 0) return true;
  if (caller.user_id == attributes.user_id) return allows(6);
  // As Linux does, this ignores an ACL whose mask is empty.
  if (attributes.has_xattrs && (attributes.mode & S_IRWXG) != 0) {
    const Xattrs* xattrs = map.Find<Xattrs>(snapshot, inode.id());
    if (xattrs == nullptr) return false;
    if (const auto found = xattrs->values.find(kAccessAclName); found != xattrs->values.end()) {
      const Result<PosixAcl> acl = PosixAcl::Parse(found->second);
      return acl.ok() && acl->GrantsAccess(attributes, caller, bits);
    }
  }
  return allows(caller.IsInGroup(attributes.group_id) ? 3 : 0);
}

}  // namespace rowan::volume
