# Nested paths in filters

## Problem

Users write `{"customer.id": 7}` as in MongoDB, and [erasures missed their rows](../../bugs/dotted-filter-misses-nested-rows.md).

## Meaning

A top-level name with the dots wins, so rows with such names match as before. Otherwise the path has every value whose
names, joined by dots, spell it. That reaches names such as `labels.app.kubernetes.io/name`, which splitting at each dot would not.
A path enters the objects of an array, since `$ne` would otherwise still delete those rows. Array positions are left out: each
would be a field of its own in the index.

## Upgrade

| Option | Verdict |
|---|---|
| Reads change at once and deletes are refused until version 4, as for typed values | A node of 0.3.0 accepts the delete, and with `$ne` removes rows that a count on an upgraded node excluded. |
| Refuse dotted names until version 4 | Breaks programs with such top-level names during the upgrade. |
| A new variant of each of the four commands with a filter | Correct, but every later filter change needs four more. |
| **The version that the log has recorded before the command decides** | Chosen. It is replicated state, so a replay gives each logged command its old meaning. A preparation from another version is discarded. |

A read takes [the recorded version too](../../bugs/reads-use-unrecorded-version.md), and a coordinator sends its version to the shards. An index node
learns the version from heartbeats, so during an upgrade it asks for one if a token is newer than its last.

## Index

Every path is a field of the attribute index, so codes, columns and partial indexes work unchanged. Several values count as one array.
Two regressions had to be prevented. An object keyed by ids would have used up the 4,096 field names, so paths have their own limits.
Optional nested values multiply the shape terms, so paths come last in a shape, and `$ne` on another field skips those variants.

## Speed

The same values, top-level and nested, in 100,000 × 16 rows on one node. Median milliseconds over HTTP, with the requests
alternating. One run of a test build (opt-level 1) on a busy machine, so only the ratios count. Each load took 4.8 to 4.9 s of CPU.

| Filter | Search, top-level | Search, nested | Count, top-level | Count, nested |
|---|---|---|---|---|
| Equality | 0.89 | 0.95 | 1.17 | 1.31 |
| Range | 0.84 | 0.86 | 2.27 | 2.61 |
| `$ne` | 1.13 | 1.16 | 4.41 | 4.65 |
| Array of numbers, or of objects | 0.77 | 0.80 | 4.93 | 6.79 |

A count tests the text of each candidate, and reads a nested object twice: to find its end, and to enter it.
