# Lead: Two groups claim one node if etcd is restored during `groups add`

**Found by** a model's reading of the code, and then reproduced in the simulator.

**Symptom.** A formation that etcd had lost reached some nodes just before the next one did, and neither group ever worked. If it
had reached only a minority and its head-end had died, every later `groups add` failed with "is being restored".

**Cause.** A spare joined whichever group it heard of first, and the report that showed it as a spare bound it to nothing. Adoption
needed a majority that had already joined.

**Fix.** A head-end reserves the members before it commits a group, and for 10 s they join no other. A group at its first version,
with no data and no entry in the stamp, is also adopted if spares among its members complete the majority.

**Cost.** One RPC to each member. After a commit with an unknown outcome, those spares take no slot for up to 10 s.

**What remains.** The reservation is in memory. The old race needs a restart of the node, or a delay of 10 s, between the commit and
the next poll of any head-end.

**Test.** The first two cases of `LostFormationTest` fail without the fix, and the third shows what remains.
