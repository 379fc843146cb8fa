# Bug: three founders of six voters revived their membership

Status: fixed

Found by an independent tester (a model). Growth from three voters to six was accepted while all seeds named only the founders. On old disks, those
recovered alone and lost a write. Two founders of four did the same.

**Cause.** The [witness invariant](../decisions/log/membership-witnesses.md) allowed for a minority of old disks. But half of an even number of voters
holds every committed entry, and a cluster that never changed survives the loss of the other half.

**Fix.** After any change to three or more voters, each earlier membership must await a majority of them. Additions, replacements and removals
are refused alike, with the seeds to set.

| Option | Outcome |
|---|---|
| Also require that majority to have stored the change | Not built: with one of three voters down, `member add` would be refused. A voter that has not caught up counts as an old disk instead. |
| Apply it to two voters | Built first. It refused the documented replacement beside a reused URL, because neither voter can restart without stopping writes. |
| Refuse reused URLs for half of the voters | Not built: no seeds would be a remedy. Such a cluster tolerates a minority, as P1 says. |

**Tests.** The membership model has a property for half of the disks, and now covers six nodes. It and
`a_cluster_cannot_grow_until_its_seeds_are_half_of_the_voters` fail without the fix.
So does `three_founders_of_six_voters_do_not_recover_from_old_disks`.

The tester's script stopped growing at the first refusal, and then rolled back the three founders. It now stops at five voters, so it rolls back
a majority and still reports a loss. No rule can pass that: the founders' disks and seeds equal those of a cluster that never grew.
