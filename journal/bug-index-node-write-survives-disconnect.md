# Bug 18: a costly write through an index node committed after its caller had left

An independent tester of the core (a model) found it. The write committed 2.5 s after the disconnect, and its filter
deleted a row that was saved meanwhile.

**Cause.** The index node passed it on in a shared `Multiplex` call, from which no request can be withdrawn.

**Fix.** A costly write gets a `Multiplex` call of its own on the same connection, and dropping it resets that call.
Log nodes of every release stop the requests of a reset call.

A cancel message was not built. Older nodes would ignore it, and a call stops reading at 32 MiB in flight, so the message
would wait behind the very writes that it should stop.

**Cost.** Writes of several rows or with conditions no longer share frames between an index node and a log node. The
CPU cost was not measured.

**Test.** `dropping_a_costly_write_resets_its_call` (`client`) failed with writes left in the shared call. The script passed twice.
