# A rolling restart stalled the viewers, because a node without leases was `active`

**Found by** the [independent check](../independent-check-0.4.md), by reading, and then in the simulator.

**Symptom.** The runbook's rolling restart stalled 16, 12 and 13 of 16 viewers in groups of three, four and eight. With the [peer leases](direct-isolated-node-serves-revoked-stream.md) disabled, it stalled none.

**Cause.** A restarted node sends viewers nothing until it has copied its peers' recent records, at 2% of its link. Its status did not say so, and the next node's maintenance was granted meanwhile.
The same held for a node of eight with four links down, which has no leases and is not suspected. No test restarted nodes in turn while their records took seconds to copy.

**Fix.** A node without leases reports `has_unverified_data`, as it already does just after a start. It is then `rebuilding`, and the group's other nodes get no maintenance or unforced replacement.
Reporting the slot as unrebuilt was rejected: that counts as a fault, and would keep a spare from a peer that is really dead.

**Tests.** `RollingRestartTest` and `MaintenanceIsRefusedBesideANodeWithoutLeases` failed before the fix.
