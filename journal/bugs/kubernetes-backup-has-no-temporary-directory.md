# Bug: the backup of the Kubernetes guide failed from 13.4 million rows

Found by an independent tester of release 0.4.0 (a model).

**Cause.** `backup` moves its list of row versions to a temporary file beyond 64 MiB, and the pod's root file system is read-only.

**Options.** Without the list, a backup could not continue after a failure of its node or a long wait for its reader: the list [proves that it has the rows](increment-after-directory-rollback.md) that the next segment leaves out,
and a pipe cannot be read again. In memory, two lists take 2 GB of the node's container at 200 million rows. An `emptyDir` needs a size that grows with the rows, and evicts the pod when it is exceeded.

**Fix.** The manifest sets `TMPDIR` to the data volume, which already grows with the rows. The files have no names, so a killed command leaves nothing.

**Test.** `kubernetes_pod_has_its_temporary_directory_on_the_data_volume` reads the manifest. No Kubernetes cluster was run.
