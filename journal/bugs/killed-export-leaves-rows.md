# Bug: a killed export or backup left its rows in a temporary directory

Found by the developer (a model) who listed the manual's limits. After SIGKILL, `tidegate-output-*.tmp` kept rows until the next export there, even those that a purge had removed since.

**Cause.** The unfinished file had a name.

**Fix.** It is an `O_TMPFILE`, which the kernel frees with the process. It gets a name in that directory only once it is complete and synchronized, just before the rename.

**What remains.** A kill during those last steps leaves the complete file. Without `O_TMPFILE`, as on NFS, the file still has a name throughout. `backup --resume` keeps its partial file on purpose.

**Cost.** One more `fsync` for each file.

**Test.** `unfinished_export_has_no_file_that_a_kill_could_leave`.
