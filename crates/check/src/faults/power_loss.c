/* An LD_PRELOAD library that records how to undo every write that has not been synced.
 *
 * Before a regular file is changed, the bytes that the change overwrites and the file's size are
 * appended to $UNDO_DIRECTORY/<inode>. A completed fsync or fdatasync cancels the records that
 * preceded its start. After SIGKILL, power_loss.rs applies the remaining records in reverse.
 * Creations, renames and removals are treated as durable at once. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

/* Lengthens the time for which written data is not durable, as on a slow disk. */
#define SYNC_DELAY_US 2000

/* A change record is followed by `length` old bytes. A sync record has `old_size` SYNC_RECORD,
 * and `offset` is the length of the undo file when the sync started. */
struct record { uint64_t old_size, offset, length; };
#define SYNC_RECORD UINT64_MAX

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

/* Returns the undo file of `fd` with the mutex held, or -1 if `fd` is not a data file. */
static int lock_undo_file(int fd, struct stat *file) {
  const char *directory = getenv("UNDO_DIRECTORY");
  if (fd <= STDERR_FILENO || !directory || fstat(fd, file) || !S_ISREG(file->st_mode)) return -1;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%llu", directory, (unsigned long long)file->st_ino);
  pthread_mutex_lock(&mutex);
  int undo = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (undo < 0 || fstat(fd, file)) abort();
  return undo;
}

static void unlock_undo_file(int undo) {
  if (undo < 0) return;
  close(undo);
  pthread_mutex_unlock(&mutex);
}

static void append_record(int undo, struct record record, void *old_bytes) {
  struct iovec parts[] = {{&record, sizeof record}, {old_bytes, record.length}};
  if (syscall(SYS_writev, undo, parts, 2) != (long)(sizeof record + record.length)) abort();
}

/* Records a change of `length` bytes at `offset`, or at the file position if that is negative.
 * The caller makes the change and then passes the result to unlock_undo_file. */
static int begin_change(int fd, off_t offset, size_t length) {
  struct stat file;
  int undo = lock_undo_file(fd, &file);
  if (undo < 0) return -1;
  if (offset < 0) offset = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
  size_t remaining = offset < file.st_size ? file.st_size - offset : 0;
  struct record record = {file.st_size, offset, length < remaining ? length : remaining};
  void *old_bytes = malloc(record.length + 1);
  if (record.length) {
    char path[64];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int reader = open(path, O_RDONLY | O_CLOEXEC);
    if (pread(reader, old_bytes, record.length, offset) != (ssize_t)record.length) abort();
    close(reader);
  }
  append_record(undo, record, old_bytes);
  free(old_bytes);
  return undo;
}

#define RETURN_CHANGE(fd, offset, length, ...) \
  int undo = begin_change(fd, offset, length); \
  long result = syscall(__VA_ARGS__);          \
  unlock_undo_file(undo);                      \
  return result

ssize_t write(int fd, const void *bytes, size_t length) {
  RETURN_CHANGE(fd, -1, length, SYS_write, fd, bytes, length);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
  RETURN_CHANGE(fd, offset, length, SYS_pwrite64, fd, bytes, length, offset);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  size_t length = 0;
  for (int index = 0; index < count; index++) length += parts[index].iov_len;
  RETURN_CHANGE(fd, -1, length, SYS_writev, fd, parts, count);
}

int ftruncate64(int fd, off64_t size) { RETURN_CHANGE(fd, size, SIZE_MAX, SYS_ftruncate, fd, size); }

static int sync_file(long system_call, int fd) {
  struct stat file;
  int undo = lock_undo_file(fd, &file);
  if (undo < 0) return syscall(system_call, fd);
  off_t covered_length = lseek(undo, 0, SEEK_END);
  pthread_mutex_unlock(&mutex);
  usleep(SYNC_DELAY_US);
  int result = syscall(system_call, fd);
  pthread_mutex_lock(&mutex);
  if (result == 0) append_record(undo, (struct record){SYNC_RECORD, covered_length, 0}, NULL);
  unlock_undo_file(undo);
  return result;
}

int fsync(int fd) { return sync_file(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_file(SYS_fdatasync, fd); }
