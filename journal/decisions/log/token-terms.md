# The Raft term in tokens

**Problem.** After `proceed-without`, a token was valid up to the last recovered timestamp. A deposed leader's uncommitted entries can be later than its
successor's writes, so recovering them validated the tokens of lost writes. Three rules for clocks each fixed one case, and
[a stalled leader](../../bugs/stalled-leader-validates-lost-tokens.md) defeated all of them.

**Decision.** From cluster version 4, a token carries a term at least as high as that of its timestamp. An epoch stores the term of the last entry that it
recovered, and refuses a higher one. The rules for clocks are deleted.

A leader appends no timestamp until its term's blank entry has committed. Otherwise the case in figure 8 of the Raft paper would remain: a leader of
term 3 appends a tick and commits nothing, term 4 commits an entry of term 2 that it lacks, and a token of term 2 passes against its log. With the rule, let the
token's entry have term u, at most the last term of the recovered log. That log has u's blank entry. If its last timestamp is of term u, both come from one
leader, and timestamps order them. If it is of a later term, that term's blank entry has committed, after all committed entries of u.

## Encoding

Clients of 0.3 parse and merge tokens, and refuse an unknown format version.

| Option | Outcome |
|---|---|
| A new format | Those clients would fail. |
| The term in the epoch field | They keep one position for each value and refuse a tenth, so a stored token that is only ever merged would fail after nine elections. |
| The term as an own row | It would displace one of P8's 16 rows. |
| The term in the low bits of timestamps | Terms would alias, and a sharded search picks watermarks between commits. |
| No term: each leader commits an upper bound on its timestamps | Not built. It needs no change to tokens or clients. But timestamps jump ahead at each failover or lag on an idle cluster, and the row store must enforce the bound. |
| **A further position of format 2, under the complement of the epoch** | Chosen. The existing merge keeps the highest term of each epoch, so no client's merge changed. |

`.ci/test-released-tokens` repeats 4,800 merges with the Rust and Python code of 0.3.0, and requires equal bytes.

## Where the term travels

Each node labels an answer with the newest term that its rows may have, which it publishes before those rows. The term accompanies the results of forwarded
writes, change streams, subquery answers and both kinds of checkpoint. A shard copy sends it with each pull, and a returning member compares it before it
installs a checkpoint: both had relied on the order of timestamps too. A coordinator cannot use its own term, because a copy may choose a later watermark.

## Costs

- A token has 13 more bytes, or 17 to 18 characters. Parsing, extending and encoding one with 16 rows takes 573 to 589 ns for a read, against 544 to 690 ns
  in 0.3.0 (three alternating runs on a busy machine). A write takes about 600 ns against 780, because [its rows are no longer sorted](../../bugs/token-drops-rows-in-hash-order.md).
- Clients before 0.3 refuse format 2, so they must be upgraded first. A merge spans four epochs instead of nine.
- A new leader's first write waits for one more commit.
- A read on a lagging index can carry a later term than its watermark needs. Its token is refused if that whole term is lost.
- Tokens from below version 4 are [all refused](../../bugs/termless-token-hides-lost-write.md) by an epoch that begins below it.

Timestamps no longer trail the clock by a heartbeat, or jump ahead at a failover.
