#include "fuse/device/kernel_features.h"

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
  minor_version_ = arguments.minor;
  flags_ = arguments.flags;
  if ((flags_ & FUSE_INIT_EXT) != 0) flags_ |= uint64_t{arguments.flags2} << 32;
}

void KernelFeatures::CompleteInitReply(fuse_init_out& reply, unsigned page_limit) const {
  const uint64_t flags = flags_ & (FUSE_MAX_PAGES | FUSE_ABORT_ERROR | FUSE_INIT_EXT | FUSE_PARALLEL_DIROPS |
                                   FUSE_SETXATTR_EXT | kDirectIoAllowMmapFlag | kHasSyncfsFlag);
  reply.flags |= static_cast<uint32_t>(flags);
  reply.flags2 |= static_cast<uint32_t>(flags >> 32);
  reply.max_write = kMaxIoBytes;
  reply.max_pages = GetRequestPageCount(page_limit);
}

bool KernelFeatures::AllowsSharedMappings() const { return (flags_ & kDirectIoAllowMmapFlag) != 0; }

bool KernelFeatures::OffersSyncRequests() const { return (flags_ & kHasSyncfsFlag) != 0; }

unsigned KernelFeatures::GetRequestPageCount(unsigned page_limit) const {
  return (flags_ & FUSE_MAX_PAGES) != 0 ? std::min<unsigned>(page_limit, kMaxRequestPages) : kFixedRequestPageCount;
}

void RemoveSharedMappingOffer(std::span<char> init_request) {
  if (!KernelFeatures({init_request.data(), init_request.size()}).AllowsSharedMappings()) return;
  auto* const arguments = reinterpret_cast<fuse_init_in*>(init_request.data() + sizeof(fuse_in_header));
  arguments->flags2 &= ~static_cast<uint32_t>(kDirectIoAllowMmapFlag >> 32);
}

bool ExpectsReply(uint32_t opcode) {
  return opcode != FUSE_FORGET && opcode != FUSE_BATCH_FORGET && opcode != FUSE_NOTIFY_REPLY &&
         opcode != FUSE_INTERRUPT;
}

void TranslateRequest(std::span<char> request) {
  uint32_t& opcode = reinterpret_cast<fuse_in_header*>(request.data())->opcode;
  if (opcode == FUSE_TMPFILE) opcode = FUSE_CREATE;
  if (opcode == FUSE_SYNCFS) opcode = FUSE_BMAP;
}

// A predecessor may not have negotiated the extension, so the message itself decides: between the basic fields and the
// value, only the extension puts a zero byte before the one that ends the name.
std::string TranslateSetXattr(std::string_view request) {
  constexpr size_t kExtensionOffset = sizeof(fuse_in_header) + FUSE_COMPAT_SETXATTR_IN_SIZE;
  std::string message(request);
  auto* const arguments = reinterpret_cast<fuse_setxattr_in*>(&message[sizeof(fuse_in_header)]);
  if (message.find('\0', kExtensionOffset) + 1 == message.size() - arguments->size) return message;
  if ((arguments->setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) == 0) arguments->flags |= kKeepsSetgidXattrFlag;
  message.erase(kExtensionOffset, sizeof(fuse_setxattr_in) - FUSE_COMPAT_SETXATTR_IN_SIZE);
  reinterpret_cast<fuse_in_header*>(message.data())->len = message.size();
  return message;
}

}  // namespace rowan
