// Preloaded into gateways and servers, so that every machine passes for the one host on which a release's bytes
// were made. On any other, a gateway rightly voids its shared memory, and a server takes its drives for duplicates.
//
// Paths are relative to the cluster's folder, in which `holdfast local` starts its processes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#define NEXT(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static int begins(const char *path, const char *prefix) {
    return path && strncmp(path, prefix, strlen(prefix)) == 0;
}

// The files in host/proc stand in for those of /proc: the boot id, and the guests' processes.
int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    char own[PATH_MAX];
    // A guest's main thread has the same number and files as its process.
    const char *thread = path ? strstr(path, "/task/") : NULL;
    snprintf(own, sizeof own, "host%s%s", thread ? "/proc" : "", thread ? thread + strlen("/task") : path);
    int is_own = begins(path, "/proc/") && access(own, F_OK) == 0;
    return NEXT(open64)(is_own ? own : path, flags, mode);
}

// The shared memory is always on the same device, and at the same path. A drive is always the same file.
int statx(int dir, const char *path, int flags, unsigned mask, struct statx *found) {
    int outcome = NEXT(statx)(dir, path, flags, mask, found);
    if (outcome == 0 && begins(path, "memory/")) found->stx_dev_major = found->stx_dev_minor = 0;
    if (outcome == 0 && path && fnmatch("*/drives/*.img", path, 0) == 0) {
        found->stx_dev_major = found->stx_dev_minor = found->stx_ino = 0;
        found->stx_btime = (struct statx_timestamp){0};
        for (const char *at = strrchr(path, '/'); *at; at++) found->stx_ino = found->stx_ino * 131 + *at;
    }
    return outcome;
}

char *realpath(const char *path, char *resolved) {
    return begins(path, "memory/") && !resolved ? strdup(path) : NEXT(realpath)(path, resolved);
}

// While host/caller holds a pid, whoever connects is that process.
int getsockopt(int socket, int level, int name, void *value, socklen_t *length) {
    int outcome = NEXT(getsockopt)(socket, level, name, value, length);
    FILE *caller = level == SOL_SOCKET && name == SO_PEERCRED ? fopen("host/caller", "re") : NULL;
    if (caller) {
        if (fscanf(caller, "%d", &((struct ucred *)value)->pid) != 1) abort();
        fclose(caller);
    }
    return outcome;
}
