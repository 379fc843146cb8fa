# Bug: During an upgrade, a hybrid search returned the hits of its vector alone

Status: fixed

**How it showed:** In a cluster with nodes of 0.3.0, `search(vector, text=…, text_weight=1)` returned the nearest vector instead of
`FAILED_PRECONDITION`. `create_collection(text_attributes=…)` succeeded, and the collection had no text index.
An upgraded index node did the same when it passed a creation to an old log node, or a search before it had learned the cluster version.

**Cause:** Protobuf skips unknown fields, and only the new release checked the version.

**Fix:** Each stream starts with the highest version that its node supports. Both clients refuse a request that requires more
(`request::Body::get_required_version`, and `_get_required_version` in Python). Nodes forward with the Rust client, so that covers them too.
Each further field that an older node would ignore needs a case in both functions.

**Rejected:** Trying another node. One old node keeps its cluster at version 3, so the others refuse the request too.

**Tests:** `release_0_3_gets_no_field_that_it_would_ignore`, in Rust and in Python.
