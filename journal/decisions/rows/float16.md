# A row in the log states its vector type

## Problem

A 768-dimension vector is 3,072 of a row's bytes on disk, in the log and between zones. To halve all three, the accepting node must round it.
But a command names its collection, and that node's catalog can be behind: the name may belong to a collection of another type when the command is applied.

## Options

| Option | Result |
|---|---|
| Round at apply | Not built: the log and the traffic between zones stay as large. |
| Infer the type from the length | Wrong: four float16 components would pass as two float32 ones. |
| New operations that carry the collection's id | Not built: five operations hold rows, and each would need a twin. |
| Each row states its type | Chosen. It costs a float16 row two bytes, and a float32 row none. |

The store rounds a float32 row for a float16 collection, so a node that does not know the collection yet needs no wait.
It refuses a float16 row for a float32 collection without recording the `request_id`, and the node proposes the float32 command that it kept.
Widening that row instead would have lost precision silently. Leaving the retry to the client would have failed for as long as the node lags.

A command with an overflowing component is not rounded, so the store's refusal names the value, and is decided for the right collection.

The kernel widens 16 components at a time and sums them in the float32 kernel's order. Scores therefore equal those of a float32
collection that holds the rounded values, on every instruction set. Backups and responses carry float32 values.

## A row's own vector

The index finds a row by a hash of its vector where the centroids miss it. A user's own vector is not rounded, so it never had that hash.
On 100,000 × 32 rows in clusters of three scales, 45 of 40,000 rows were not found by it, against a promise of 4. A search of a float16 collection now hashes the
rounded query, at the cost of one more rotation, and misses 1. Searching with the rounded query throughout would save that, but a query may lie outside the range of float16.

## What was measured

The halved bytes follow from the format. The speed of float16 was not measured by itself: the [stand-in runs](../system/real-size.md) of the two types also differ by 1 KB of text a row.
