#pragma once

#include <cstdint>
#include <string_view>

namespace rowan {

// XXH3 of `bytes`. `seed` binds the checksum to where the bytes belong, so that misplaced data fails verification.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

}  // namespace rowan
