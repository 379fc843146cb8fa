# Bug: a code that only an excluded row has displaces the nearest rows of a hybrid search

Status: fixed

Found by an independent tester (a model). An agent saved a note with a new order number, and searched for similar notes by its `id` and its text. 1 of 10 hits had the note's topic, against 10 without text.
A filter that the note fails had the same effect.

**Cause.** The default weight was 0.7 if any row of the collection had a rare code of the query. The best match of common words was then scaled to 1, and outweighed the nearest vector.

**Fix.** The weight is 0.7 only if the best text hit has the code.

**Test.** `a_code_that_no_hit_has_does_not_raise_the_weight_of_the_text` in `crates/server/tests/contract/text.rs`.
