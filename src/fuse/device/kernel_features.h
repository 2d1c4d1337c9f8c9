// The parts of the FUSE protocol that are newer than libfuse 3.14: the flags of INIT, and requests that are rewritten
// for it. The flags are read from the kernel's own message, because distributions backport features.
#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace rowan {

// Enough for kMaxIoBytes in one unaligned buffer, and for 1 MiB in IOV_MAX segments.
inline constexpr uint16_t kMaxRequestPages = 2304;

class KernelFeatures {
 public:
  KernelFeatures() = default;
  // `init_request` is the whole message.
  explicit KernelFeatures(std::string_view init_request);

  // Adds the offered flags that libfuse cannot express.
  void CompleteInitReply(fuse_init_out& reply, unsigned page_limit) const;

  bool HasInterruptBit() const { return minor_version_ >= 28; }
  // Whether ENOSYS in reply to OPENDIR means that directories need no opening (Linux 5.1), and is not an error.
  bool CanOmitOpenDirectory() const { return (flags_ & FUSE_NO_OPENDIR_SUPPORT) != 0; }
  // Whether a handle that bypasses the page cache can be mapped with MAP_SHARED (Linux 6.6).
  bool AllowsSharedMappings() const;
  // Whether the kernel sends SYNCFS for a mount of any type that root has made outside a user namespace.
  bool OffersSyncRequests() const;
  // The kernel splits a call whose buffers touch more pages. `page_limit` is its fs.fuse.max_pages_limit.
  unsigned GetRequestPageCount(unsigned page_limit) const;

 private:
  uint32_t minor_version_ = 0;
  uint64_t flags_ = 0;
};

// Removes the offer that AllowsSharedMappings reports from the whole message `init_request`.
void RemoveSharedMappingOffer(std::span<char> init_request);

// From protocol 7.28 (Linux 4.20) on, an INTERRUPT has the id of its request, plus this bit.
inline constexpr uint64_t kInterruptBit = 1;
bool ExpectsReply(uint32_t opcode);

// The name under which a CREATE handler receives O_TMPFILE.
inline constexpr std::string_view kTemporaryFileName = "/";
// Replaces the opcodes that libfuse 3.14 does not know. TMPFILE becomes CREATE, which has the same layout. SYNCFS
// becomes BMAP, with undefined arguments: the kernel sends a real BMAP only for a mount of a block device.
void TranslateRequest(std::span<char> request);

// Among the flags of a SETXATTR handler: the kernel has found that an access ACL need not clear the setgid bit. It says
// so only with FUSE_SETXATTR_EXT (Linux 5.13).
inline constexpr int kKeepsSetgidXattrFlag = 1 << 30;
// Returns a copy of the SETXATTR `request` without the fields of FUSE_SETXATTR_EXT, which libfuse 3.14 does not know.
std::string TranslateSetXattr(std::string_view request);

}  // namespace rowan
