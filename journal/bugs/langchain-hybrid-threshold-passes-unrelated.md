# Bug: LangChain's threshold passed unrelated documents in hybrid mode

Status: fixed

**How it showed:** In a user trial (by a model), a `similarity_score_threshold` retriever at 0.7 returned three changelog entries for a cake recipe.
Ten unrelated questions had fused scores of 0.72 to 1.0, and ten relevant ones 0.5 to 1.0. Their cosines were at most 0.37, and at least 0.64.

**Cause:** The store reported the fused score as the relevance. Each ranking is scaled so that its best row gets 1.

**Fix:** Hybrid hits have `vector_score` and `text_score`, and a search takes `min_vector_score`. The store derives the relevance from
`vector_score`, and sends the threshold as `min_vector_score`. The node fuses as before, and drops rows before it takes the best `k`.
It scores the vectors of the rows that only the text ranking has: all of them with the field, and otherwise only the hits.

**Rejected, without a measurement:**

- Filtering in the client. Unrelated rows with the query's words would take the `k` positions of related ones.
- Passing the limit to the vector ranking as `score_threshold`. That ranking's last row sets the scale, so the limit would change the order of the remaining hits.
- Refusing the field below cluster version 5. A node that has just joined knows no version yet. The connection already refuses to send a field to a peer that would ignore it.

**Tests:** `test_hybrid_threshold_rejects_unrelated_documents`, `min_vector_score_drops_rows_before_the_best_are_taken` and
`hybrid_hits_have_the_scores_of_the_separate_searches`.
