# Bug: `backup --overwrite` replaced a symbolic link and left its target old

Found by an independent tester of the operator's tools (a model).

`export` did the same, with exit status 0.

**Cause.** The check of the destination followed the link, and the rename did not.

**Fix.** Every command that writes a file refuses a link, before it starts and again before the rename, and names the target.
Following the link was not chosen, because the two files of an `.npy` export could then lie in different directories.
The original script's link to `/proc/self/fd/1` is refused too; `/dev/stdout` is a stream.

**Test.** `symbolic_link_is_refused_and_stays` failed before the fix.
