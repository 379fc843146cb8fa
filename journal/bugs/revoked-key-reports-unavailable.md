# Bug: a revoked key gave `UNAVAILABLE` while half of the seeds were down

Found by an independent tester of the client fixes (a model). No release had this bug.

**Cause.** After [the fix for foreign seeds](foreign-seed-with-keys-fails-requests.md), a client that had once
connected reported a refused key only if most members refused it.

**Fix.** A refusal also ends the call if the last attempt to connect to every member has failed, as for a new client.

**Cost.** If the whole cluster is down and another one refuses the key at one of its URLs, the code is
`UNAUTHENTICATED`, as in 0.2.0.

**Tests.** `revoked_key_is_reported_while_half_of_the_seeds_are_down` in both clients.
