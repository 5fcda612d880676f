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
Telling it by its sequence failed: the copy had sequence 2, because the gateway of 0.2.0 stores the granted position in every group that it reads from. The generation does
tell it: that gateway raised it only for a player's report, which went only to the group with the position. Such a record with generation 0 and a secondary group now gets 404.
`hints/slow/abandonment_by_old_version_resets_position.py`, with the programs of 0.2.0, failed before and passes. `StreamServiceTest.ASecondaryCopyOfAGroupThatLeftWithoutACommandIsNoPosition` replaces it in CI.

After an ordinary removal by 0.2.0, a split stream without a report since its last ticket has the same form and gets 404 too. Its position is 0 if its player never
reported, and otherwise the one that it was resumed or taken over at. An error was preferred to a position that may be wrong.

**Cost.** A field in the catalog stamp.

**Test.** `StreamServiceTest.AnUnmarkedPointerToAnAbandonedGroupIsNoPosition` and
`GroupDirectoryTest.AnAbandonmentCoversTheRemovedGroupsWhosePositionsItHad`.
