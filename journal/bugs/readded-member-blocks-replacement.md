# Bug: the advice for replacing a failed node beside a reused URL stops the cluster

Found by an independent tester of the membership fixes (a model). r2 of three nodes is removed and added again, and later r1 fails. `member replace` was refused
with the advice to restart r0, one of the two running voters. Two other refusals had causes that the manual did not give: a return to former URLs, and future
members that were silent seeds during an upgrade.

**The refusals are needed.** Between the removal and the update of its seeds, r0 had to recover with r1 while its seed r2 was silent. A copy of that disk has the
same seeds today, so it cannot await r2. Likewise, an upgraded node cannot tell a silent future member from a removed one.

| Option | Outcome |
|---|---|
| Await removed seeds | Not built: it brings back [this outage](reboot-after-remove-waits-for-seed.md) and [this one](upgrade-waits-for-removed-seed.md). |
| Know a seed as removed only while the seed list is unchanged | Not built: here and in the upgrade the list is the same. It would allow some returns to former URLs, but the manual's last step can restore the earlier list after the check, which silently drops a witness. |

**Fix.** If a restart would lose the quorum, the error says to remove the stopped voters. For the two that then remain, it offers a replacement instead of a restart.
The error and the manual name every cause of a removed URL, and an upgrade no longer counts a running, empty seed as removed.

**Test.** `the_advice_for_a_stopped_voter_beside_a_reused_url_keeps_the_quorum` follows the errors until three voters run.

**Cost.** That repair takes three commands. At most half of the voters can have URLs that a remaining voter knew as removed.
