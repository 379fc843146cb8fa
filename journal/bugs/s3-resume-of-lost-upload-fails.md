# Bug: `backup --resume` to S3 failed forever once its upload was gone

Found by an independent tester of the operator's tools (a model). After a lifecycle rule had aborted the upload of a killed backup, every later attempt exited with raw XML.
If two commands shared an upload on SeaweedFS, both could succeed, and one reported a watermark that the object did not have.

**Cause.** The command adopted the saved upload, and kept that state after every error. It also trusted a successful completion, which SeaweedFS repeats for an upload that is already complete.

**Fix.** After `NoSuchUpload` or `InvalidPart`, or if the completed object has another size, the command deletes the state and starts again, once. A probe at the start would miss an upload that has lost only its earlier parts.

**What remains.** Two commands still share an upload, so one of them can fail. The check [now compares the checksum too](../decisions/rows/s3-transfers.md).

**Cost.** One more `HEAD` request with `--resume`.

**Test.** `check_lost_upload`, in `a_killed_backup_to_s3_continues`, failed before the fix.
