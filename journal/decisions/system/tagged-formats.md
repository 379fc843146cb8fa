# Tagged fields in stored records

## The problem

Postcard encodes fields by position. `CollectionSettings` is part of commands, manifests, change streams, shard snapshots,
index headers and the checksum of the collections, so one more setting changed all six. Manifests and index headers had each
grown by three hand-parsed trailers.

## Options

None was timed: these records are encoded once for each checkpoint, checksum sample or change of a collection.

| Option | Result |
|---|---|
| Encode collections as Protocol Buffers from cluster version 4 | Rejected. Every encoder would need the version, which a shard's store does not know, and the checksum of an unchanged collection would change. |
| Choose the encoding by the value | Chosen for collections. While every new field has its default, the bytes are the released ones. Otherwise an unused variant of the last field introduces a message. A new field can be set only at version 4, so nothing else checks the version. |
| One more trailer in manifests and index headers | Rejected. It gives a segment or a block no fields. |
| Manifests and index headers as messages, under a new file version | Chosen. Each crate's `legacy` module reads the released layout. |

An unknown field in a collection is an error, since a replica that ignored it would differ from the others.

## What is written when

- A manifest keeps the released layout at cluster versions 2 and 3, where an older node may receive or reopen it.
- Index files and the manifests of shard copies are local, and always have the new layout. A node that returns to 0.3.0 rebuilds them.
- An index of 0.2.0 loses its partial calibration, and is calibrated again. That removed two special cases from the reader.
