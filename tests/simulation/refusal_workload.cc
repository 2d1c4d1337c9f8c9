// Each file has one writer, which makes one call at a time, and reads the file before and after it. Many calls are
// invalid, or exceed the volume's quota, for which all clients compete.
#include <sys/stat.h>

#include "bench/data_pattern.h"
#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr char kXattrName[] = "user.tag";
constexpr char kDirectoryName[] = "directory";
constexpr uint32_t kPrivilegedMode = S_ISUID | S_ISGID | 0775;

struct File {
  InodeId inode;
  std::string name;
  uint64_t attempted_bytes = 0;  // Of all writes and copies, whatever their outcome.
};

struct FileState {
  Attributes attributes;
  std::optional<std::string> xattr;
  std::string content;

  bool operator==(const FileState&) const = default;
};

std::string DescribeState(const FileState& state) {
  const Attributes& file = state.attributes;
  return fmt::format("mode {:o}, user {}, {} links, size {}, {} allocated bytes, content_version {}, xattr {:.20}",
                     file.mode, file.user_id, file.link_count, file.size, file.allocated_bytes, file.content_version,
                     state.xattr.value_or("absent"));
}

bool IsRefusal(ErrorCode code) {
  using enum ErrorCode;
  return code == kQuotaExceeded || code == kTooLarge || code == kInvalidArgument || code == kAlreadyExists ||
         code == kNoAttribute || code == kIsDirectory || code == kNotDirectory;
}

Task<Result<FileState>> ReadState(ViewReader& reader, const File& file) {
  FileState state;
  ROWAN_CO_ASSIGN_OR_RETURN(state.attributes, co_await reader.RunQuery(LookupQuery{kRootInode, file.name}));
  state.attributes.write_lease_holder = SessionId();
  const Result<std::string> xattr = co_await reader.RunQuery(GetXattrQuery{file.inode, kXattrName});
  if (xattr.code() != ErrorCode::kNoAttribute) {
    ROWAN_CO_RETURN_IF_ERROR(xattr.status());
    state.xattr = *xattr;
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList content, co_await reader.Read(file.inode, {0, kMiB}));
  state.content = content.Flatten().view();
  co_return state;
}

class RefusalWorkload final : public Workload {
 public:
  RefusalWorkload(WorkloadContext& context, uint64_t quota_bytes)
      : context_(context), random_(context.random()), quota_bytes_(quota_bytes) {}

  Task<> SetUp(SimulatedClient& client) override {
    EXPECT_THAT(co_await client.volume().Mutate(CreateInode{kRootInode, kDirectoryName, S_IFDIR}), IsOk());
  }

  Task<> RunWrite(SimulatedClient& client) override {
    File file{.name = std::to_string(++last_id_)};
    const Result<MutationResult> creation =
        co_await client.volume().Mutate(CreateInode{.directory = kRootInode,
                                                    .name = file.name,
                                                    .mode = S_IFREG | (random_.DrawBoolean() ? kPrivilegedMode : 0644),
                                                    .is_open_for_writing = true});
    if (!context_.CheckStatus(client, "creation", creation.status())) co_return;
    file.inode = creation->attributes->inode;
    context_.CheckStatus(client, "change of file " + file.name, co_await CheckCalls(client, file));
    std::ignore = co_await client.volume().Mutate(CloseFile{file.inode});
    const Status removal = (co_await client.volume().Mutate(RemoveEntry{kRootInode, file.name})).status();
    if (context_.CheckStatus(client, "removal", removal)) removed_bytes_ += file.attempted_bytes;
  }

  Task<> RunRead(SimulatedClient& client) override {
    const Result<VolumeUsage> usage = co_await client.reader().RunQuery(GetUsageQuery{});
    if (!context_.CheckStatus(client, "usage query", usage.status())) co_return;
    if (usage->used_bytes > quota_bytes_) {
      context_.ReportViolation(client,
                               fmt::format("{} bytes are used of a quota of {}", usage->used_bytes, quota_bytes_));
    }
    context_.CountEvent(client, "reads");
  }

  // No refused or abandoned call may have left a charge behind.
  Task<> Verify(SimulatedClient& client) override {
    const Result<DirectoryPage> page = co_await client.reader().RunQuery(ReadDirectoryQuery{kRootInode, 0, 4096});
    if (!context_.CheckStatus(client, "listing", page.status())) co_return;
    for (const DirectoryEntry& entry : page->entries) {
      const RemoveEntry removal{kRootInode, entry.name, S_ISDIR(entry.attributes.mode)};
      EXPECT_THAT(co_await client.volume().Mutate(removal), IsOk());
    }
    const InodeId inode = *co_await client.CreateFile("filler");
    EXPECT_THAT(co_await client.WritePattern(inode, {0, quota_bytes_}, 1), IsOk());
    EXPECT_THAT(co_await client.WritePattern(inode, {quota_bytes_, kPatternWordBytes}, 1),
                HasCode(ErrorCode::kQuotaExceeded));
  }

