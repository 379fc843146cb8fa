# Bug: a leader whose port was unreachable kept leading

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** A proxy discarded all bytes on connections to the leader. No follower committed a write in 25 s.

**Cause:** The leader's own connections kept the followers from campaigning, but they forward writes only on connections
that they open.

**Fix:** A leader that receives no ping for 3 s hands over to a voter that reaches a quorum. No message changes.

**Costs and limits:** It needs cluster version 2. A leader that one peer still reaches stays.

**Tests:** `followers_commit_after_the_leader_stops_accepting_connections` failed before the fix. The script passes.
