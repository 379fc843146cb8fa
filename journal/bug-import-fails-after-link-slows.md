# Bug: an import fails if its link suddenly slows

Status: open

Found by an independent tester of the API and clients (a model). When the link drops from 120 to 2 Mbit/s, `import` exits with 1
after about 100 s, although it works at a steady 2 Mbit/s. The error is accurate, and repeating the import is safe. Release 0.2.0
does the same, and `restore` shares the uploader.

**Cause.** Up to 16 MiB are pending. The batches time out together after 20 s and are all sent again, because the upload window
limits only new batches. A batch then uses up its 90 s of retries. Unlike [slow uplinks](bug-slow-uplink-fails-large-writes.md)
with failover copies, this needs only one node.

**Untried.** Applying the window to retries would help only down to about 1.5 Mbit/s, at which the pending batches need the whole
90 s. That timeout keeps a `request_id` within the deduplication window. A complete fix must therefore query the result of each
timed-out batch, which also keeps late copies from applying, and queue its rows again with a new id.

**Expected failure.** `tests/known_bugs/timing_dependent/import_fails_after_link_slows.py`.
