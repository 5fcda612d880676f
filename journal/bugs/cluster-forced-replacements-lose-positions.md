# release-upgrade-4: Forced replacements of all running nodes lose a group's positions and revocations

**Found by** an independent model-run test of the runbooks. 0.2.0 has it too.

**Symptom.** After `nodes replace --force` for each healthy node in turn, the group was `full` with intact titles, but lookups got 404 and revoked links worked.

**Cause.** A spare reads lost pieces from former holders, but records only from the present ones, which were all empty.

**Fix.** `force` no longer replaces a healthy node if the slots that are down or rebuilding could then include every copy of a record. It still replaces any node that is down, which is its purpose.

**Not covered.** An operator who stops each node and then forces its replacement declares those disks lost, and loses their records.

**Cost.** Such a loop fails at its fourth node, or the third in a group of three, until a rebuild has ended.

**Test.** `SpareTest.ForceKeepsAHealthyNodeThatMayHaveTheLastCopyOfAPosition`.

## S9: stopped nodes (0.4)

**Reproduced** in the simulator for groups of 3, 4 and 8: all nodes stopped and then replaced, or each in turn before a spare had copied from it. Lookups got 404 and a
revoked URL passed its check. In the group of eight that remained after the old nodes had returned.

**Cause.** "I have copied from every peer" counted as complete, although every peer was empty.

**Fix.** A new holder also copies from its slot's running former holders, and its scans say whether it still awaits one. A catch-up, and with it the rebuild, does not end while
the slots that await one, that have not been copied, or that are the node's own could have all copies of a record. The head-end releases former holders only after the rebuild, so they keep their disks.

| Option | Why not |
|---|---|
| Refuse `force` for a stopped node too | It would protect the records only as long as the operator then kept the node, and `force` exists for nodes that are down |
| Always wait for the former holder | One dead node would block its own rebuild |
| Count restored disks as awaiting | A group restored beside a node that is dead for good could then never be rebuilt, although its titles are intact |
| Revoke all URLs when the former holders are gone | `groups abandon` does that, and such a group has lost its titles too |

**Cost.** One more source while a running node is replaced. A group that has lost four of eight disks for good must be abandoned; before, forced replacements left it working, without the records.

**Test.** `ReplacedGroupTest`; all 12 cases failed before the fix.
