#include "transfer/volume_inode.h"

#include <sys/stat.h>
#include <unistd.h>

#include "client/transactions/view_name.h"
#include "rpc/schema/audit.h"
#include "runtime/synchronization.h"
#include "transfer/copy_permissions.h"

namespace rowan {
namespace {

template <typename TypedQuery>
Task<Result<typename TypedQuery::Answer>> RunQuery(VolumeTree& tree, TypedQuery query) {
  // The request starts only once the window admits it.
  const auto send = [&]() -> Task<Result<typename TypedQuery::Answer>> {
    co_return co_await tree.reader.RunQuery(std::move(query));
  };
  co_return co_await tree.window.Run(send());
}

Status CheckNewName(const std::string& name) {
  if (!ParseViewName(name)) return {};
  return MakeError(ErrorCode::kNotPermitted, "the name {:?} is reserved for the view of a transaction", name);
}

class VolumeInode final : public TreeInode {
 public:
  VolumeInode(VolumeTree& tree, InodeMetadata metadata, bool is_open = false)
      : TreeInode(std::move(metadata)), tree_(tree), is_open_(is_open) {}

  static Task<Result<Pointer>> Load(VolumeTree& tree, Attributes attributes, bool is_open = false) {
    InodeMetadata metadata{attributes};
    if (S_ISLNK(attributes.mode)) {
      ROWAN_CO_ASSIGN_OR_RETURN(metadata.symlink_target, co_await RunQuery(tree, ReadSymlinkQuery{attributes.inode}));
    }
    if (attributes.has_xattrs) {
      ROWAN_CO_ASSIGN_OR_RETURN(const auto names, co_await RunQuery(tree, ListXattrsQuery{attributes.inode}));
      for (const std::string& name : names) {
        // As for an unprivileged user of a local file system, these do not exist.
        if (tree.client.volume().is_root_squashed && name.starts_with("trusted.")) continue;
        Result<std::string> value = co_await RunQuery(tree, GetXattrQuery{attributes.inode, name});
        if (value.code() == ErrorCode::kPermissionDenied) {
          metadata.xattr_error = value.status();
        } else {
          ROWAN_CO_ASSIGN_OR_RETURN(metadata.xattrs[name], std::move(value));
        }
      }
    }
    co_return Pointer(std::make_unique<VolumeInode>(tree, std::move(metadata), is_open));
  }

  Task<Result<std::vector<Entry>>> ListNextEntries() override {
    DirectoryPage page;
    while (page.entries.empty() && !is_listed_) {
      ROWAN_CO_ASSIGN_OR_RETURN(page, co_await RunQuery(tree_, ReadDirectoryQuery{id(), last_cookie_}));
      is_listed_ = page.is_last;
    }
    std::vector<Task<Result<Pointer>>> loads;
    for (const DirectoryEntry& entry : page.entries) {
      loads.push_back(Load(tree_, entry.attributes));
      last_cookie_ = entry.cookie;
    }
    std::vector<Entry> entries;
    for (Result<Pointer>& inode : co_await RunAll(std::move(loads))) {
      // An inode that has lost its xattrs must not keep its siblings from being copied.
      if (inode.code() != ErrorCode::kIoError) ROWAN_CO_RETURN_IF_ERROR(inode);
      entries.push_back({std::move(page.entries[entries.size()].name), std::move(inode)});
    }
    co_return entries;
  }

  Task<Result<std::vector<std::string>>> ListNames(bool (*is_selected)(std::string_view)) override {
    std::vector<std::string> names;
    for (uint64_t cookie = 0;;) {
      ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page, co_await RunQuery(tree_, ReadDirectoryQuery{id(), cookie}));
      for (const DirectoryEntry& entry : page.entries) {
        if (is_selected(entry.name)) names.push_back(entry.name);
        cookie = entry.cookie;
      }
      if (page.is_last) co_return names;
    }
  }

  Task<Result<Pointer>> LookUp(std::string name) override {
    if (name == ".") co_return Pointer(std::make_unique<VolumeInode>(tree_, metadata()));
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes found, co_await RunQuery(tree_, LookupQuery{id(), std::move(name)}));
    co_return co_await Load(tree_, found);
  }

