# State transfer

## Problem

At 768 dimensions and 22,500 upserts a second, release 0.3.0 kept 7 s of log, so every restart needed a copy of all rows. That copy was fragile:

| Event | Effect | Cause |
|---|---|---|
| A reset connection, a change of leader, often a restart of the receiver | The download started from zero | Any error changed the source, and each replica names its files at random |
| 2 s without a report from the receiver | A second transfer | Its peers released the log |
| 30 s of verifying the receiver's own files | An error, and so a new source | Only requests for chunks renewed the source's lease |
| A power loss, or a purge on the source between two attempts | The installation failed at the end and removed everything | A file resumed at its length, without a check |
| A crash while the files were renamed into `rows/` | The next start removed those as obsolete | They had left the download, and no manifest named them |

The first two rows were measured, and the others found by reading.

## Resuming a copy of files

This transfer remains below cluster version 4. The rules for the log apply to both.

**An attempt resumes from the disk.** `log/download/offer` records the source and its checkpoint. Each attempt asks whether that
checkpoint is still leased, and otherwise takes the source's newest one, which shares most files. A reset, a pause and a crash thus take one path.
The question is a request for the empty chunk at the end of the manifest. It also renews the lease, and 0.3.0 answers it, so no message is new.

- A retry loop around each chunk would not cover a crash.
- A new offer for each attempt is simpler, but adds the files written meanwhile: an estimated 19% in the case `reset` below. It remains the fallback after 30 s,
  where those files replace a similar amount of log. A longer lease would delay the source's purge.

**A file gets its name once it is durable and verified.** A partial file is cut to its last intact frame. A purge keeps the CRC of each whole frame, so frames
from before and after an erasure fit together, and parts of one frame do not. The installation links the files into `rows/` and unlinks them from the download after its commit.

**The receiver waits for a failing source as long as the download has taken**, at most 10 minutes. That costs at most twice the better of waiting and
starting again. Only attempts that follow a request from the leader count, so a receiver that is itself cut off discards nothing. A damaged file ends the wait at once.
Each chunk counts for at most 1 s. A first version counted whole attempts, so after a pause of 45 s in a download of 1 s, the receiver waited 46 s for a dead source.

**The log grows only during an outage.** Each node keeps the retention before the last reported position of each member, within a limit for the member's state:

| Member | Additional log | A periodic purge waits |
|---|---|---|
| Live | 256 MiB plus twice the checkpoint | Yes |
| Silent during a transfer, for up to 15 minutes | The same, within half of the free disk | For a quarter of the deleted-data retention |
| Down, and the log still reaches its position | The checkpoint's size, within half of the free disk and 64 GiB. None with `--log-retention-mib`. | No |
| Down, and behind the log | None | No |

A fixed retention of tens of gigabytes would cost every healthy node that disk space, 200 bytes of memory an entry, and a read of each frame's header at every start.
Beyond the checkpoint's size, a transfer moves fewer bytes than a replay. The purge normally removes a segment within 0.64 of the retention, so a further quarter
still keeps the promise. A requested purge, and that of a low disk, wait for no silent member. The silences of one transfer add up:
in a first version each report restarted the wait, and a receiver in a crash loop kept a deleted row in its peers' logs for over twice the retention.

### Measurements

Three replicas of 200,000 × 768 under 2,800 overwrites a second, behind proxies of 32 MiB/s that count the bytes, with 8 MiB of retained log and a
deleted-data retention of 60 s. The fault comes after about 440 MB. These are single runs on an overloaded machine, and the new build was not a release build, so only bytes compare.

| Case | 0.3.0: downloaded, of the files | Now | The change that it shows |
|---|--:|--:|---|
| `reset`: one closed connection | 1,285 of 712 MB | 702 of 701 MB | The same source and offer |
| `pause`: SIGSTOP for 4 s | 925 of 704 MB, in two transfers | 706 of 706 MB | The log kept through silence |
| `kill`: SIGKILL, and a start after 4 s | Not measured | 706 of 703 MB | Both, and the saved offer |

With 60,000 rows, a new receiver resumed from a 0.3.0 source after a reset (273 of 273 MB), and a paused 0.3.0 receiver needed one transfer from new sources (242 of 242 MB).

