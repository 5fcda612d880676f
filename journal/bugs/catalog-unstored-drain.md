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

## S9: maintenance and replacements (0.4)

**Reproduced.** The end of a maintenance period in a group that was down was acknowledged, and was back after a wipe or a snapshot of etcd.

**Wrong guess above.** A forced replacement in such a group survived, because the spare stores the configuration and an adoption takes the latest assignment of any node. It was
acknowledged before that, however, so it was lost if the spare was paused.

**Fix.** `CommandRecorder` treats all three commands. Without a majority, a maintenance period goes to the stamp like a drain flag. A replacement waits for a majority or the new holder, and
otherwise fails with `unavailable`. A repeated request waits too; it had been answered at once.

**Rejected.** A replacement in the stamp: restoring it needs the spare, which may have another slot by then, and a replacement without its spare achieves nothing.

**Test.** `UnreachedSlotCommandTest`. Its cases for maintenance and for the paused spare failed before the fix.
