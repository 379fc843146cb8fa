# Bug: a key that searches many tenants delays other keys

Status: open

The fair queue gives each *flow* an equal share of the workers, and a key has a flow for each tenant that its searches name. That [protects its tenants from each other](../decisions/serving/key-limits.md).
But under overload, a key with costly searches for 100 tenants gets 100 times the CPU time of a key with one. This was found by reading the code, and not measured in a server.

`concurrent_reads` bounds the number of a key's flows. The fix is a queue with two levels, which divides the time among keys first, and then among each key's tenants.

`a_key_gains_no_cpu_time_by_naming_many_tenants` in `crates/node/src/executor/fair_queue.rs` is the expected failure.
