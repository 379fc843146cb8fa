/* Fails each read of the file $EIO_PATH that includes the byte at $EIO_OFFSET with EIO. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is_unreadable(int descriptor, size_t length, off64_t offset) {
    off64_t error_offset = atoll(getenv("EIO_OFFSET"));
    struct stat actual, expected;
    return offset <= error_offset && error_offset < offset + (off64_t)length &&
           fstat(descriptor, &actual) == 0 && stat(getenv("EIO_PATH"), &expected) == 0 &&
           actual.st_dev == expected.st_dev && actual.st_ino == expected.st_ino;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    if (!is_unreadable(descriptor, length, offset))
        return syscall(SYS_pread64, descriptor, buffer, length, offset);
    errno = EIO;
    return -1;
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    if (!is_unreadable(descriptor, length, lseek64(descriptor, 0, SEEK_CUR)))
        return syscall(SYS_read, descriptor, buffer, length);
    errno = EIO;
    return -1;
}
