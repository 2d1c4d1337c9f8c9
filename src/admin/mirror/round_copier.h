// Copies the pages of one mirror round (rpc/schema/mirror.h). The data of many pages is in flight at once, and a page's
// cursor is saved when it and all before it are complete.
#pragma once

#include "admin/mirror/mirror_link.h"
#include "client/volume_client.h"
#include "rpc/schema/mirror.h"

namespace rowan {

// Copies from `first_page` to the end. `writer` has the session with which the round has begun `epoch`.
Task<Status> CopyRound(MirrorLink& link, ReadMirrorPageRequest first_page, VolumeClient& writer, uint64_t epoch,
                       MirrorProgress& progress);

}  // namespace rowan
