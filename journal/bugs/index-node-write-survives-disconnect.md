# Bug 18: a costly write through an index node committed after its caller had left

An independent tester of the core (a model) found it. The write committed 2.5 s after the disconnect, and its filter
deleted a row that was saved meanwhile.

**Cause.** The index node passed it on in a shared `Multiplex` call, from which no request can be withdrawn.

**Fix.** A costly write gets a `Multiplex` call of its own on the same connection, and dropping it resets that call.
Log nodes of every release stop the requests of a reset call.

A cancel message was not built. Older nodes would ignore it, and a call stops reading at 32 MiB in flight, so the message
would wait behind the very writes that it should stop.

**Cost.** Writes with a filter, several updates, over 16 ids or over 32 KiB no longer share frames between an index node and a log node.

**Test.** `dropping_a_costly_write_resets_its_call` (`client`) failed with writes left in the shared call. The script passed twice.

**Review.** A second tester (a model) found two regressions in the first version, which gave a call to every write of two rows.
Small requests took 2 to 7 times as long, so they share the call again. Large ones deadlocked on the connection's flow-control
window, so calls that could fill it now open another connection. The tester's scripts showed both and now pass. The unit tests
in `cancellable_call.rs` and `channel_pool.rs` fail with these fixes undone.
