# Bug: an update that replaced a damaged string made its replica discard all files

Found by an independent tester of operations (a model). The replica restarted and refilled from nothing. With a third replica stopped, that stopped the cluster.

**Cause.** An update read all stored attributes, and a repair could only rebuild the old version, which the peers had overwritten.

**Fix.** If no peer has the old attributes, the update merges their elided form, and takes the long strings that remain from a peer's version. A damaged vector is taken from that version too, if it has the stored CRC-32.

**Limit.** The replica still refills if the peers have since replaced something that this update keeps, or if a filter needs the lost string.

**Cost.** One more request to the peers for such a row. A restored string is proven by its hash of 32 bits, and then by the comparison of checksums.

**Test.** `an_update_does_not_need_the_damaged_string_that_it_replaces`.