  Task<Result<Pointer>> Create(std::string name, const InodeMetadata& metadata) override {
    ROWAN_CO_RETURN_IF_ERROR(CheckNewName(name));
    const Attributes& expected = metadata.attributes;
    // A later import of another tree to this path ends the import's own mark, so the empty file needs one too.
    const bool is_open = S_ISREG(expected.mode);
    is_modified_ = true;
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result,
                              co_await Mutate(CreateInode{.directory = id(),
                                                          .name = std::move(name),
                                                          .mode = GetCreationMode(metadata, this->metadata()),
                                                          .user_id = expected.user_id,
                                                          .group_id = expected.group_id,
                                                          .device = expected.device,
                                                          .symlink_target = metadata.symlink_target,
                                                          .is_open_for_writing = is_open}));
    if (!result.attributes) co_return MakeError(ErrorCode::kCorrupt, "the reply to a creation has no attributes");
    co_return co_await Load(tree_, *result.attributes, is_open);
  }

  Task<Status> Link(std::string name, LinkTarget target) override {
    ROWAN_CO_RETURN_IF_ERROR(CheckNewName(name));
    co_return co_await Modify(CreateLink{target.inode, id(), std::move(name)});
  }
  Task<Status> Rename(std::string old_name, std::string new_name) override {
    ROWAN_CO_RETURN_IF_ERROR(CheckNewName(new_name));
    co_return co_await Modify(RenameEntry{id(), std::move(old_name), id(), std::move(new_name)});
  }
  Task<Status> Remove(std::string name, bool is_directory) override {
    return Modify(RemoveEntry{id(), std::move(name), is_directory});
  }

  Task<Status> RestrictAccess(uint32_t mode, uint32_t user_id) override {
    return Modify(SetAttributes{.inode = id(), .mode = mode, .user_id = user_id});
  }

  Task<Result<DataRanges>> FindData(uint64_t offset) override {
    return RunQuery(tree_, FindDataQuery{id(), {offset, attributes().size - offset}});
  }

  Task<Result<BufferList>> Read(ByteRange range) override {
    ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await tree_.window.Run(SendRead(range)));
    if (data.size() == range.length) co_return data;
    co_return MakeError(ErrorCode::kCorrupt, "read of {} bytes at offset {} returned {}", range.length, range.offset,
                        data.size());
  }

  Task<Status> Write(uint64_t offset, BufferList data) override {
    is_modified_ = true;
    written_size_ = std::max(written_size_, offset + data.size());
    co_return (co_await tree_.window.Run(SendWrite({.inode = id(), .offset = offset}, std::move(data)))).status();
  }

  Task<Status> Finish(const InodeMetadata& expected_metadata) override {
    const Attributes& expected = expected_metadata.attributes;
    if (metadata().xattrs != expected_metadata.xattrs) {
      // An ACL takes effect at once, and must not give its rights to the previous group.
      if (attributes().group_id != expected.group_id) {
        ROWAN_CO_RETURN_IF_ERROR(co_await Modify(SetAttributes{.inode = id(), .group_id = expected.group_id}));
      }
      ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceXattrs(expected_metadata.xattrs));
    }
    const bool needs_resize = S_ISREG(expected.mode) && written_size_ != expected.size;
    const auto get_fields = [](const Attributes& value) {
      return std::tie(value.mode, value.user_id, value.group_id, value.modification_time);
    };
    // Setting equal attributes would still count as a change in the next release's difference.
    if (!is_modified_ && !needs_resize && get_fields(attributes()) == get_fields(expected)) co_return Status();
    co_return co_await Modify(SetAttributes{.inode = id(),
                                            .mode = expected.mode & ALLPERMS,
                                            .user_id = expected.user_id,
                                            .group_id = expected.group_id,
                                            .size = needs_resize ? std::optional(expected.size) : std::nullopt,
                                            .access_time = expected.access_time,
                                            .modification_time = expected.modification_time,
                                            .closes_file = is_open_ || written_size_ > 0});
  }

  // If the creation has already set mode, owner and xattrs, as it usually has, one mutation writes and finishes.
  Task<Status> FinishWithData(BufferList data, const InodeMetadata& expected_metadata) override {
    const Attributes& expected = expected_metadata.attributes;
    const auto get_fields = [](const Attributes& value) { return std::tie(value.mode, value.user_id, value.group_id); };
    if (get_fields(attributes()) != get_fields(expected) || metadata().xattrs != expected_metadata.xattrs) {
      co_return co_await TreeInode::FinishWithData(std::move(data), expected_metadata);
    }
    const WriteData write{.inode = id(),
                          .final_times = FileTimes{expected.access_time, expected.modification_time},
                          .closes_file = is_open_};
    co_return (co_await tree_.window.Run(SendWrite(write, std::move(data)))).status();
  }

 private:
  InodeId id() const { return attributes().inode; }

  // These three start their request when they are awaited, which the window delays.
  Task<Result<MutationResult>> SendMutation(Operation operation) {
    co_return co_await tree_.client.Mutate(std::move(operation));
  }
  Task<Result<MutationResult>> SendWrite(WriteData write, BufferList data) {
    co_return co_await tree_.client.Write(write, std::move(data));
  }
  Task<Result<BufferList>> SendRead(ByteRange range) {
    ROWAN_CO_RETURN_IF_ERROR(data_loss_);
    Result<BufferList> data = co_await tree_.reader.Read(id(), range);
    if (!IsDataLost(data.status())) co_return data;
    // This is no outage, so other files can be read.
    data_loss_ = MakeError(ErrorCode::kIoError, "{}", data.status());
    co_return data_loss_;
  }

  Task<Result<MutationResult>> Mutate(Operation operation) {
    return tree_.mutation_window.Run(tree_.window.Run(SendMutation(std::move(operation))));
  }
  Task<Status> Modify(Operation operation) {
    is_modified_ = true;
    operation = AddCaller(std::move(operation), geteuid());
    co_return (co_await Mutate(std::move(operation))).status();
  }

  Task<Status> ReplaceXattrs(const std::map<std::string, std::string>& xattrs) {
    for (const auto& [name, value] : metadata().xattrs) {
      if (!xattrs.contains(name)) {
        ROWAN_CO_RETURN_IF_ERROR(co_await Modify(SetXattr{id(), name, "", XattrMode::kRemove}));
      }
    }
    for (const auto& [name, value] : xattrs) {
      Status status = co_await Modify(SetXattr{id(), name, value});
      // The limit is one of this inode, and concerns no other file.
      if (status.code == ErrorCode::kNoSpace) status.code = ErrorCode::kTooLarge;
      ROWAN_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  VolumeTree& tree_;
  bool is_open_;  // Whether the file was created with CreateInode::is_open_for_writing.
  uint64_t last_cookie_ = 0;
  bool is_listed_ = false;
  bool is_modified_ = false;
  Status data_loss_;  // Fails the queued reads, of which each would otherwise wait for its own timeout.
  uint64_t written_size_ = 0;
};

}  // namespace

Task<Result<TreeInode::Pointer>> OpenVolumeRoot(VolumeTree& tree) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes root, co_await RunQuery(tree, GetAttributesQuery{tree.root}));
  co_return co_await VolumeInode::Load(tree, root);
}

}  // namespace rowan
