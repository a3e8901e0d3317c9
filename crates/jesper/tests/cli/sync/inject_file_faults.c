// A library for LD_PRELOAD. The call named by FAULT_CALL, on a path that matches FAULT_PATH_PATTERN,
// fails with EIO (fsync, close), or is followed by a write to the file's first byte (read).

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// Also stores the path of `descriptor` in `path`.
static int is_selected(const char *call, int descriptor, char path[PATH_MAX]) {
    char link[64];
    if (strcmp(call, getenv("FAULT_CALL")) != 0) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    path[length < 0 ? 0 : length] = 0;
    return fnmatch(getenv("FAULT_PATH_PATTERN"), path, 0) == 0;
}

static int run_call(const char *call, long number, int descriptor) {
    char path[PATH_MAX];
    int should_fail = is_selected(call, descriptor, path);
    int result = syscall(number, descriptor);
    if (should_fail) errno = EIO;
    return should_fail ? -1 : result;
}

int fsync(int descriptor) { return run_call("fsync", SYS_fsync, descriptor); }

int close(int descriptor) { return run_call("close", SYS_close, descriptor); }

ssize_t read(int descriptor, void *buffer, size_t length) {
    char path[PATH_MAX];
    ssize_t result = syscall(SYS_read, descriptor, buffer, length);
    if (result > 0 && is_selected("read", descriptor, path)) {
        int writer = open(path, O_WRONLY);
        if (write(writer, "!", 1) != 1) abort();
        close(writer);
    }
    return result;
}
