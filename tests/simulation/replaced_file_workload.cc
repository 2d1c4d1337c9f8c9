// Each revision of the file is written under a temporary name and then renamed. Its user id is its write id.
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "simulation/workload.h"

namespace rowan {
namespace {

constexpr char kFileName[] = "texture";
constexpr uint64_t kChunkBytes = 5000;
constexpr uint64_t kChunkCount = 3;

class ReplacedFileWorkload final : public Workload {
 public:
  explicit ReplacedFileWorkload(WorkloadContext& context) : context_(context) {}

  Task<> SetUp(SimulatedClient& client) override { return RunWrite(client); }

  Task<> RunWrite(SimulatedClient& client) override {
    context_.CheckStatus(client, "replacement", co_await ReplaceFile(client));
  }

  Task<> RunRead(SimulatedClient& client) override {
    const SessionId session = client.volume().session();
    const TimePoint lookup_time = client.runtime().Now();
    const Result<Attributes> file = co_await client.reader().RunQuery(LookupQuery{kRootInode, kFileName});
    if (!context_.CheckStatus(client, "lookup", file.status())) co_return;
    // I14 covers an inode that reaches the held list before the second report after its lookup began.
    if (client.runtime().Now() - lookup_time > SimulatedClientOptions().renewal_interval / 2) co_return;
    const auto hold = client.held_inodes.insert(file->inode);
    const absl::Cleanup release = [&] { client.held_inodes.erase(hold); };

    for (uint64_t offset = 0; offset < kChunkCount * kChunkBytes; offset += kChunkBytes) {
      if (!context_.is_stopping) co_await client.runtime().Sleep(context_.random().DrawDuration(100us, 3s));
      const Result<uint64_t> write_id = co_await ReadWriteId(client.reader(), file->inode, {offset, kChunkBytes});
      if (write_id.code() == ErrorCode::kStale) {
        co_return co_await context_.CheckSessionHasExpired(client, session, fmt::format("inode {}", file->inode));
      }
      if (!context_.CheckStatus(client, "read of an open file", write_id.status())) co_return;
      if (*write_id != file->user_id) {
        context_.ReportViolation(client, fmt::format("revision {} has the bytes of {}", file->user_id, *write_id));
      }
    }
    if (last_renamed_write_id_ > file->user_id) context_.CountEvent(client, "replaced_file_reads");
  }

  Task<> Verify(SimulatedClient& client) override { return RunRead(client); }

 private:
  Task<Status> ReplaceFile(SimulatedClient& client) {
    const uint32_t write_id = ++last_write_id_;
    const std::string name = fmt::format("{}.{}", kFileName, write_id);
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult created,
                              co_await client.volume().Mutate(CreateInode{kRootInode, name, S_IFREG, 0, write_id}));
    ROWAN_CO_RETURN_IF_ERROR(
        co_await client.WritePattern(created.attributes->inode, {0, kChunkCount * kChunkBytes}, write_id));
    ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(RenameEntry{kRootInode, name, kRootInode, kFileName}));
    last_renamed_write_id_ = write_id;
    co_return {};
  }

  WorkloadContext& context_;
  uint32_t last_write_id_ = 0;
  uint32_t last_renamed_write_id_ = 0;
};

}  // namespace

std::unique_ptr<Workload> MakeReplacedFileWorkload(WorkloadContext& context) {
  return std::make_unique<ReplacedFileWorkload>(context);
}

}  // namespace rowan
