# Lead: `nodes replace --force` ignores the node's new disk

**Found by** a model-run test of the runbooks, and reproduced in the simulator.

**Symptom.** Two disks of a group were lost and swapped, and there was no spare. The second node stayed `down`, and the documented command
asked for a further node.

**Cause.** A node with a holder's name is reserved for that slot, so it is no spare. It takes the slot by itself only while no other slot is
rebuilding, and the command considered only spares.

**Fix.** Without a suitable spare, the command gives the slot to the new disk.

**Cost.** None.

**Test.** `ForcedReplacementTest` fails without the fix.
