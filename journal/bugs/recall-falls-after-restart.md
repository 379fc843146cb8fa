# Bug: recall fell soon after a restart

Status: fixed

`holds_for_each_k_and_selectivity_on_small_clusters_after_a_load_and_a_restart` failed in 5 of 16 runs on a busy machine, always after its restart.
Under `dot` with a `k` of 100, recall was unchanged right after the start. In 7 of 10 traced runs it then fell to between 0.87 and 0.94, under the same stopping model.

**Cause.** A load linked the lists into their saved groups as new items. So every group was due for training, which began with the next maintenance of the index.
The rows had been placed through the old groups, and the saved model had been fitted to them.

**Fix.** A load does not count its lists as new. In 14 traced runs, recall stayed at 0.976 or above. `a_load_makes_no_training_due` covers it.

Groups are still retrained once many of their lists have been replaced. Whether that lowers recall for a while in the same way was not measured.

Three earlier guesses were wrong: that a wider scan of bands shifts the features, that a model of 512 samples had replaced the first, and that the image was older than the last training.
