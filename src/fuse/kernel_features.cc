#include "fuse/kernel_features.h"

#include <linux/fuse.h>

#include <algorithm>

#include "rpc/schema/file_types.h"

namespace rowan {
namespace {

// FUSE_DIRECT_IO_ALLOW_MMAP, which is newer than Debian 12's <linux/fuse.h>.
constexpr uint64_t kDirectIoAllowMmapFlag = uint64_t{1} << 36;
// FUSE_HAS_SYNCFS, of protocol 7.47. Without it, the kernel answers syncfs and sync itself.
constexpr uint64_t kHasSyncfsFlag = uint64_t{1} << 44;
// Without FUSE_MAX_PAGES, which came with Linux 4.20.
constexpr unsigned kFixedRequestPageCount = 32;

}  // namespace

KernelFeatures::KernelFeatures(std::string_view init_request) {
  fuse_init_in arguments{};
  init_request.copy(reinterpret_cast<char*>(&arguments), sizeof(arguments), sizeof(fuse_in_header));
  flags_ = arguments.flags;
  if ((flags_ & FUSE_INIT_EXT) != 0) flags_ |= uint64_t{arguments.flags2} << 32;
}

void KernelFeatures::CompleteInitReply(fuse_init_out& reply, unsigned page_limit) const {
  const uint64_t flags = flags_ & (FUSE_MAX_PAGES | FUSE_ABORT_ERROR | FUSE_INIT_EXT | FUSE_PARALLEL_DIROPS |
                                   kDirectIoAllowMmapFlag | kHasSyncfsFlag);
  reply.flags |= static_cast<uint32_t>(flags);
  reply.flags2 |= static_cast<uint32_t>(flags >> 32);
  reply.max_write = kMaxIoBytes;
  reply.max_pages = GetRequestPageCount(page_limit);
}

bool KernelFeatures::AllowsSharedMappings() const { return (flags_ & kDirectIoAllowMmapFlag) != 0; }

unsigned KernelFeatures::GetRequestPageCount(unsigned page_limit) const {
  return (flags_ & FUSE_MAX_PAGES) != 0 ? std::min<unsigned>(page_limit, kMaxRequestPages) : kFixedRequestPageCount;
}

void TranslateRequest(std::span<char> request) {
  uint32_t& opcode = reinterpret_cast<fuse_in_header*>(request.data())->opcode;
  if (opcode == FUSE_TMPFILE) opcode = FUSE_CREATE;
  if (opcode == FUSE_SYNCFS) opcode = FUSE_BMAP;
}

}  // namespace rowan
