# A write counts its deletes before it applies them

Status: current

## Problem

In a user trial (by a model), a retention cutoff in milliseconds instead of seconds deleted all 30,927 rows, and no node logged it. A `count` before the delete is not atomic.

## Decision

`max_deleted_count` is tag 11 of the row command, so it needs cluster version 5. The commit finishes the filter's scan, joins its live matches with the rows that are
deleted by id, and removes duplicates by slot. A scan can list a slot twice, and a row can be both named and matched. Every replica gets the same count, however far it had prepared a staged write.
A write without the field counts nothing.

The node that takes a write logs it with the key's name if it deleted 1,000 rows or more. The line omits the filter, whose values a purge could not remove from the log.
A framed write that can be that large leaves its batch, because batches know no caller. Such a write was already committed alone.

## Options that were not built

| Option | Why not |
|---|---|
| Refuse during the steps of a staged write | Matches can expire before the commit, and replicas differ in their progress. So a refused delete costs a whole scan. |
| Stop counting at the limit | The full count tells the user whether the filter or the limit is wrong. |
| Log during apply | The command has no key name, and every replica and replay would repeat the line. |
