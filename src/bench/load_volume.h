// A block volume of the peak load. Its last block takes no load: it names the process that completed the prefill.
#pragma once

#include <memory>
#include <string>

#include "bench/block_checker.h"
#include "client/volume_client.h"

namespace rowan {

inline uint64_t GetLoadBlockCount(uint64_t volume_bytes) { return volume_bytes / kLoadBlockBytes - 1; }

// Writes every block as `writer`, unless the volume is prefilled, and returns the checker for the load.
Task<Result<std::unique_ptr<BlockChecker>>> PrepareLoadVolume(ServerPool& pool, std::string name, uint64_t volume_bytes,
                                                              uint64_t writer);

inline constexpr std::string_view kLoadHostName = "rowan-bench-load";

}  // namespace rowan
