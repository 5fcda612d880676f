# Lead: Two groups claim one node if etcd is restored during `groups add`

**Found by** a model's reading of the code, and then reproduced in the simulator.

**Symptom.** A formation that etcd had lost reached some nodes just before the next one did, and neither group ever worked. If it
had reached only a minority and its head-end had died, every later `groups add` failed with "is being restored".

**Cause.** A spare joined whichever group it heard of first, and the report that showed it as a spare bound it to nothing. Adoption
needed a majority that had already joined.

**Fix.** A head-end reserves the members before it commits a group, and for 10 s they join no other. A group at its first version,
with no data and no entry in the stamp, is also adopted if spares among its members complete the majority.

**Cost.** One RPC to each member. After a commit with an unknown outcome, those spares take no slot for up to 10 s.

**After the reservation.** It is in memory, so the race returned after a restart of the node or a delay of 10 s. A longer or stored reservation
would only move that limit, or block a spare for good if its head-end died. The conflict is now resolved instead. A head-end with current records tells a node to leave a
group that the stamp does not list, if another group has its index or too many of its nodes. The node does so only if it has no file and no marker, and its own
stamp does not list the group; it may join that group again. A majority stores the stamp before a formation is acknowledged, so no such group can lose that majority. This also
frees nodes that are already stuck. A snapshot that brings back the lost formation no longer prevents the adoption of the listed group.

**Test.** All cases of `LostFormationTest` but `ANodeWithFilesNeverLeavesItsGroup` fail without the fixes.
