// A preloaded library that shows a process the version of Linux 6.12, and its pidfds, which have no exit status.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/ioctl.h>
#include <linux/netlink.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#define PIDFS_IOCTL_MAGIC 0xFF

int uname(struct utsname* system) {
  const int result = syscall(SYS_uname, system);
  strcpy(system->release, "6.12.0");
  return result;
}

int ioctl(int descriptor, unsigned long request, void* argument) {
  if (_IOC_TYPE(request) != PIDFS_IOCTL_MAGIC) return syscall(SYS_ioctl, descriptor, request, argument);
  errno = ENOTTY;
  return -1;
}

#ifdef REFUSES_CONNECTOR
int socket(int domain, int type, int protocol) {
  if (domain != AF_NETLINK || protocol != NETLINK_CONNECTOR) return syscall(SYS_socket, domain, type, protocol);
  errno = EPROTONOSUPPORT;
  return -1;
}
#endif
