# Bug: `purge` failed while a discarded copy awaited its rebuild, or waited without end

The developer (a model) who fixed [purges of loading copies](purge-fails-while-copy-loads.md) noted the first case, and a reviewer (a model) the second.

**Cause.** A discarded copy kept its files, deleted rows included, until its rebuild up to 10 minutes later. The wait for a loading copy had no timeout.

**Fix.** The files are removed when the copy is discarded, and a purge succeeds once they are gone. It removes quarantined rows after the copies, since
a copy can be quarantined meanwhile. The wait ends after 45 s, like the other waits of a purge.

**Cost.** A purge must be repeated if a copy takes over 45 s to load.

**Tests.** `a_purge_succeeds_while_a_discarded_copy_awaits_its_rebuild` and `a_purge_fails_if_a_copy_does_not_finish_loading` failed before the fix.
