# streams 11 (rest): A stream that 0.2.0 moved resumes at its old position after its later group is abandoned

**Found by** a model-run review of the fixes for abandoned groups.

**Symptom.** The resume started where the stream had moved, without an error.

**Cause.** The pointers of 0.2.0 lack `is_pointer`, so they look like the records that a removed group hands over.

**Fix.** The catalog's group directory records that a group was abandoned. It has handed nothing over, so every record
that names it is a pointer, and the stream gets 404 like the group's others.

The removed groups whose positions it had taken are marked too.

**Left.** Nothing stored tells which groups 0.2.0 itself abandoned. A pointer to one of those is byte for byte a record
that a removed group has handed over, which must resume, so no test can require an error for it.

**Cost.** A field in the catalog stamp.

**Test.** `StreamServiceTest.AnUnmarkedPointerToAnAbandonedGroupIsNoPosition` and
`GroupDirectoryTest.AnAbandonmentCoversTheRemovedGroupsWhosePositionsItHad`.
