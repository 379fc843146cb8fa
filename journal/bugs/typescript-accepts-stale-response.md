# Bug: the TypeScript client accepted a response from before its token

Found by the developer (a model) who added that check to the Rust and Python clients. No node is known to send such a response, but a proxy that replays one does.
The client then returned a count with a deleted row. It also replaced the session's token by the older one, so later reads could be stale on correct nodes.

**Cause.** The client did not decode tokens, and trusted a response to cover those of its request.

**Fix.** It reads the timestamp of each sent token. A lower watermark gives `UNAVAILABLE`, and the session keeps its tokens. A token of an unknown format is not checked.

**Cost.** The client depends on the first 21 bytes of the token format.

**Test.** `a response from before the session's token is refused, and so is its token` failed before the fix.
