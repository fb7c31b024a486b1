// An LD_PRELOAD library that records and fails the file system calls of the JDK and RocksDB below one directory.
// FileInterceptor.java controls it, and has the same enums. It skips the real syncs, because CrashModel.java simulates
// their effect. CrashModel also detects a modifying call that is missing here.
#undef _FORTIFY_SOURCE
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum call_kind { OPEN, STAT, LIST, BUFFERED_READ, DIRECT_READ, WRITE, TRUNCATE, SYNC, MKDIR, RENAME, LINK, UNLINK };

struct call {
    enum call_kind kind;
    // Null for a call on the descriptor.
    const char *path;
    int descriptor;
    // The offset of a write, the length of a truncation, the flags of an open, or the O_DIRECT flag of a sync.
    int64_t argument;
    // The bytes of a write, or the target path of a rename or a link.
    const void *data;
};

// Held during each intercepted call, so that the trace has the order of the effects.
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t fault_changed = PTHREAD_COND_INITIALIZER;
static atomic_bool is_active;
static char root[PATH_MAX];
static const char *block_marker_path;
static int trace_descriptor = -1;
static atomic_long event_count;
static atomic_long injected_count;
static struct {
    int kind_mask;
    char path_part[PATH_MAX];
    long skip_count;
    long failure_count;
    // With 0, the calls block until the fault is replaced.
    int error_number;
} fault;

// An empty root_path ends the interception, and an empty trace_path records nothing.
void interceptor_configure(const char *root_path, const char *trace_path) {
    pthread_mutex_lock(&mutex);
    if (trace_descriptor >= 0) close(trace_descriptor);
    trace_descriptor = *trace_path ? openat(AT_FDCWD, trace_path, O_WRONLY | O_CREAT | O_TRUNC, 0600) : -1;
    snprintf(root, sizeof root, "%s", root_path);
    event_count = 0;
    is_active = *root_path;
    pthread_mutex_unlock(&mutex);
}

// A test of another process sets both variables. Changes below the root then block while the marker file exists.
__attribute__((constructor)) static void configure_from_environment(void) {
    block_marker_path = getenv("INTERCEPTOR_BLOCK_MARKER");
    if (block_marker_path) interceptor_configure(getenv("INTERCEPTOR_ROOT"), "");
}

// Returns the number of calls that the previous fault affected.
long interceptor_set_fault(int kind_mask, const char *path_part, long skip_count, long failure_count, int error_number) {
    pthread_mutex_lock(&mutex);
    fault.kind_mask = kind_mask;
    snprintf(fault.path_part, sizeof fault.path_part, "%s", path_part);
    fault.skip_count = skip_count;
    fault.failure_count = failure_count;
    fault.error_number = error_number;
    long previous_count = atomic_exchange(&injected_count, 0);
    pthread_cond_broadcast(&fault_changed);
    pthread_mutex_unlock(&mutex);
    return previous_count;
}

long interceptor_get_event_count(void) { return event_count; }

static void record_call(const struct call *call, long result) {
    struct stat status = {0};
    fstatat(call->path ? AT_FDCWD : call->descriptor, call->path ? call->path : "", &status, AT_EMPTY_PATH);
    size_t path_bytes = call->path ? strlen(call->path) : 0;
    size_t data_bytes = call->kind == WRITE ? (size_t)result : call->data ? strlen(call->data) : 0;
    int64_t header[] = {call->kind, result >= 0, status.st_ino, call->argument, path_bytes, data_bytes};
    struct iovec parts[] = {{header, sizeof header}, {(void *)call->path, path_bytes}, {(void *)call->data, data_bytes}};
    if (writev(trace_descriptor, parts, 3) != (ssize_t)(sizeof header + path_bytes + data_bytes)) abort();
    event_count++;
}

