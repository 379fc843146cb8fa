# Bug: during an upgrade, `NOT_READY` could lack its watermark

Status: fixed

Found before release 0.4.0 by an independent tester (a model). An index node got a search whose meaning depends on the cluster version, and could not
confirm that version within `timeout_ms`. Its refusal had neither `watermark` nor `retry_after_ms`.

**Cause.** `learn_version` passed on the error of the confirmation, which the gate otherwise replaces by its own refusal.

**Fix.** Both refusals of that function have the two fields.

**Test.** `an_unknown_cluster_version_is_refused_with_a_watermark_and_a_retry_hint`.
