# Bug: `backup -` wrote a file named `-`

Status: fixed

Found in a trial of release 0.3.0 (by a model). The command exited with 0, so `backup - | UPLOADER` stored an empty backup.
`restore /dev/stdin` called a valid backup corrupt, and `backup` and `export` refused named pipes.

**Cause.** Only the JSON Lines code knew `-`. The file writer always renamed a temporary file, the reader compared its offset with the
file's size, and `restore` opened its path twice.

**Fix.** `crates/transfer/src/stream.rs` decides for all four commands what a stream is. The backup format is unchanged.

- `restore` reads a stream once. Its rows go to staging collections, and the commit follows the last checksum, so a truncated stream
  changes nothing. A thread does the reading, or a stalled stream would block signals and the keepalives of the staging collections.
- JSON Lines has no end marker, and a failed export ended between two rows, so `export - | import -` exited with 0. The export now
  withholds the last `}` until it succeeds. `import` does not skip such a line.
- After `2>&1` the summary became part of the output. It is left out then.
- `eprintln!` aborted a command whose standard error was a closed pipe, even after it had succeeded.

**Not done.** `import` could refuse a truncated stream before its first write only by copying the stream to disk, which takes over a terabyte at
200M × 768. It saves only complete rows and is safe to repeat, so it keeps streaming.

**Test.** `crates/cli/tests/commands/transfer/streams.rs`, whose tests all fail with the binary of 0.3.0.
