# release-upgrade-4: Forced replacements of all running nodes lose a group's positions and revocations

**Found by** an independent model-run test of the runbooks. 0.2.0 has it too.

**Symptom.** After `nodes replace --force` for each healthy node in turn, the group was `full` with intact titles, but lookups got 404 and revoked links worked.

**Cause.** A spare reads lost pieces from former holders, but records only from the present ones, which were all empty.

**Fix.** `force` no longer replaces a healthy node if the slots that are down or rebuilding could then include every copy of a record. It still replaces any node that is down, which is its purpose.

**Not covered.** An operator who stops each node and then forces its replacement declares those disks lost, and loses their records.

**Cost.** Such a loop fails at its fourth node, or the third in a group of three, until a rebuild has ended.

**Test.** `SpareTest.ForceKeepsAHealthyNodeThatMayHaveTheLastCopyOfAPosition`.
