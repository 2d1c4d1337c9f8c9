#include "bench/durability_check.h"

#include "bench/load_volume.h"
#include "bench/write_log.h"

namespace rowan {
namespace {

constexpr uint64_t kBlocksPerRead = 64;
constexpr size_t kReadDepth = 32;

struct VolumeScan {
  VolumeClient& client;
  const DurabilityChecker& checker;
  uint64_t block_count = 0;
  uint64_t next_index = 0;
  FailureCounter failures;
};

Task<Status> CheckRemainingBlocks(VolumeScan& scan) {
  while (scan.next_index < scan.block_count) {
    const uint64_t first_index = scan.next_index;
    const uint64_t count = std::min(kBlocksPerRead, scan.block_count - first_index);
    scan.next_index += count;
    ROWAN_CO_ASSIGN_OR_RETURN(
        const BufferList data,
        co_await scan.client.reader().Read(kRootInode, {first_index * kLoadBlockBytes, count * kLoadBlockBytes}));
    const Buffer buffer = data.Flatten();
    for (uint64_t index = 0; index < count; ++index) {
      const size_t offset = std::min<size_t>(index * kLoadBlockBytes, buffer.size());
      scan.failures.Record(scan.checker.CheckBlock(first_index + index, buffer.view().substr(offset, kLoadBlockBytes)));
    }
  }
  co_return {};
}

Task<Result<DurabilityReport>> ScanVolume(Runtime& runtime, const DurabilityOptions& options,
                                          const DurabilityChecker& checker) {
  RpcClient rpc_client(runtime);
  ServerPool pool(rpc_client, {.servers = options.gateways});
  ROWAN_CO_RETURN_IF_ERROR(co_await pool.Connect());
  ROWAN_CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<VolumeClient> client,
      co_await VolumeClient::Open(pool, {.volume_name = options.volume_name, .host_name = std::string(kLoadHostName)}));
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes,
                            co_await client->reader().RunQuery(GetAttributesQuery{kRootInode}));
  if (!client->volume().is_block || attributes.size < kLoadBlockBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is not one of `bench load`", options.volume_name);
  }
  VolumeScan scan{*client, checker, GetLoadBlockCount(attributes.size)};
  std::vector<Task<Status>> streams;
  for (size_t index = 0; index < kReadDepth; ++index) streams.push_back(CheckRemainingBlocks(scan));
  for (const Status& status : co_await RunAll(std::move(streams))) scan.failures.Record(status);
  std::ignore = co_await client->Close();  // The session would otherwise expire.
  co_return DurabilityReport{scan.block_count, checker.acknowledged_count(), scan.failures.GetFailures()};
}

}  // namespace

Result<DurabilityReport> CheckDurability(const DurabilityOptions& options) {
  DurabilityChecker checker(options.max_clock_error);
  for (const std::string& path : options.log_paths) {
    ROWAN_ASSIGN_OR_RETURN(const std::vector<LoggedWrite> writes, LoadWriteLog(path));
    checker.AddWrites(writes);
  }
  ROWAN_ASSIGN_OR_RETURN(const std::unique_ptr<PosixRuntime> runtime, PosixRuntime::Create({.tls = options.tls}));
  return runtime->Run(ScanVolume(*runtime, options, checker));
}

}  // namespace rowan
