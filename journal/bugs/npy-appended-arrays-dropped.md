# Bug: only the first array of a `.npy` file saved in batches was imported

Found by an independent tester of file import (a model). 4 of 12 rows were stored, with exit status 0.

**Cause.** The file was checked only for being too short.

**Fix.** Its size must equal that of the header and one array.

**Test.** `appended_arrays_are_refused` failed before the fix. The tester's script passes. It sees the
refusal.
