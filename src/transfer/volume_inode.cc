#include "transfer/volume_inode.h"

#include <sys/stat.h>
#include <unistd.h>

#include "rpc/schema/audit.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

class VolumeInode final : public TreeInode {
 public:
  VolumeInode(VolumeClient& client, ViewReader& reader, InodeMetadata metadata, bool is_open = false)
      : TreeInode(std::move(metadata)), client_(client), reader_(reader), is_open_(is_open) {}

  static Task<Result<Pointer>> Load(VolumeClient& client, ViewReader& reader, Attributes attributes,
                                    bool is_open = false) {
    InodeMetadata metadata{attributes};
    if (S_ISLNK(attributes.mode)) {
      ROWAN_CO_ASSIGN_OR_RETURN(metadata.symlink_target, co_await reader.RunQuery(ReadSymlinkQuery{attributes.inode}));
    }
    if (attributes.has_xattrs) {
      ROWAN_CO_ASSIGN_OR_RETURN(const auto names, co_await reader.RunQuery(ListXattrsQuery{attributes.inode}));
      for (const std::string& name : names) {
        ROWAN_CO_ASSIGN_OR_RETURN(metadata.xattrs[name],
                                  co_await reader.RunQuery(GetXattrQuery{attributes.inode, name}));
      }
    }
    co_return Pointer(std::make_unique<VolumeInode>(client, reader, std::move(metadata), is_open));
  }

  Task<Result<std::vector<Entry>>> ListNextEntries() override {
    DirectoryPage page;
    while (page.entries.empty() && !is_listed_) {
      ROWAN_CO_ASSIGN_OR_RETURN(page, co_await reader_.RunQuery(ReadDirectoryQuery{id(), last_cookie_}));
      is_listed_ = page.is_last;
    }
    std::vector<Task<Result<Pointer>>> loads;
    for (const DirectoryEntry& entry : page.entries) {
      loads.push_back(Load(client_, reader_, entry.attributes));
      last_cookie_ = entry.cookie;
    }
    std::vector<Entry> entries;
    for (Result<Pointer>& inode : co_await RunAll(std::move(loads))) {
      ROWAN_CO_RETURN_IF_ERROR(inode);
      entries.push_back({std::move(page.entries[entries.size()].name), *std::move(inode)});
    }
    co_return entries;
  }

  Task<Result<Pointer>> LookUp(std::string name) override {
    if (name == ".") co_return Pointer(std::make_unique<VolumeInode>(client_, reader_, metadata()));
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes found, co_await reader_.RunQuery(LookupQuery{id(), std::move(name)}));
    co_return co_await Load(client_, reader_, found);
  }

  Task<Result<Pointer>> Create(std::string name, const InodeMetadata& metadata) override {
    const Attributes& expected = metadata.attributes;
    // A later import of another tree to this path ends the import's own mark, so the empty file needs one too.
    const bool is_open = S_ISREG(expected.mode) && expected.size > 0;
    is_modified_ = true;
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result,
                              co_await client_.Mutate(CreateInode{.directory = id(),
                                                                  .name = std::move(name),
                                                                  .mode = expected.mode & ~(S_ISUID | S_ISGID),
                                                                  .user_id = expected.user_id,
                                                                  .group_id = expected.group_id,
                                                                  .device = expected.device,
                                                                  .symlink_target = metadata.symlink_target,
                                                                  .is_open_for_writing = is_open}));
    if (!result.attributes) co_return MakeError(ErrorCode::kCorrupt, "the reply to a creation has no attributes");
    co_return co_await Load(client_, reader_, *result.attributes, is_open);
  }

  Task<Status> Link(std::string name, LinkTarget target) override {
    return Modify(CreateLink{target.inode, id(), std::move(name)});
  }
  Task<Status> Rename(std::string old_name, std::string new_name) override {
    return Modify(RenameEntry{id(), std::move(old_name), id(), std::move(new_name)});
  }
  Task<Status> Remove(std::string name, bool is_directory) override {
    return Modify(RemoveEntry{id(), std::move(name), is_directory});
  }

  Task<Result<DataRanges>> FindData(uint64_t offset) override {
    return reader_.RunQuery(FindDataQuery{id(), {offset, attributes().size - offset}});
  }

  Task<Result<BufferList>> Read(ByteRange range) override {
    ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await reader_.Read(id(), range));
    if (data.size() == range.length) co_return data;
    co_return MakeError(ErrorCode::kCorrupt, "read of {} bytes at offset {} returned {}", range.length, range.offset,
                        data.size());
  }

  Task<Status> Write(uint64_t offset, BufferList data) override {
    is_modified_ = true;
    written_size_ = std::max(written_size_, offset + data.size());
    co_return (co_await client_.Write({.inode = id(), .offset = offset}, std::move(data))).status();
  }

  Task<Status> Finish(const InodeMetadata& expected_metadata) override {
    if (metadata().xattrs != expected_metadata.xattrs) {
      ROWAN_CO_RETURN_IF_ERROR(co_await ReplaceXattrs(expected_metadata.xattrs));
    }
    const Attributes& expected = expected_metadata.attributes;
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
    co_return (co_await client_.Write(write, std::move(data))).status();
  }

 private:
  InodeId id() const { return attributes().inode; }

  Task<Status> Modify(Operation operation) {
    is_modified_ = true;
    co_return (co_await client_.Mutate(AddCaller(std::move(operation), geteuid(), client_.feature_version()))).status();
  }

  Task<Status> ReplaceXattrs(const std::map<std::string, std::string>& xattrs) {
    for (const auto& [name, value] : metadata().xattrs) {
      if (!xattrs.contains(name)) {
        ROWAN_CO_RETURN_IF_ERROR(co_await Modify(SetXattr{id(), name, "", XattrMode::kRemove}));
      }
    }
    for (const auto& [name, value] : xattrs) ROWAN_CO_RETURN_IF_ERROR(co_await Modify(SetXattr{id(), name, value}));
    co_return Status();
  }

  VolumeClient& client_;
  ViewReader& reader_;
  bool is_open_;  // Whether the file was created with CreateInode::is_open_for_writing.
  uint64_t last_cookie_ = 0;
  bool is_listed_ = false;
  bool is_modified_ = false;
  uint64_t written_size_ = 0;
};

}  // namespace

Task<Result<TreeInode::Pointer>> OpenVolumeRoot(VolumeClient& client, ViewReader& reader) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes root, co_await reader.RunQuery(GetAttributesQuery{kRootInode}));
  co_return co_await VolumeInode::Load(client, reader, root);
}

}  // namespace rowan
