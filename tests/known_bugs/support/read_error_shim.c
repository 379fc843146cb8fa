/* Fails each pread64 of the file $EIO_PATH that includes the byte at $EIO_OFFSET with EIO. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    off64_t error_offset = atoll(getenv("EIO_OFFSET"));
    struct stat actual, expected;
    if (offset <= error_offset && error_offset < offset + (off64_t)length &&
        fstat(descriptor, &actual) == 0 && stat(getenv("EIO_PATH"), &expected) == 0 &&
        actual.st_dev == expected.st_dev && actual.st_ino == expected.st_ino) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
