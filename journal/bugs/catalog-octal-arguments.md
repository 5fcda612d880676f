# operator-3: A zero-padded number is read as octal

**Found by** an independent model-run test of this release's operator tools.

**Symptom.** `groups remove 010` removed group 8.

**Cause.** CLI11 converts integers with base 0.

**Fix.** Every numeric argument with a leading zero is refused, as are empty values; see
catalog-empty-group-argument.md.

**Cost.** None.

**Test.** `padded_group_index_is_octal.py` fails on 0.2.0 and passed with the fix.
