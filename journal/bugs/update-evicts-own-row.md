# Bug 65: an attribute update removed the session's fresh note from its token

**Found by** two independent testers, of histories and of queries (models). After a note and an update of 16 other
rows, 2% to 6% of the searches that had to return the note omitted it.

**Cause.** `get_own_rows` named updated rows as well as upserted ones, and a token has 16 positions. The checker's
session model made the same mistake, so it demanded the wrong rows.

**Fix.** A token names only upserted rows, as the documents always said. The checker's model does too, from cluster version 3.

**Cost.** A row that a session only updated has the ordinary recall. Giving such rows the free positions was rejected:
a session has none after 16 upserts, so nothing could have been promised.

**Test.** `attribute_updates_displace_no_upserted_row` in `crates/server/tests/contract/own_rows.rs`. Both scripts now
report no miss, in 1,120 and 1,000 searches.
