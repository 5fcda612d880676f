# accounts-7: A link that only resumed a stream earlier revokes a later viewer

**Found by** an independent model-run test of the fixes for accounts.

**Symptom.** For a stream that started without a link.

**Cause.** In the fix of K19, `first_link_id` 0 meant both no link and an unchanged one.

**Fix.** `has_replaced_link` tells them apart.

**Cost.** 2 bytes in such a record.

**Test.** The tester's script `intermediate_link_revokes_later_viewer.py` failed before the fix and passed with it.