 private:
  // Ends at the first error that a fault may have caused, because that call may still apply.
  Task<Status> CheckCalls(SimulatedClient& client, File& file) {
    ROWAN_CO_ASSIGN_OR_RETURN(FileState previous_state, co_await ReadState(client.reader(), file));
    for (size_t call_count = random_.DrawInteger(2, 8); call_count > 0; --call_count) {
      const Status status = co_await (random_.DrawBoolean(0.4) ? WriteRange(client, file) : ChangeFile(client, file));
      if (!status.ok() && !IsRefusal(status.code)) co_return status;
      ROWAN_CO_ASSIGN_OR_RETURN(FileState state, co_await ReadState(client.reader(), file));
      if (!status.ok() && state != previous_state) {
        context_.ReportViolation(
            client, fmt::format("a call that failed with \"{}\" changed file {} from ({}) to ({})", status, file.name,
                                DescribeState(previous_state), DescribeState(state)));
      }
      context_.CountEvent(client, status.ok() ? "writes" : "refusals");
      previous_state = std::move(state);
    }
    co_return Status{};
  }

  ByteRange DrawRange(File& file) {
    const uint64_t word_count = quota_bytes_ / kPatternWordBytes;
    const ByteRange range{random_.DrawInteger(0, 2 * word_count) * kPatternWordBytes,
                          random_.DrawInteger(1, random_.DrawBoolean() ? 8 : word_count) * kPatternWordBytes};
    file.attempted_bytes += range.length;
    attempted_bytes_ += range.length;
    return range;
  }

  uint64_t CountBreaks() { return context_.cluster().GetMetric("shard_write_lease_breaks_total"); }

  Task<Status> WriteRange(SimulatedClient& client, File& file) {
    const ByteRange range = DrawRange(file);
    Buffer data = Buffer::Allocate(range.length);
    FillPattern(data.mutable_span(), range.offset, ++last_id_);
    const uint64_t initial_removed_bytes = removed_bytes_;
    const WriteData write{.inode = file.inode, .offset = range.offset, .clears_privilege_bits = true};
    const Status status = (co_await client.volume().WriteBuffered(write, std::move(data))).status();
    if (status.code == ErrorCode::kQuotaExceeded) {
      context_.CountEvent(client, "quota_refusals");
      if (const uint64_t max_used_bytes = attempted_bytes_ - initial_removed_bytes; max_used_bytes <= quota_bytes_) {
        context_.ReportViolation(
            client, fmt::format("a write to file {} exceeded the quota of {} with at most {} bytes", file.name,
                                quota_bytes_, max_used_bytes));
      }
    }
    ROWAN_CO_RETURN_IF_ERROR(status);
    const Status flush_status = co_await client.volume().Flush(file.inode);
    if (!IsRefusal(flush_status.code) && flush_status.code != ErrorCode::kIoError) co_return flush_status;
    // A host buffers only what has room, which lasts until its lease is broken.
    if (CountBreaks() == 0) {
      context_.ReportViolation(
          client, fmt::format("a write to file {} returned, and then failed: {}", file.name, flush_status));
    }
    co_return MakeError(ErrorCode::kOutcomeUnknown);
  }

  Task<Status> ChangeFile(SimulatedClient& client, File& file) {
    co_return (co_await client.volume().Mutate(DrawOperation(file))).status();
  }

  // Most have a valid part, such as a new mode, beside the one for which they may be refused.
  Operation DrawOperation(File& file) {
    const uint32_t id = ++last_id_;
    switch (random_.DrawInteger(0, 7)) {
      case 0:
        return SetAttributes{.inode = file.inode,
                             .mode = kPrivilegedMode,
                             .user_id = id,
                             .size = random_.DrawBoolean() ? kMaxFileBytes + 1 : random_.DrawInteger(0, quota_bytes_),
                             .sets_modification_time_to_now = true};
      case 1:
        return SetXattr{file.inode, kXattrName, std::to_string(id), static_cast<XattrMode>(random_.DrawInteger(0, 3)),
                        /*clears_setgid=*/true};
      case 2:
        return SetXattr{file.inode, "system.posix_acl_access", "malformed", XattrMode::kSet, /*clears_setgid=*/true};
      case 3: {
        const ByteRange source = DrawRange(file);
        return CopyRange{file.inode, source, file.inode, source.offset + source.length, /*clears_privilege_bits=*/true};
      }
      case 4:
        return AllocateRange{.inode = file.inode,
                             .range = {1, kMaxFileBytes},
                             .punches_hole = true,
                             .extends_size = true,
                             .clears_privilege_bits = true};
      case 5:
        return CreateLink{file.inode, kRootInode, kDirectoryName};
      case 6:
        return RenameEntry{kRootInode, file.name, kRootInode, kDirectoryName,
                           random_.DrawBoolean() ? RenameMode::kReplace : RenameMode::kNoReplace};
      default:
        return RemoveEntry{kRootInode, file.name, /*is_directory=*/true};
    }
  }

  WorkloadContext& context_;
  RandomSource& random_;
  const uint64_t quota_bytes_;
  uint32_t last_id_ = 0;
  // The sums of File::attempted_bytes over all files, and over those whose removal was acknowledged.
  uint64_t attempted_bytes_ = 0;
  uint64_t removed_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Workload> MakeRefusalWorkload(WorkloadContext& context, uint64_t quota_bytes) {
  return std::make_unique<RefusalWorkload>(context, quota_bytes);
}

}  // namespace rowan