// Returns -1 for a call outside the root. Otherwise it keeps the mutex, and returns the error to inject, or 0.
static int begin_call(const struct call *call) {
    if (!is_active) return -1;
    char resolved_path[PATH_MAX] = {0};
    if (!call->path) {
        char link_path[40];
        snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", call->descriptor);
        if (readlink(link_path, resolved_path, sizeof resolved_path - 1) < 0) return -1;
    }
    const char *path = call->path ? call->path : resolved_path;
    pthread_mutex_lock(&mutex);
    if (!is_active || strncmp(path, root, strlen(root)) != 0) {
        pthread_mutex_unlock(&mutex);
        return -1;
    }
    while (block_marker_path && call->kind >= WRITE && faccessat(AT_FDCWD, block_marker_path, F_OK, 0) == 0) {
        pthread_mutex_unlock(&mutex);
        usleep(10000);
        pthread_mutex_lock(&mutex);
    }
    while ((fault.kind_mask >> call->kind & 1) && strstr(path, fault.path_part)) {
        if (fault.error_number == 0) {
            pthread_cond_wait(&fault_changed, &mutex);
        } else if (fault.skip_count-- > 0 || injected_count == fault.failure_count) {
            return 0;
        } else {
            injected_count++;
            return fault.error_number;
        }
    }
    return 0;
}

static void end_call(const struct call *call, long result, int error_number) {
    bool is_change = call->kind >= WRITE || (call->kind == OPEN && (call->argument & (O_CREAT | O_TRUNC)));
    if (trace_descriptor >= 0 && is_change && (result >= 0 || call->kind == SYNC)) record_call(call, result);
    pthread_mutex_unlock(&mutex);
    errno = error_number;
}

// The body of an intercepted function. The variable arguments initialize its struct call.
#define INTERCEPT(real_call, failure_result, ...)                                   \
    struct call call = {__VA_ARGS__};                                               \
    int error_number = begin_call(&call);                                           \
    if (error_number < 0) return real_call;                                         \
    __typeof__(real_call) result = error_number ? failure_result : real_call;       \
    end_call(&call, (long)result, error_number ? error_number : errno);             \
    return result

// Declares `next`, the C library's version of a function.
#define FIND_NEXT(name)                    \
    static __typeof__(name) *_Atomic next; \
    if (!next) next = dlsym(RTLD_NEXT, #name)

#define ALIAS(name) __attribute__((alias(#name)))

static enum call_kind get_read_kind(int descriptor) {
    return is_active && (fcntl(descriptor, F_GETFL) & O_DIRECT) ? DIRECT_READ : BUFFERED_READ;
}

static int64_t get_write_offset(int descriptor) {
    return is_active ? lseek(descriptor, 0, (fcntl(descriptor, F_GETFL) & O_APPEND) ? SEEK_END : SEEK_CUR) : 0;
}

int open(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    INTERCEPT(openat(AT_FDCWD, path, flags, mode), -1, OPEN, path, .argument = flags);
}
int open64(const char *path, int flags, ...) ALIAS(open);

int access(const char *path, int mode) { INTERCEPT(faccessat(AT_FDCWD, path, mode, 0), -1, STAT, path); }

// The JDK and RocksDB are linked against a C library in which stat has this name.
int __xstat(int version, const char *path, struct stat *status) {
    INTERCEPT(fstatat(AT_FDCWD, path, status, 0), -1, STAT, path);
}

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *status) {
    INTERCEPT(syscall(SYS_statx, directory, path, flags, mask, status), -1, STAT, path);
}

DIR *opendir(const char *path) {
    FIND_NEXT(opendir);
    INTERCEPT(next(path), NULL, LIST, path);
}

struct dirent64 *readdir64(DIR *directory) {
    FIND_NEXT(readdir64);
    INTERCEPT(next(directory), NULL, LIST, NULL, dirfd(directory));
}

ssize_t read(int descriptor, void *buffer, size_t count) {
    INTERCEPT(syscall(SYS_read, descriptor, buffer, count), -1, get_read_kind(descriptor), NULL, descriptor);
}

