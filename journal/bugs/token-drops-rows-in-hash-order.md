# Bug: a token dropped the rows of one write in hash order

Status: fixed

Found by a tester (a model) who read the code. After a write of 16 rows and a write of one, the token lacked the row with the highest key
instead of the first one upserted. P8 then did not cover one of the last 16 rows.

**Cause.** The rows of one write share a commit timestamp, and the key broke that tie.

**Fix.** Their order in the token breaks it, in Rust and in Python. Any two tokens hold prefixes of a write's rows, so a merge is still commutative.
Subtracting a row's index from its timestamp was rejected, because the writes of one batch have consecutive timestamps.
A client of 0.3 still sorts by key when it merges tokens.

**Tests.** `later_writes_displace_the_rows_of_one_write_in_upsert_order`, in both languages.
