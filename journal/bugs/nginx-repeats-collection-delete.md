# Bug: the documented nginx configuration deleted a collection twice

Found by an independent tester of the clients (a model). A `DELETE` or its response was dropped, the collection was created again, and
the second copy removed its acknowledged rows.

**Cause.** By default nginx repeats `PUT` and `DELETE` on another node. Without a `request_id`, a node cannot tell a copy from a new request.

**Fix.** The configuration repeats nothing on the paths that have those methods. One such request now gets status 502 when a node has just failed.

**Test.** `test_write_is_not_repeated` runs the manual's configuration, and failed before the fix. With the new one, the tester's script passes for a lost response.
A delayed request can still apply after status 504, whose outcome is unknown.
