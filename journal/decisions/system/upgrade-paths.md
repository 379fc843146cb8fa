# A rolling upgrade starts from cluster version 3

Status: superseded in part by [cluster-version-5.md](cluster-version-5.md)

## The problem

Peers of 0.1.0 and 0.2.0 needed special cases throughout the log. Two bugs remained that only those peers could have prevented:
[a revived epoch](../../bugs/emptied-old-node-revives-abandoned-epoch.md) and [a false branch](../../bugs/mixed-cluster-reports-false-branch.md).
CI compiled both releases, and ran the upgrade tests twice.

## Options for a directory below version 3

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Rewrite the directory offline | An uncommitted suffix of the log may still commit with its old meaning, so the old commands must stay readable anyway. |
| Require version 3 from the start of the process | A node of 0.2.0 exits when a member requires a later version. One upgraded node would stop the running cluster. |
| Keep the stored version, refuse older peers, and refuse writes until the version rises | Chosen. A mistaken rolling upgrade costs one node, which logs the instruction. |

The test is on the cluster version, because 0.3.0 can run at version 1 or 2. An empty directory is at version 1 too, so
the higher version of the two ends of a connection counts. Members and index nodes can be removed before the version rises.

The clients refuse to connect to a node before 0.3.0. Only deleting their guards would have let 0.1.0 ignore `delete_if`.

## Fixtures

Archives from the real binaries replace the builds: ten of them, 1.6 MB together. Their tests take about 10 s.
A log records its members' URLs, so each archive has a fixed block of ports, for which its test waits.