At the defaults, after 700 MB of missed writes, 0.3.0 downloaded 1,068 MB and was ready in 12.8 s. Given enough log, it replayed that backlog in 11.5 s, which supports the
checkpoint's size as the limit. The new build downloads nothing. At opt-level 1 it was ready in 3.3 s on a quiet machine, and in 163 and 240 s on a saturated one. Indexing took 30 of the 39 CPU-seconds
of the quiet run, so it is the likely cause. A release build with these changes has not been timed.

## Fetching only the rows that differ

A resumable copy still moved all rows from one source, kept them beside the old ones on disk and in memory, reloaded the indexes, and was discarded by a change of source.
From cluster version 4 the receiver fetches a difference. `store/src/difference/mod.rs` has the protocol.

### How the rows enter the store

| Option | Assessment |
|---|---|
| Write the fetched rows as row files, and commit one manifest | The first design. It ties the transfer to the file format, which was being replaced by one with cells that are reused in place. |
| End all subscriptions, change the tables exclusively, and publish only the source's timestamp | Needs no order, but waits for every pin, reloads the vector index and rebuilds the attribute and text indexes: all in proportion to the rows |
| **Apply the rows in commit order, as ordinary batches** | Chosen. A missing version is newer than the receiver's timestamp, so every invariant of pins, checkpoints and the change stream holds, and the indexes see only the changed rows. |

The timestamps between the base and the source's then exist, with wrong rows. One bound in the pin registry hides them: no subscription can pin below it, which covers views, shard streams and audits.
The two readers that pin the latest state directly, the fallback of a view and a dump, test `Snapshot::is_complete`.

The price is that a lost *old* version cannot be inserted. Such a receiver clears its store, and applies a spool of all rows, of which it copies the equal ones from itself.

### Why no acknowledged write is lost

The first design let a receiver free rows before it had their successors. That needed a new Raft state that votes without rows, and two conditions on the logs of a quorum.
The spool avoids it. No row changes before the spool is complete and durable, and a file leaves it only when a checkpoint has its rows. So at every instant the disk determines a whole state:

| The checkpoint's log state | The state |
|---|---|
| The old one | The old rows and the log. The spool is only a download. |
| Tagged incomplete | The source's: a start, or a restart of Raft after a full disk, applies the rest of the spool before it opens the log |
| The source's | The source's |

The source's state is committed and newer than all that the receiver knows to be committed, and Raft keeps the entries after it. This is an ordinary snapshot installation, so any number of
transfers at once, followed by the loss of their source, reduce no replica's state. Damage to a needed spool file is damage to the disk: the node sets its files aside and rejoins as an empty one.
The cost is disk space for the changed rows, 350 GB after two hours at 200M rows. A receiver without it keeps its old state and waits.

No deleted row returns, because the result has exactly the listed rows. The checksum is compared twice: predicted from the list before any row is fetched, and computed before the last checkpoint.

### Smaller decisions

- **A fingerprint is SipHash of the id, keyed by the commit timestamp and the content checksum.** The checksum term has only 32 bits of content, and ids with equal XXH3 keys can be constructed.
- **Fetched rows verify themselves**, so a follower serves them from its latest state without a lease or a comparison of checksums. Only overwritten versions need the source's pin.
- **Each batch is sorted by timestamp.** The files of a resumed download overlap, and a first version only concatenated them. The attribute index finds a row's run by its commit timestamp, so it then removed rows from the wrong run. A history check of a debug build showed that as an arithmetic overflow; no wrong answer was seen.
- **A fetched file counts only under its final name.** A kill during its synchronization leaves it complete, and a first version then relied on it, although a power loss could still empty it.
- **The source writes no checkpoint.** It pins its memory, so the receiver replays less log afterwards, and a damaged row fails one request instead of a file.
- **Only deduplication entries after the base are sent.** The whole window is 120 MB at 30,000 writes/s.
- **Batch and checkpoint sizes follow the difference**: at least 16 batches and 4 checkpoints. That bounds the extra disk space of a small transfer, and lets small tests reach every state.
- **A new list repeats 8 bytes a row.** Checksums of key ranges would shrink it to the deleted rows, at another round trip for each page. Both sides would still scan all rows.

