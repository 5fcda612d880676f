# streams 11 (rest): A stream that 0.2.0 moved resumes at its old position after its later group is abandoned

**Found by** a model-run review of the fixes for abandoned groups.

**Symptom.** The resume started where the stream had moved, without an error.

**Cause.** The pointers of 0.2.0 lack `is_pointer`, so they look like the records that a removed group hands over.

**Fix.** The catalog's group directory records that a group was abandoned. It has handed nothing over, so every record
that names it is a pointer, and the stream gets 404 like the group's others.

**Left.** Nothing stored tells which groups 0.2.0 itself abandoned, or which group took the records of one that was
removed. An unmarked pointer to a removed group therefore still counts as a position if that group's successor is
abandoned later.

**Cost.** A field in the catalog stamp.

**Test.** `StreamServiceTest.AnUnmarkedPointerToAnAbandonedGroupIsNoPosition`.
