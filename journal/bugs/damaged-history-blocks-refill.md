# Bug: a member refused to start if its member history was damaged with its log

Found by an existing test, which failed 12 of 24 runs, and by an independent tester of the rejoin fixes (a model). A member of three
exited with "damaged or missing after entry", although its peers were healthy. Release 0.2.0 fetched the log again.

**Cause.** `is_sole_copy` treated an unreadable `member-history` like an absent one, which means a directory of an earlier release.

**Fix.** A damaged file still shows a release that writes `sole-voter`, so that file decides. If the history is absent and the log is
damaged too, the start is still refused.

**Tests.** `a_member_with_a_damaged_history_fetches_its_log_again` and `a_sole_voter_with_a_damaged_history_does_not_cut_its_log`.
The script passes.
