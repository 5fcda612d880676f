# streams 11 (rest): A stream that 0.2.0 moved resumes at its old position after its later group is abandoned

**Found by** a model-run review of the fixes for abandoned groups.

**Symptom.** The resume started where the stream had moved, without an error.

**Cause.** The pointers of 0.2.0 lack `is_pointer`, so they look like the records that a removed group hands over.

**Fix.** The catalog's group directory records that a group was abandoned. It has handed nothing over, so every record
that names it is a pointer, and the stream gets 404 like the group's others.

The removed groups whose positions it had taken are marked too.

**Abandonments by 0.2.0.** Nothing stored tells which groups those were, and their pointers were at first thought to equal the records that a removed group hands over.
They differ: 0.2.0 removed a group only after every reservation had ended, so a handed-over record is released, and a pointer is not. An unreleased record of 0.2.0 whose
group left without a command number now gets 404. A handed-over record whose release reached no node that was copied would get it too.
`StreamServiceTest.OnlyAReleasedRecordOfAGroupThatLeftWithoutACommandIsAPosition` shows both kinds.

**Secondary copies.** An independent model-run test found that the copy in a stream's secondary group is released too, so after an abandonment by 0.2.0 it counted as the position.
Telling it by its sequence failed: the copy had sequence 2, because the gateway of 0.2.0 stores the granted position in every group that it reads from. Telling it by generation 0
and a secondary group made `hints/slow/abandonment_by_old_version_resets_position.py` pass, and **was undone.** A model-run review showed that 0.2.0 clears the generation at every ticket but
keeps the position. So after an ordinary removal, a stream that had been resumed at 41:00 without a later report got 404: a position lost without any fault, to avoid an
old one after the loss of a group. The two records have the same fields, so the stored data cannot decide it.

**Decided: an error for both.** A resume at an old position is a wrong answer, and an error is not, so that rule is back. The 404 now names the record's position, at which the caller can start a new stream.
It affects only a stream of 0.2.0 with renditions in two groups, whose group left under 0.2.0, and which has had no report since its last grant.
`StreamServiceTest.ASecondaryCopyOfAGroupThatLeftWithoutACommandIsNoPosition` requires that error, and that a handed-over record with a report resumes.

**Cost.** A field in the catalog stamp.

**Test.** `StreamServiceTest.AnUnmarkedPointerToAnAbandonedGroupIsNoPosition` and
`GroupDirectoryTest.AnAbandonmentCoversTheRemovedGroupsWhosePositionsItHad`.
