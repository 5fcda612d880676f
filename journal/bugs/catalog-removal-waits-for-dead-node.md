# procedures-7: `groups remove` waits forever after a power loss leaves a node of a small group dead

**Found by** an independent model-run test of the documented procedures.

**Symptom.** The command printed "Copying the positions of group 1" and never exited.

**Cause.** The other nodes of a group of three or four cannot catch up without the dead one, and the copy waits for them. Only two faulty slots counted as an obstacle.

**Fix.** While the group has a faulty slot, the owner checks that its nodes are current, and otherwise says that the node must be started or replaced. The command
exits 1 after 15 s. The removal still needs that node or a spare, like a resume in such a group.

**Cost.** One read of the group for each repetition of the request while a slot is faulty.

**Test.** `procedures/removal_never_ends_after_power_loss.py` fails without the fix.
