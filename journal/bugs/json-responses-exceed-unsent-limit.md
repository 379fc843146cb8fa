# Bug: concurrent HTTP reads of vectors abort a node

Found by an independent tester of the limits (a model).

**Cause.** A response was admitted at its protobuf size. As JSON, a vector is up to four times larger, and its buffer doubled twice.

**Fix.** The JSON of a response over 64 KiB is measured, added to its charge, and then written into a buffer of that size. Both forms together may take a quarter of the
memory if no other response is charged. A larger one gets `INVALID_ARGUMENT`.

**Cost.** Such a response is formatted twice, which doubles the encoding time of its vectors. gRPC is unchanged.

**Test.** `an_http_response_is_charged_at_its_json_size`.
