# Bug: a write key exceeds the limits on collections and attribute depth through a restore

Found by an independent code reviewer (a model), and reproduced by a tester.

**Cause.** Staging collections are exempt from both limits, so that every backup restores. Any write key can choose such a name, and `CommitRestore` checked neither.

**Fix.** Only an admin key has the exemption. The node that receives a request marks it if the key is another, since an index node passes it on with its own key.
Such a restore may have 10,000 staging collections, and may not add collections beyond 10,000. Writes to staging collections leave the batches of a frame, which are not decoded there.

**Cost.** A backup that exceeds a limit, such as one with deep attributes from 0.1.0, needs an admin key. Log nodes of 0.3.0 ignore the mark.

**Test.** `only_an_admin_key_restores_attributes_beyond_the_depth_limit`, `a_limited_restore_replaces_all_collections_and_adds_none`.
