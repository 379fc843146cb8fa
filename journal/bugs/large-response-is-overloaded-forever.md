# Bug: an idle node answers OVERLOADED forever to a large read

Found by an independent tester of the limits (a model), on a node of 1 GiB.

**Cause.** A response is charged in steps of 1 MiB, and its own earlier steps counted as other load.

**Fix.** Rows or hits of over an eighth of the memory get `INVALID_ARGUMENT`, which names the size that the node allows. Admitting them would risk an abort, since
a response exists twice while it is encoded.

**Cost.** None. A response of 256 MiB needs a node of 2 GiB, as before.

**Test.** `a_response_that_can_never_fit_gets_a_final_error`.
