// The calls of `release exec` to a release mount, on the directory releases/N. A mount of version 0.4 knows only the
// first, and fails the others with ENOTTY.
#pragma once

#include <sys/ioctl.h>

#include <array>
#include <cstdint>

namespace rowan {

// Pins that release for the calling process and its descendants, and returns the mount's job tag.
inline constexpr unsigned kPinReleaseIoctl = _IO('r', 0xa1);

// Returns 1 if the mount runs in the mount namespace with this inode number, and otherwise 0.
inline constexpr unsigned kCompareNamespaceIoctl = _IOW('r', 0xb1, uint64_t);

// Ends with a null byte.
using JobNameBuffer = std::array<char, 256>;
// Names the job that the calling process has pinned.
inline constexpr unsigned kNameJobIoctl = _IOW('r', 0xb2, JobNameBuffer);

}  // namespace rowan
