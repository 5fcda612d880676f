# operator-11: A running head-end assigned a spare from a restored snapshot

**Found by.** An independent model-run test of the operator's tools, in this round.

**Symptom.** A node in maintenance lost its slot, and a cancelled drain returned.

**Cause.** The nodes' last reports carried no configuration, since it had matched the record from before the restore, so
the owner acted on the old record.

**Fix.** A head-end does not own a group while one of its nodes reports a later version or term than the record.

**Cost.** None.

**Tests.** The tester's script `snapshot_restore_ignores_maintenance.py` failed before and passed with the fix. So did
`snapshot_restore_with_dead_node_restarts_drain.py`.
