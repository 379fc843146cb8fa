# Bug 118: clients never used a replica that returned at a new URL

An independent tester of the clients (a model) found it.

**Cause.** Both clients matched the member to a disconnected seed by its remembered node id, and so never added the new URL.

**Fix.** A seed stands for a member only while it is connected, or has the member's URL.

**Cost.** While a seed is down, the client also tries that member's advertised URL.

**Tests.** `disconnected_seed_does_not_hide_its_members_new_url` and its Python counterpart failed without the fix. The script passes.
