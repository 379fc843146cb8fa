# Bug: an import fails if its link suddenly slows

Status: fixed

Found by an independent tester of the API and clients (a model). When the link drops from 120 to 2 Mbit/s, `import` exits with 1
after about 100 s, although it works at a steady 2 Mbit/s. The error is accurate, and repeating the import is safe. Release 0.2.0
does the same, and `restore` shares the uploader.

**Cause.** Up to 16 MiB are pending. The batches time out together after 20 s and are all sent again, because the upload window
limits only new batches. A batch then uses up its 90 s of retries. Unlike [slow uplinks](slow-uplink-fails-large-writes.md)
with failover copies, this needs only one node.

**Fix.** With [upload reports](slow-uplink-fails-large-writes.md), a batch waits past its timeout while its node receives or answers, so nothing is sent twice.
If the only copy outlasts the deduplication window in that queue, the node refuses it with `REQUEST_EXPIRED`. It has then certainly not applied, and gets a new id.
Applying the window to retries was rejected: it would help only down to about 1.5 Mbit/s.

**Test.** `a_slow_upload_outlasts_the_keepalive_and_the_timeout_of_a_bulk_write` replaces the script, which took 2 minutes.
