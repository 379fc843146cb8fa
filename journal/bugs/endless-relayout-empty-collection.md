# Bug 45: one empty collection made a large layout rebuild forever

Found by an independent tester of the shards (a model). There were 5 switches in 50 s without a write.

**Cause.** Beyond the layout's size limit, an empty collection was recorded as trained on 0 rows, and 0 counted as four
times that.

**Fix.** Growth counts only for a collection that is large enough to train on, which also covers stored layouts.
Training no longer records smaller ones beyond the limit.

**Test.** `a_collection_below_the_training_minimum_causes_no_layout` failed before the fix. The script passes.
