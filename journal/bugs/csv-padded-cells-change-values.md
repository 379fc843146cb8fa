# Bug: padded CSV kept quotes in values and spaces in ids

Found by an independent tester of file import (a model). `, "billing"` was stored with its quotes, and an
aligned id with trailing spaces.

**Cause.** A quote after a space is text to the parser, and only spaces after every delimiter counted as
padding.

**Fix.** Cells are also trimmed if the id's name, or two names, of the header are padded. One other name does
not suffice, since a stray space must not change all text. In a padded file, a space before an opening quote
is refused.

**Test.** `padding_does_not_become_part_of_a_value` failed before the fix. The tester's script passes.

**Later.** Counting padded names [changed valid files](csv-header-spaces-trim-text.md), and was replaced by a
test of alignment.
That [was removed too](csv-trimming-depends-on-id-length.md): the script now sees its padded id refused, and
[other aligned cells keep their spaces](csv-aligned-quoted-vectors.md).
