# rebuild-3: A node whose reads mostly failed became `active` without reading its other files

**Found by.** A model-run test of this round's storage fixes.

**Symptom.** After a restart, or without a spare, the group was `full` with every unwatched title corrupt on that node.

**Cause.** Only replicas with a failed read were verified while the node kept its slot.

**Fix.** Eight damaged pieces within an hour make the node verify its whole disk. The file `disk.unverified` carries
that across a restart.

**Cost.** The group is `rebuilding`, and refuses maintenance, until that scrub has ended; it uses idle capacity. One
truncated file can cause it.

**Tests.** The tester's script `failing_disk_is_not_scrubbed.py` failed before and passed with the fix. So did its
`--no-spare` trigger. `SlotRecoveryTest.MuchDamageInSomeReplicasMakesTheNodeVerifyItsDiskAcrossARestart` is new.
