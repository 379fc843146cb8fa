# Bug: a write outside its key's scope gets an unknown outcome

Status: fixed

Found by an independent tester of the stored keys (a model). Through six index nodes of three replicas, 6 of 30 such deletes got `OUTCOME_UNKNOWN`
instead of `PERMISSION_DENIED`, and 6 of 6 while the leader was paused. No write applied.

**Cause.** A client sends a second copy of a write when it learns of another leader, and an index node's first write goes to any log node. The Rust
and Python clients took every `PERMISSION_DENIED` for one node's refusal of the key, which says nothing about the other copy.

**Fix.** A scope is checked at apply, so its refusal is the stored result of the `request_id`, and has a watermark. Both clients now report such a
refusal as it is, which the TypeScript client did already. Waiting for the other copy instead would last until the timeout if its node is paused.

**Test.** `denial_by_the_log_holds_for_an_uncertain_copy`, in both clients.
