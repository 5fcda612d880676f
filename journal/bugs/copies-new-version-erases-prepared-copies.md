# A conversion or replacement erased the prepared copies before the new version had them

**Found by** an independent test of storage, by a model, as a lead.

**Symptom.** After `titles convert`, both old copies were erased while the new version had one, for 8 s on slow links. With a dead node in the other group, it stayed at one.

**Cause.** The old version was withdrawn as soon as one copy of the new one was readable.

**Fix.** The withdrawal and the acknowledgement wait for each prepared copy that the cluster can make; see [the decision](../copies-through-changes.md).

**Cost.** The command lasts as long as the copy, and the groups hold both versions for that time.

**Tests.** `test_new_version_has_its_copies_before_the_old_ones_are_erased`, and `stripecast-simulate --copies`.
