# Lists of tokens

**Problem.** [One cookie loses tokens](../../bugs/single-cookie-loses-token.md) when requests overlap.

## The recipe

| Option | Result |
|---|---|
| One cookie | The last response wins. |
| One cookie for writes and one for reads | Two overlapping saves still lose one, and two searches can lower the watermark. Rejected by this argument. |
| One cookie for each token; a response deletes those that its request carried | Chosen. Each response adds a token that covers all that it removes, so the order of arrival does not matter. The test runs all 24 orders of four requests. |

The set grows with the number of overlapping requests. A response that did not change the token sets no cookie, so static files add none.

## Where tokens are merged

A node of 0.3.0 ignores the new gRPC field `tokens`. So no Tidegate code sends it:

- A node that answers merges the list where it parsed the single token, in `parse_tokens`.
- `Connection::call` merges it into `token`. Every request of the Rust client passes there, and so does every request that a node forwards.
  The exception is `Dump`, which an index node passed on as bytes. It now decodes and merges it.
- The Python session merges before it builds a request.

Merging at each entry point of the server was rejected: there are five, and one that was missed would lose tokens only during an upgrade.
A request with one token pays a test for an empty list, and no allocation. That was not timed.

A generated gRPC client can still send `tokens` to a node of 0.3.0, and no encoding of a new field makes that node refuse it. The field's comment says so.
Over HTTP such a node refuses a list with `INVALID_ARGUMENT`.
