# Bug: `score_threshold: 1` dropped identical vectors under `cosine`

Status: fixed

Found by an independent tester of searches (a model). Of 300 exact searches for stored vectors, about 90 returned nothing, because the row scored 0.9999999.

**Cause.** The dot product and both norms are rounded to float32. A score above 1 was clamped, but one below it stayed.

**Fix.** Beyond a cosine of ±0.9999, the [kernel](../../crates/kernels/src/float.rs) derives it from the distance between the two unit vectors, in which the rounding
errors are squared. Float16 rows use the same function.

**Cost.** Such a row is read twice. During a rolling upgrade, two nodes can differ in the last digits of its score.

**Tests.** `the_cosine_of_parallel_vectors_is_exact` and `the_cosine_of_a_row_with_itself_is_exact`, in `crates/kernels`.
