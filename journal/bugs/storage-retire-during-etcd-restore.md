# catalog 10: `nodes retire` succeeded for a needed disk after a wipe of etcd

**Found by.** An independent model-run test of the catalog.

**Symptom.** The command exited 0 during a rebuild. Other commands answered 404 for existing groups and nodes in the
same window.

**Cause.** Only etcd's records were consulted, which lacked the group until its adoption.

**Fix.** The node's own report also refuses the retirement. Without a report, and before any 404 for a group or node,
the head-end reads etcd again and answers `unavailable` while a node or the catalog's stamp shows a group or version
that etcd lacks. A needed disk that 0.2.0 has retired may register again.

**Cost.** A 404 from these routes takes up to 0.5 s longer. A running `orphaned` node must be stopped before it can be
retired.

**Tests.** `tests/reproductions/catalog/retire_succeeds_during_etcd_restore.py` fails on 0.2.0 and passed with the fix.
`AssignmentTest.AFormerHolderIsNotRetiredAtAnyTimeAfterALossOfEtcd` tries throughout the window.
