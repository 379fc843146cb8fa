# Bug: small row files accumulate until the node aborts

Status: fixed

Each purge forces a checkpoint, and compaction never rewrote a fully live file of 1 MiB or more. Above 256 dimensions each file is a
memory mapping, so a slowly growing collection reached `vm.max_map_count` after an extrapolated 2.2 years.

A checkpoint now merges up to 64 MiB of the smallest files once there are over 4 files plus one for each 32 MiB.
The default limit of 65,530 mappings then lasts to about 2 TB of row files. Merging every file under 32 MiB
would also rewrite the last file of many checkpoints under heavy writes, where the files are large on average and need no merge.

Test: `the_row_files_of_many_small_checkpoints_are_merged`.
