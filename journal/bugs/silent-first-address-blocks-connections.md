# Bug: a name's second address was never tried if its first was silent

Found by an independent tester of the operator's tools (a model).

Followers did not rejoin, and `backup` timed out.

**Cause.** Peers and the Rust client tried the addresses in turn, and the timeout of the whole connection ended each attempt at the first.

**Fix.** Both use `connect_to_any`, which also starts the next address after 250 ms. The Python client has a timeout for each address.

**Test.** `a_silent_or_refusing_address_does_not_block_the_next` covers the new function, and the original script the peers.
