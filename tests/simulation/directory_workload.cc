// Hosts fill, empty and move the directories below two nested quotas. No answer may show more than a quota allows.
#include <sys/stat.h>

#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr uint64_t kShowQuotaBytes = 96 * kKiB;
constexpr uint64_t kShotQuotaBytes = 48 * kKiB;
constexpr std::array kExpectedRefusals = {ErrorCode::kNotFound, ErrorCode::kAlreadyExists, ErrorCode::kNotEmpty,
                                          ErrorCode::kStale,    ErrorCode::kCrossDevice,   ErrorCode::kInvalidArgument,
                                          ErrorCode::kIoError,  ErrorCode::kQuotaExceeded};

class DirectoryWorkload final : public Workload {
 public:
  explicit DirectoryWorkload(WorkloadContext& context) : context_(context) {}

  Task<> SetUp(SimulatedClient& client) override {
    InodeId parent = kRootInode;
    for (const uint64_t quota_bytes : {kShowQuotaBytes, kShotQuotaBytes}) {
      const auto created = co_await client.volume().Mutate(CreateInode{parent, "limited", S_IFDIR | 0755});
      if (!context_.CheckStatus(client, "mkdir", created.status())) co_return;
      parent = created->attributes->inode;
      limited_directories_.push_back(parent);
      context_.CheckStatus(client, "quota",
                           (co_await client.volume().Mutate(SetDirectoryQuota{parent, quota_bytes})).status());
    }
  }

  Task<> RunWrite(SimulatedClient& client) override {
    const Status status = co_await ChangeTree(client);
    if (status.code == ErrorCode::kQuotaExceeded) context_.CountEvent(client, "quota_refusals");
    if (std::ranges::count(kExpectedRefusals, status.code) > 0) co_return;
    if (context_.CheckStatus(client, "change of a tree", status)) context_.CountEvent(client, "writes");
  }

  Task<> RunRead(SimulatedClient& client) override {
    const InodeId directory = context_.random().Choose(limited_directories_);
    const Result<DirectoryUsagePage> page = co_await client.reader().RunQuery(GetDirectoryUsageQuery{directory});
    if (!context_.CheckStatus(client, "usage", page.status())) co_return;
    context_.CountEvent(client, "reads");
    if (page->total.charged_bytes > page->total.quota_bytes) {
      context_.ReportViolation(
          client, fmt::format("{} bytes exceed the quota of {}", page->total.charged_bytes, page->total.quota_bytes));
    }
  }

  // ClusterLoad recounts every volume.
  Task<> Verify(SimulatedClient& client) override { return RunRead(client); }

 private:
  std::string DrawName(std::string_view prefix) {
    return fmt::format("{}-{}", prefix, context_.random().DrawInteger(0, 2));
  }

  // Creates the directories of its path.
  Task<Result<InodeId>> DrawDirectory(SimulatedClient& client) {
    InodeId directory = context_.random().Choose(limited_directories_);
    for (uint64_t depth = context_.random().DrawInteger(0, 2); depth > 0; --depth) {
      const std::string name = DrawName("directory");
      const Result<Attributes> found = co_await client.reader().RunQuery(LookupQuery{directory, name});
      if (found.code() == ErrorCode::kNotFound) {
        ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult created,
                                  co_await client.volume().Mutate(CreateInode{directory, name, S_IFDIR | 0755}));
        directory = created.attributes->inode;
      } else {
        ROWAN_CO_RETURN_IF_ERROR(found);
        directory = found->inode;
      }
    }
    co_return directory;
  }

  Task<Status> WriteFile(SimulatedClient& client, InodeId directory) {
    const std::string name = DrawName("file");
    std::ignore = co_await client.volume().Mutate(RemoveEntry{directory, name});
    ROWAN_CO_ASSIGN_OR_RETURN(const InodeId file, co_await client.CreateFile(name, directory));
    Status status;
    for (uint64_t offset = 0; status.ok() && context_.random().DrawBoolean(0.8);) {
      const uint64_t length = context_.random().DrawLogUniform(500, 8 * kKiB);
      status =
          (co_await client.volume().WriteBuffered({file, offset}, Buffer::Copy(std::string(length, 'x')))).status();
      offset += length;
    }
    const Status close_status = (co_await client.volume().Mutate(CloseFile{file})).status();
    co_return status.ok() ? close_status : status;
  }

  Task<Status> ChangeTree(SimulatedClient& client) {
    ROWAN_CO_ASSIGN_OR_RETURN(const InodeId directory, co_await DrawDirectory(client));
    const uint64_t choice = context_.random().DrawInteger(0, 5);
    if (choice < 3) co_return co_await WriteFile(client, directory);
    const bool is_directory = context_.random().DrawBoolean();
    const std::string_view prefix = is_directory ? "directory" : "file";
    if (choice == 3) {
      co_return (co_await client.volume().Mutate(RemoveEntry{directory, DrawName(prefix), is_directory})).status();
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const InodeId target, co_await DrawDirectory(client));
    co_return (co_await client.volume().Mutate(RenameEntry{directory, DrawName(prefix), target, DrawName(prefix)}))
        .status();
  }

  WorkloadContext& context_;
  std::vector<InodeId> limited_directories_;
};

}  // namespace

std::unique_ptr<Workload> MakeDirectoryWorkload(WorkloadContext& context) {
  return std::make_unique<DirectoryWorkload>(context);
}

}  // namespace rowan
