// A preloaded library that delays each sync by SLOW_SYNC_MILLIS while the file named by SLOW_SYNC_MARKER exists.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run_delayed_sync(long syscall_number, int descriptor) {
    const char *marker_path = getenv("SLOW_SYNC_MARKER");
    if (marker_path && access(marker_path, F_OK) == 0) usleep(1000 * atoi(getenv("SLOW_SYNC_MILLIS")));
    return (int)syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_delayed_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_delayed_sync(SYS_fdatasync, descriptor); }
