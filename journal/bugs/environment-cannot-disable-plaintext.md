# Bug: `TIDEGATE_ALLOW_PLAINTEXT=false` did not override the file

Found by an independent tester of the operator's tools (a model).

The node served without TLS.

**Cause.** The setting was a `bool`, which cannot tell false from absent, so the sources were joined with `||`.

**Fix.** It is optional, like the other settings, and so is `require_api_key`. `--allow-plaintext=false` passes it from `cluster up` to the nodes.

**Test.** `variable_turns_off_the_plain_text_that_the_file_allows` failed before the fix.
