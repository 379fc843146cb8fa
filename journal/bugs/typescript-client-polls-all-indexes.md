# Bug: the TypeScript client downloaded the state of every index with each status

Found by an independent tester of the clients (a model).

With 10,000 collections that was 2.8 MB from each node every 10 s.

**Cause.** It requested `/v1/status` without `index_limit`.

**Fix.** It asks for none, and repeats the request without the parameter if a node of 0.3.0 refuses it.

**Test.** The last test of `routing.test.ts` failed before the fix.
