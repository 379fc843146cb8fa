# A node rereads its seeds and its certificate

Each member change ended with a rolling restart for new seeds, and each renewal of a certificate with another.

**Where seeds come from.** They protect against old disks only because they are not on the data disk, so storing them in the log, or accepting
them over the API, would weaken the rule: a leader would trust seeds that the node's next start lacks. A node therefore takes new seeds only
from its configuration file, and only if no flag or variable overrides that. What it reports is then what it would start with.

**Polling, not SIGHUP.** Kubernetes replaces a mounted file without a signal. Reading two small files each second costs nothing, and follows
symbolic links, which `inotify` does not.

**During a rejoin.** The admission keeps the seeds that it has yet to ask. Changing the list under it could admit a node that has neither
awaited a removed seed nor asked a new one. New seeds are applied in the task that runs the admission, and restart it if it is unfinished, so
the rejoin rule and its model are unchanged. An admitted node sends its report again.

**Refused.** Seeds that name no other node: the restarted admission of an empty node would found a cluster.

**Certificates.** A pair is used only once the key matches, because the two files are not replaced together. `tls_ca` is still read at start:
it is copied into each client of a node, and an authority changes rarely.

## What was measured

This change adds behavior, not speed. Its CPU cost was not measured by itself.
