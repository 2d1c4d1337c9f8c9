// A preloaded library that shows a process, and its children, the interfaces of Linux 4.18. It needs root.
// Each read of /proc/TID/syscall that has waited for an execve appends a line to the file BLOCKED_READS_PATH.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/fuse.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#define CALL_NEXT(name, ...) ((typeof(name)*)dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

// On all architectures, the calls that came after 4.18 have numbers from that of pidfd_send_signal on.
__attribute__((constructor)) static void refuse_newer_calls(void) {
  struct sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, SYS_pidfd_send_signal, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const struct sock_fprog program = {sizeof(instructions) / sizeof(*instructions), instructions};
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) abort();
}

int uname(struct utsname* system) {
  const int result = syscall(SYS_uname, system);
  strcpy(system->release, "4.18.0");
  return result;
}

FILE* fopen64(const char* path, const char* mode) {
  return CALL_NEXT(fopen64, strstr(path, "max_pages_limit") != NULL ? "" : path, mode);
}

// It does not report errors of write-back.
int syncfs(int descriptor) {
  syscall(SYS_syncfs, descriptor);
  return 0;
}

static int is_in_execve(int thread_id) {
  char path[64], text[16] = {0};
  snprintf(path, sizeof(path), "/proc/%d/syscall", thread_id);
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  syscall(SYS_read, descriptor, text, sizeof(text) - 1);
  close(descriptor);
  return atoi(text) == SYS_execve;
}

// /proc/TID/syscall and /proc/TID/stack need cred_guard_mutex, which execve holds.
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char link[64], path[64] = {0}, name[16];
  int thread_id = 0;
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && sscanf(path, "/proc/%d/%15s", &thread_id, name) == 2 &&
      (strcmp(name, "syscall") == 0 || strcmp(name, "stack") == 0) && is_in_execve(thread_id)) {
    if (strcmp(name, "syscall") == 0) {
      FILE* const log = fopen(BLOCKED_READS_PATH, "a");
      fprintf(log, "%s\n", path);
      fclose(log);
    }
    while (is_in_execve(thread_id)) usleep(1000);
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

static int is_fuse_device(int descriptor) {
  struct stat status;
  return fstat(descriptor, &status) == 0 && status.st_rdev == makedev(10, 229);
}

static _Atomic uint64_t last_opendir_id;

// INIT offers protocol 7.27, whose last flag is FUSE_ABORT_ERROR.
ssize_t read(int descriptor, void* buffer, size_t size) {
  const ssize_t length = syscall(SYS_read, descriptor, buffer, size);
  struct fuse_in_header* const header = buffer;
  if (length <= 0 || !is_fuse_device(descriptor)) return length;
  if (header->opcode == FUSE_OPENDIR) last_opendir_id = header->unique;
  if (header->opcode == FUSE_INIT) {
    struct fuse_init_in* const offer = (struct fuse_init_in*)(header + 1);
    offer->minor = 27;
    offer->flags &= 2 * FUSE_ABORT_ERROR - 1;
    offer->flags2 = 0;
  }
  return length;
}

// ENOSYS in reply to OPENDIR fails the call, as any other error does.
ssize_t writev(int descriptor, const struct iovec* parts, int part_count) {
  if (is_fuse_device(descriptor)) {
    struct fuse_out_header* const header = parts[0].iov_base;
    if (header->unique == last_opendir_id && header->error == -ENOSYS) header->error = -EOPNOTSUPP;
  }
  return syscall(SYS_writev, descriptor, parts, part_count);
}