ssize_t pread(int descriptor, void *buffer, size_t count, off_t offset) {
    INTERCEPT(syscall(SYS_pread64, descriptor, buffer, count, offset), -1, get_read_kind(descriptor), NULL, descriptor);
}
ssize_t pread64(int descriptor, void *buffer, size_t count, off_t offset) ALIAS(pread);

#undef fread_unlocked
size_t fread_unlocked(void *buffer, size_t size, size_t count, FILE *file) {
    INTERCEPT(fread(buffer, size, count, file), 0, BUFFERED_READ, NULL, fileno(file));
}

ssize_t write(int descriptor, const void *buffer, size_t count) {
    int64_t offset = get_write_offset(descriptor);
    INTERCEPT(syscall(SYS_write, descriptor, buffer, count), -1, WRITE, NULL, descriptor, offset, buffer);
}

ssize_t pwrite(int descriptor, const void *buffer, size_t count, off_t offset) {
    INTERCEPT(syscall(SYS_pwrite64, descriptor, buffer, count, offset), -1, WRITE, NULL, descriptor, offset, buffer);
}
ssize_t pwrite64(int descriptor, const void *buffer, size_t count, off_t offset) ALIAS(pwrite);

int ftruncate(int descriptor, off_t length) {
    INTERCEPT(syscall(SYS_ftruncate, descriptor, length), -1, TRUNCATE, NULL, descriptor, length);
}
int ftruncate64(int descriptor, off_t length) ALIAS(ftruncate);

int fsync(int descriptor) {
    int direct_flag = fcntl(descriptor, F_GETFL) & O_DIRECT;
    INTERCEPT(error_number < 0 ? syscall(SYS_fsync, descriptor) : 0, -1, SYNC, NULL, descriptor, direct_flag);
}
int fdatasync(int descriptor) ALIAS(fsync);

int mkdir(const char *path, mode_t mode) { INTERCEPT(mkdirat(AT_FDCWD, path, mode), -1, MKDIR, path); }

int rename(const char *source, const char *target) {
    INTERCEPT(renameat(AT_FDCWD, source, AT_FDCWD, target), -1, RENAME, source, .data = target);
}

int link(const char *source, const char *target) {
    INTERCEPT(linkat(AT_FDCWD, source, AT_FDCWD, target, 0), -1, LINK, source, .data = target);
}

int unlink(const char *path) { INTERCEPT(unlinkat(AT_FDCWD, path, 0), -1, UNLINK, path); }

int rmdir(const char *path) { INTERCEPT(unlinkat(AT_FDCWD, path, AT_REMOVEDIR), -1, UNLINK, path); }

// RocksDB sleeps for one second after a failed flush or compaction, which would dominate the duration of the tests.
int usleep(useconds_t micros) {
    FIND_NEXT(usleep);
    return next(is_active && micros == 1000000 ? 1000 : micros);
}

static atomic_bool is_free_space_hidden;

void interceptor_hide_free_space(int is_hidden) { is_free_space_hidden = is_hidden; }

int statvfs(const char *path, struct statvfs *status) {
    FIND_NEXT(statvfs);
    int result = next(path, status);
    if (is_free_space_hidden) status->f_bfree = status->f_bavail = 0;
    return result;
}

int statvfs64(const char *path, struct statvfs64 *status) { return statvfs(path, (struct statvfs *)status); }

// Shifts the readings of the wall clock, but not the kernel's timers. A wait that begins with a positive offset therefore
// lasts that much longer, as it does when the clock steps back.
static atomic_long clock_offset_seconds;

void interceptor_set_clock_offset(long offset_seconds) { clock_offset_seconds = offset_seconds; }

int clock_gettime(clockid_t clock_id, struct timespec *value) {
    FIND_NEXT(clock_gettime);
    int result = next(clock_id, value);
    if (result == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += clock_offset_seconds;
    return result;
}

int gettimeofday(struct timeval *value, void *zone) {
    struct timespec now;
    int result = clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(value, &now);
    return result;
}
