/* Preloaded into the controllers. While $HUNG_DISK is a link to a folder, no sync below that folder returns. */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int hangs(int fd) {
  char folder[PATH_MAX], link[40], file[PATH_MAX];
  ssize_t length = readlink(getenv("HUNG_DISK"), folder, sizeof folder);
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return length > 0 && readlink(link, file, sizeof file) >= length && memcmp(file, folder, length) == 0;
}

static int sync_when_well(long call, int fd) {
  while (hangs(fd)) usleep(10000);
  return syscall(call, fd);
}

int fsync(int fd) { return sync_when_well(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_when_well(SYS_fdatasync, fd); }
