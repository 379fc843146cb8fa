// Blocks each open of a file below $STALLED_DIRECTORY while the file $STALL_FLAG_PATH exists.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = flags & O_CREAT ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    const char *directory = getenv("STALLED_DIRECTORY");
    if (strncmp(path, directory, strlen(directory)) == 0) {
        while (access(getenv("STALL_FLAG_PATH"), F_OK) == 0) usleep(10000);
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
