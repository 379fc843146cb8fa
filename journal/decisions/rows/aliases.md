# Aliases, and conditions on another collection

## Problem

A backfill into a second collection revived 30 of 1,396 deleted notes, even with conditions: a condition on the copy cannot tell a deleted row from one
that is not copied yet. And nothing switched all readers to the new collection at once.

## Where an alias is stored

The options were judged by reading the code, and only the last was built.

| Option | Verdict |
|---|---|
| In the metadata | Shards have no metadata, and a shard must resolve a name at a past watermark. |
| Resolved by the node that receives the request | Its catalog can be older or newer than the watermark or the commit. |
| A map of its own in the catalog | It needs new records in manifests, transfers, change streams, checksums and backups. |
| **A list in the collection's definition** | All those carry definitions already. A move is two definitions at one timestamp. |

A move copies two lists, so a collection has at most 100 aliases. A state transfer defines the two collections in any order, so the catalog
keeps every collection that lists an alias. It first kept one, and lost the alias if the former collection came second and had new `text_attributes` too. That replica
would refuse writes through the alias. A run of the history checker had ended with a checksum mismatch of one replica's rows, and reading the code then gave this cause.

- Deleting a collection through an alias is refused, since the alias may just have moved to the collection that should stay.
- A `PUT` through an alias is a repeated creation, so that a program which creates its collection at each start keeps working.
- A restore that replaces a collection keeps its aliases. Otherwise an older backup would cut the applications off.
- The check of [delayed writes](../log/delayed-writes.md) compares collection names. It now gets resolved names, and treats a change of an alias like a restore.
- A client caches a placement by name. After a move it is outdated until the next layout, which costs a hop.

## The encoding of a condition

Conditions are positional fields of three commands and of staged parts. New variants of each would have doubled their match arms. An id is never empty, so an empty
string now announces a collection. Conditions without one keep their bytes.

A condition on an absent collection gives `NOT_FOUND` instead of an absent row. That catches a misspelled name, and lets the deletion of the old collection
end the double writes of all processes at one timestamp (docs/guides/model-switch.md).

## What was measured

This change adds behavior, not speed. Its CPU cost was not measured by itself.
