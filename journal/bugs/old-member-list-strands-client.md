# Bug: an old member list left a client without a usable node

A lead from reading the code (by a model), confirmed with scripted nodes. With its seed dead, the client never
returned to a healthy member.

**Cause.** A node that catches up reports the members of an earlier time, and both clients dropped all others.

**Fix.** The list of a node that is not ready adds members but removes none.

**Test.** `member_list_of_a_node_that_catches_up_removes_no_member`, in both languages, failed before the fix.
