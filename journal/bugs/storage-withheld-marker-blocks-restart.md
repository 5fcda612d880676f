# operations 18: A restarted node stayed `rebuilding` while another group was down

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** With group 0 off and one new title in group 1, two restarts in group 1 made it refuse every viewer.
Operations 6 has the same cause.

**Cause.** The owner withholds markers that it cannot confirm, and said only that its list was incomplete. A node then
waited, although it had those replicas.

**Fix.** The owner names the withheld replicas. A node's list is complete once it has a marker or the files of each.

**Cost.** One new field in the marker listing.

**Tests.** `tests/reproductions/operations/restarted_node_stays_rebuilding.py` fails on 0.2.0 and passed with the fix.
So did `operations/healthy_group_refuses_viewers_after_restart.py`.
`SlotRecoveryTest.ANodeRestartsWhileTheOwnerWithholdsAMarker` is new, and `WithheldMarkerTest` still shows that a spare
without the replica waits.
