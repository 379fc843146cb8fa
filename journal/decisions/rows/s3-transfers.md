# S3 requests are retried by the command, and a completion is checked against the object

A backup at the real size is about 600 GB, and its restore sends 150,000 requests over many hours. An independent tester of release 0.4.0 (a model) ran both against a mock with faults:

| Fault | Release 0.4.0 |
|---|---|
| `503 SlowDown` for 20 s | The command failed after 2 to 10 s: the library's ten delays add up to 3.3 s. |
| One unanswered request | It blocked for 900 s, and then failed, because the library retries only for 180 s. |
| Two overlapping backups to one key | Both succeeded. The older one replaced the newer, whose increments became useless. |
| A store that requires equal parts | Every backup over 17 MB failed, with a message about another cause. |
| A restore of 20 increments | It took 700 MiB, since each had a runtime and six ranges in memory. |

Tests for the same kinds found three more. A completion whose response was lost was reported as an aborted upload, and `--resume` then uploaded everything again.
A complete backup was reported as failed if its state could not be deleted. SIGTERM did not end a wait for S3.

**Retries.** A larger `RetryConfig` was the first idea. The library signs a request once for all its attempts, so it advises under 5 minutes, and it does not retry `400 RequestTimeout`.
The command now has one loop around whole calls, including the response's body, for 30 minutes. Meanwhile a restore keeps its staging collections alive, and a backup whose node has dropped the dump continues with a new segment.
Both passed an outage of 200 s. A backup used to end after 20 segments, which hours of such waits or a slow link could reach. Now only attempts that do not reduce the remaining rows count.

**Timeouts.** One value cannot suit a `HEAD` and a part of 320 MiB on an unknown link. A timeout between two bytes would, but `reqwest`'s read timeout includes the whole upload, and the library's request body cannot be observed.
So an attempt gets 20 s or four times the latency of the previous part or range, and twice as long after each timeout. A slow link wastes attempts only on its first parts.

**Completion.** It has `If-None-Match: *` unless `--overwrite` is given. `object_store` 0.14 offers that only for copies, so a second client has it as a default header.
A `HEAD` precedes it for stores that ignore the header, and a store that answers 501 gets the request without it. Those stores keep a race of one request.
After a failed attempt, the command compares the object's size and last 8 bytes, which hold the checksum of the whole backup, with its own. An id in the object's metadata would not tell apart two commands that continue one upload,
and the size alone is often equal for two backups. If neither the response nor the object decides, the message says that the outcome is unknown.

**Parts.** Their size must be chosen before the first row, and the header has only row counts.

| Option | Why not |
|---|---|
| 320 MiB always | A backup of 1 GB would take 1 GB of memory, and save its first state late. |
| From a sample of the first rows | Rows leave by collection and in commit order. A wrong estimate fails hours later. |
| Growing parts, as before | Cloudflare R2 refuses them. |

The size assumes that every row has the largest allowed size and is sent twice, within 8 and 320 MiB. From about 24 million rows it is therefore 320 MiB, and three parts in memory take 960 MiB.
A backup of 26 million rows (2 GB) to a mock that held each part for 12 s had a peak of 994 MiB.
Parts no longer end with a message, so the state of `--resume` is saved right after a part has filled, and includes the rest of that message.

**Restore.** It reads each header with one range, closes the download, and reopens it in its turn. A header that has changed meanwhile stops the restore. The 20 backups now take 137 MiB.

**Not done.** A restore that is killed, or loses S3 for over 30 minutes, starts again. Resuming it needs staging collections that outlive their command.

**Tests.** `crates/cli/tests/commands/transfer/s3_faults.rs`. Real S3 and R2 were not run.
