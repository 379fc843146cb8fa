# Generated rows that are as hard as text embeddings

## Problem

The reference generator puts its rows in separate topics, which hides what real embeddings cost. The real embeddings at hand had fewer than a million rows,
and the [stand-ins](../system/real-size.md) needed tens of millions, computed on demand.

## Decision

`bench --data text-like` and `index_benchmark --text-like` compute each row from the seed. A row mixes term vectors whose frequencies follow Zipf's law, so neighborhoods overlap
instead of forming clusters. The header of `crates/dataset/src/text_like.rs` has the construction. Its constants were fitted to all-mpnet-base-v2, at 768 dimensions only.

## What was measured

The generator changes no server code, so it has no gain of its own, and no record of other constructions was kept. With 120 lists a search,
300,000 such rows had a recall of 0.977, and 122,000 MPNet rows had 0.990 ([candidate reads](../indexes/candidate-reads.md)). The sizes differ, so this does not show which is harder.
