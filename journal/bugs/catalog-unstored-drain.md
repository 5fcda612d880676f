# release-upgrade 2: A drain of a group that is down is lost with etcd

**Found by** a model-run reading of the code, and then by an independent model-run test of the upgrade.

**Symptom.** `groups drain` or its cancellation succeeded while the group's nodes were down. After a loss of etcd, the group had its earlier flag.

**Cause.** The command was acknowledged after its commit to etcd, but only the group's own nodes keep the flag.

**Fix.** The command waits until a majority of the group has the configuration. After 1 s, it stores the flag and its command number in the stamp
instead, and the witnesses confirm that. An owner commits the stamp's flag whenever its number is higher than the configuration's.

**Rejected.** Refusing the command for every group without a majority: `catalog/unavailable_group_blocks_other_moves.py` drains one, as an operator would.

**Not changed.** By reading, the end of a maintenance period and a forced replacement can be lost in the same way. The first expires by itself, and after the second
the slot shows its old holder as down, so the operator repeats it.

**Cost.** The command takes one more round trip, or 1 s if the group has no majority. It fails with `unavailable` if the witnesses have none either,
although etcd then has the flag. Two fields in the stamp.

**Test.** `UnreachedDrainTest` fails without the fix.
