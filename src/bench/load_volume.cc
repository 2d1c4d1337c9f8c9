#include "bench/load_volume.h"

namespace rowan {
namespace {

constexpr uint64_t kBlocksPerWrite = kMiB / kLoadBlockBytes;
constexpr size_t kPrefillDepth = 16;

Task<Status> WriteBlocks(VolumeClient& client, uint64_t first_index, uint64_t block_count, uint64_t writer) {
  Buffer data = Buffer::Allocate(block_count * kLoadBlockBytes);
  for (uint64_t index = 0; index < block_count; ++index) {
    FillBlock({first_index + index, writer}, data.mutable_span().subspan(index * kLoadBlockBytes, kLoadBlockBytes));
  }
  co_return (co_await client.Write({kRootInode, first_index * kLoadBlockBytes}, std::move(data))).status();
}

Task<Status> WriteRemainingBlocks(VolumeClient& client, uint64_t& next_index, uint64_t block_count, uint64_t writer) {
  while (next_index < block_count) {
    const uint64_t first_index = std::exchange(next_index, std::min(next_index + kBlocksPerWrite, block_count));
    ROWAN_CO_RETURN_IF_ERROR(co_await WriteBlocks(client, first_index, next_index - first_index, writer));
  }
  co_return {};
}

// Returns the writer of the completed prefill.
Task<Result<uint64_t>> PrefillVolume(VolumeClient& client, uint64_t volume_bytes, uint64_t writer) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes,
                            co_await client.reader().RunQuery(GetAttributesQuery{kRootInode}));
  if (!client.volume().is_block || attributes.size != volume_bytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "volume {:?} exists, but is not a block volume of --size {}",
                        client.volume().name, volume_bytes);
  }
  const uint64_t block_count = GetLoadBlockCount(volume_bytes);
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList marker, co_await client.reader().Read(
                                                         kRootInode, {block_count * kLoadBlockBytes, kLoadBlockBytes}));
  if (const auto header = ParseBlock(block_count, marker.Flatten().view()); header.ok()) co_return header->writer;

  uint64_t next_index = 0;
  std::vector<Task<Status>> streams;
  for (size_t index = 0; index < kPrefillDepth; ++index) {
    streams.push_back(WriteRemainingBlocks(client, next_index, block_count, writer));
  }
  for (const Status& status : co_await RunAll(std::move(streams))) ROWAN_CO_RETURN_IF_ERROR(status);
  ROWAN_CO_RETURN_IF_ERROR(co_await WriteBlocks(client, block_count, 1, writer));
  co_return writer;
}

}  // namespace

Task<Result<std::unique_ptr<BlockChecker>>> PrepareLoadVolume(ServerPool& pool, std::string name, uint64_t volume_bytes,
                                                              uint64_t writer) {
  ROWAN_CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<VolumeClient> client,
      co_await VolumeClient::Open(pool, {.volume_name = name, .host_name = std::string(kLoadHostName)}));
  const Result<uint64_t> prefill_writer = co_await PrefillVolume(*client, volume_bytes, writer);
  std::ignore = co_await client->Close();  // The session would otherwise expire.
  ROWAN_CO_RETURN_IF_ERROR(prefill_writer);
  co_return std::make_unique<BlockChecker>(GetLoadBlockCount(volume_bytes), writer, *prefill_writer);
}

}  // namespace rowan
