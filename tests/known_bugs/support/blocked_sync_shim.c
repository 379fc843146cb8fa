/* Blocks fsync and fdatasync while the file $BLOCKED_SYNC_PATH exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run_sync(long syscall_number, int descriptor) {
    while (access(getenv("BLOCKED_SYNC_PATH"), F_OK) == 0)
        usleep(20000);
    return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
