# Bug: the leader added a removed member again, as a learner

Found by an independent tester of the fixes (a model), in the [fix of additions](addition-without-joint-entry-loses-write.md), before it was released.
An addition was interrupted, and its stopped node was removed. When that restarted within 5 s, it received the log again, and later failed a purge.

**Cause.** The leader finished the addition by repeating the whole command, which waits for the new node and makes it a learner, without a precondition.

**Fix.** It appends only the final entry, on the condition that the joint entry is still the newest membership. It does not ask the new node.

**Test.** `an_interrupted_addition_is_finished_without_asking_the_new_node` failed before the fix.
