// Stores some bytes of a range, and keeps whatever other hosts write to the bytes between them, even concurrently.
#pragma once

#include <string_view>

#include "client/volume_client.h"

namespace rowan {

// Stores the bytes of `data` whose byte in `mask` is nonzero; `write.offset` is that of the first byte of both. It
// takes one commit, unless another host changes the range meanwhile. `mask` outlives the task.
Task<Status> WriteMaskedBytes(VolumeClient& client, WriteData write, Buffer data, std::string_view mask);

}  // namespace rowan
