"""C sources of libraries that tests load into a mount with LD_PRELOAD."""

# Imitates a kernel before Linux 5.14, which ignores the generation in a reply for an inode that it has cached.
OLD_KERNEL_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/fuse.h>
#include <string.h>
#include <sys/uio.h>
#include <sys/utsname.h>

int uname(struct utsname* system) {
  const int result = ((typeof(uname)*)dlsym(RTLD_NEXT, "uname"))(system);
  strcpy(system->release, "5.13.0");
  return result;
}

ssize_t writev(int descriptor, const struct iovec* parts, int part_count) {
  if (part_count == 2 && parts[0].iov_len == sizeof(struct fuse_out_header) &&
      parts[1].iov_len == sizeof(struct fuse_entry_out)) {
    ((struct fuse_entry_out*)parts[1].iov_base)->generation = 0;
  }
  return ((typeof(writev)*)dlsym(RTLD_NEXT, "writev"))(descriptor, parts, part_count);
}
"""
