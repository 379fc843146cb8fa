# The full load on twelve machines

## Question

Three replicas at one share each pass on one machine. Twelve do not fit there, so only separate machines show a quorum of seven, the leader's
fan-out to eleven, TLS and a real network. Does every 10 s window pass at 3M × 64, how many cores does that take, and what do the loss of the leader and of a zone cost?
The smallest cluster for that is the target's own: twelve 8-core servers and four load machines. 768 dimensions still fail on one machine, so they are not run.

## Result

Commit dac9d313 on AMD EPYC VMs, with TLS, a round trip of 2 ms or more, and four 6-core load machines. One run of 200 s, with merged records:

| Figure | Value |
|---|---|
| Load carried | 150,000 searches/s and 30,000 writes/s, with no failed request and no broken promise |
| Recall@10 | 0.971 |
| Server processes | 37.1 cores: 1.8 for the least busy, 2.9 to 3.8 for the others. The whole machines used 43.8. |
| Windows that passed | 0 of 20. The search p99 was 100 to 219 ms. |
| Hedged | 0.8% of the requests |

**The latency says little about the servers.** The hypervisor took the cores away: in 400 s, a server's steal time was 23 to 728 CPU seconds, and that of three load machines 244 to 677.
The generators sent requests up to 250 ms late, and each one's p99 followed its own send delay. One generator had a search p99 of 29 ms in its three best windows.
The failures were therefore not run. A repeat should measure the steal time under a CPU load first, and replace the machines that have much.
