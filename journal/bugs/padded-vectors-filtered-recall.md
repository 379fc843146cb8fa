# Bug 76: filtered recall on zero-padded vectors was 0.83

Found by an independent tester of queries (a model).

**Cause.** Just below a power of two, the rotation's two windows hardly overlap, which biased the estimates of the filter codes.
Scans of codes were never sampled, so neither the metric nor the calibrator noticed.

**Fix.** The codes, which are not saved, take a second, shifted rotation. The script gives 0.988. The calibrator now compares scans of codes
with exact scores, and includes them in the sampled recall. An alarm doubles their error margin, and a second makes them exact, until a restart or rebuild.

**Cost.** One more rotation for each coded row and scan, unless the padded dimension is a power of two. The samples share the calibrator's CPU budget.

**Tests.** `code_scans_keep_the_recall_on_zero_padded_vectors`: 0.87 before. In `sampling_reports_and_restores_the_recall_of_code_scans`,
recall is 0.90 until the alarm and 0.98 after it.
