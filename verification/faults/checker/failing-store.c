/* Preloaded into Tessera's processes, it lets each directory D in $CHECK_STORE fail.
 *
 * D.down   while it exists, nothing in D can be opened
 * D.slow   while it exists, each file in D takes two seconds to open
 * D.steps  if it exists, it gets one byte for each rename or removal in D
 * D.error  while it exists, these steps fail, once D.steps is longer than it
 * D.stall  likewise, but they wait
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

/* The length of that file of the directory that holds the path, or -1. Its name is left in name. */
static off_t length(const char *path, const char *suffix, char name[PATH_MAX]) {
  const char *store = getenv("CHECK_STORE");
  if (!store || strncmp(path, store, strlen(store))) return -1;
  const char *end = strchr(path + strlen(store), '/');
  if (!end) return -1;
  snprintf(name, PATH_MAX, "%.*s.%s", (int)(end - path), path, suffix);
  struct stat file;
  return stat(name, &file) ? -1 : file.st_size;
}

static int step_fails(const char *path) {
  char name[PATH_MAX];
  off_t earlier = length(path, "steps", name), allowed;
  if (earlier < 0 || truncate(name, earlier + 1)) return 0;
  while ((allowed = length(path, "stall", name)) >= 0 && earlier >= allowed) usleep(10000);
  allowed = length(path, "error", name);
  errno = EIO;
  return allowed >= 0 && earlier >= allowed;
}

int rename(const char *from, const char *to) {
  return step_fails(to) ? -1 : REAL(rename)(from, to);
}

int unlink(const char *path) { return step_fails(path) ? -1 : REAL(unlink)(path); }

int rmdir(const char *path) { return step_fails(path) ? -1 : REAL(rmdir)(path); }

int open64(const char *path, int flags, ...) {
  char name[PATH_MAX];
  if (length(path, "down", name) >= 0) {
    errno = EIO;
    return -1;
  }
  if (length(path, "slow", name) >= 0) sleep(2);
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  return REAL(open64)(path, flags, mode);
}
