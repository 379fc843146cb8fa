# Bug: whole numbers in a decimal column lost digits

Found by an independent tester of file import (a model). 2^60 and 2^60 + 1 became equal, and one tenant's
delete removed the other's row.

**Cause.** They were encoded with a fraction of zeros, and every number with a point becomes a float64.

**Fix.** A number of more than 15 digits loses such a fraction first, in CSV attributes too. An id like
`17.000000000000000001` is invalid instead of `17`.

**Test.** `whole_decimal_keeps_its_digits` and `large_whole_number_with_a_zero_fraction_keeps_its_digits`
failed before the fix. The tester's script passes.