### Results

[The last section](#bytes-moved) has the bytes and the commands. The machine had a load average of 55 to 165 on 32 cores, so the times are only indications. Each is one run of a release build without LTO.

| Case | Share of the budget: 1.2 × the changed bytes plus 16 a row | Ready, s | Peak resident memory, MiB |
|---|--:|--:|--:|
| 200,000 × 768; 1%, 10%, 56% | 0.63, 0.82, 0.84 | 2.8, 2.2, 4.4 | 1,111, 1,181, 1,389 |
| The same at 16 MiB/s, with 1, 3 and 14 resets and a killed source | 0.97, 0.87, 0.86 | 2.8, 7.2, 29 | 1,109, 1,123, 1,408 |
| 3M × 64, all rows, 6M missed writes | 1.06 | 26.7 | 1,805 |

A changed row costs 90 bytes besides its content, because the list, the request and the record each name it. That is 3% at 768 dimensions, and exceeds the budget at 64. Delta-coded timestamps would save about 30.

A stop of 15 s under 6,000 writes/s on 100,000 × 768 needed only a replay. At a load average of about 35 it served after 2.1 s, with no failed request. At about 150 it took 9.0 and 5.2 s, and the worst windows failed 35% and 61% of the requests.
Under 30,000 writes/s the backlog exceeded the log that so few rows retain. The replica needed a transfer, and missed the target of 15 s; the run was not profiled. The backlog of 200M writes was not measured.

### Open

- A lease pins the source's rows and its peers keep the log, so a transfer that outlasts the deleted-data retention delays their purge. Fetched rows survive a new lease, so a purge could end old ones. It would have to leave time for a listing.
- Raft installs the spool as a snapshot, during which the receiver loses track of the leader and takes no entry.

### Shard copies

A copy already received its changed rows in commit order, but needed the changes during its snapshot from a ring of 256 MiB, which lasts 3 to 4 s at 768 dimensions. Listing 3M rows took 2.3 s,
in which 55 bytes a row are written, so a larger shard repeated its snapshot forever. While a copy catches up, the ring now keeps what it lacks within 64 further bytes for each stored row.
A first snapshot can outlast that, but each next one carries only the changes since, so the rounds shrink to a listing, which fits.

Copies share the fingerprints, the record encoding and the catalog difference with replicas. They keep their own listing by slot: in key order, each shard would examine the rows of all shards.
They need no spool, because a copy is a cache.

### Bytes moved

| Three replicas | Rows changed | Changed, MB | Moved, MB | With faults: changed, MB | With faults: moved, MB |
|---|--:|--:|--:|--:|--:|
| 200,000 × 768 | 1% | 8.3 | 8.3 | 6.9 | 11.1 |
| 200,000 × 768 | 10% | 63 | 65 | 66 | 71 |
| 200,000 × 768 | 56% | 349 | 356 | 365 | 381 |
| 3M × 64 | All, twice | 806 | 1,075 | Not run | Not run |
| 400,000 × 64 | All, once | 108 | 144 | Not run | Not run |
| 400,000 × 64 | All, 30 times | 108 | 144 | Not run | Not run |

These are single runs on one overloaded 32-core machine, under up to 300 further writes a second, which count as changed. The faults are a reset every 2 s and a killed source:

```sh
python benchmarks/faults/state_transfer.py --rows 200000 [--faults --link-mib-s 16 --reset-interval 2]
python benchmarks/faults/state_transfer.py --rows 3000000 --dimension 64 --percents 100 --passes 2
```

The returning replica used 10.0 and 9.2 CPU-seconds in the last two rows, which ran with `TIDEGATE_LOG_RETENTION_MIB=64`.

A shard copy of 60,000 × 768 that had been down for 15 s was current after 20 s, under 14,000 writes/s. The machine carried no more of the 30,000 offered,
and in two runs with more competing load the copy took 32 and 33 s and became current only after the writes had ended:

```sh
TIDEGATE_LOG_RETENTION_MIB=64 python benchmarks/faults/catch_up.py --replicas 1 --rows 60000 --dimension 768 --search-rate 200 \
  --write-rate 30000 --cases copy --stop-seconds 15 --duration 60
```
