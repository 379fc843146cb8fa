# Bug: an intact replica that is down during a dispute cannot win it

Found by an independent tester of the store fixes (a model). The damaged replica copied its rows to the third. The intact
one then could neither catch up nor serve an export, and emptying the wrong ones in turn refilled each from the other.

**Cause.** An unreleased change let a disputed replica send checkpoints while its opponent was silent.

**Fix.** That change is undone: a disputed replica sends no checkpoint.

**Cost.** [The outage that it had ended](dispute-with-dead-replica-stops-majority.md) is possible again.

**Test.** `a_disputed_replica_sends_no_checkpoint_while_its_opponent_is_stopped`.
