# Bug 62: a filter of large floats blocked an I/O thread

**Found by** an independent tester of the limits (a model). A `$in` list of `1e308` took 25 µs a number to parse: 60 KB delayed
other searches by 270 ms, and 4 MB ran for 14 s past `timeout_ms`.

**Cause.** To compare exactly with stored integers beyond 64 bits, a float operand was printed with all of its 309 digits.

**Fix.** A large integer is its nearest float, the side of that float on which it lies, and its digits only if the two differ.
A float needs no digits, so parsing takes time and memory in proportion to the text. All comparisons give the same results.

**Cost.** Comparing a large operand with a stored integer beyond 64 bits converts that integer with num-bigint.

**Test.** `crates/filter/tests/large_numbers.rs` counts allocated bytes. The script passes.
