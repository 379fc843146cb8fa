/* Replaces fsync and fdatasync with a wait of 20 ms, and appends its start and end, in seconds of the
 * monotonic clock, to the file $SYNC_LOG_PATH. Nothing is flushed, so the disk's speed has no effect. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double read_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int simulate_sync(void) {
    double start_time = read_seconds();
    usleep(20000);
    int log = open(getenv("SYNC_LOG_PATH"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    dprintf(log, "%f %f\n", start_time, read_seconds());
    return close(log);
}

int fsync(int descriptor) { return simulate_sync(); }
int fdatasync(int descriptor) { return simulate_sync(); }
