# Bug: a request for the lost position blocked a cluster of mixed builds

Found by an independent tester of the log (a model). During a rolling upgrade from an earlier build with cluster version 4, all nodes lost power and the old one its disk. The cluster never elected a leader.

**Cause.** [The rule for shortened majorities](shortened-majority-hides-lost-writes.md) added a request that went to every build with cluster version 4. The earlier ones closed the connection, and the caller then discarded their description too.

**Fix.** The request is gone. The position ends the frame of the description, where older builds ignore it, so a description without it means no known loss and a timeout means no report.

**Cost.** None. As with release 0.3.0, the loss on a node with an older build is not counted.

**Tests.** `the_trailer_of_an_older_build_has_no_lost_position` in `crates/log/src/transport/link.rs`. The failure needs an unreleased build, so only the tester's script showed it.
