# catalog 6: A restored snapshot overwrites the nodes' newer group configuration

**Found by** an independent model-run test of the catalog.

**Symptom.** A cancelled drain emptied the group.

**Cause.** Takeovers raised the snapshot's version and term above the nodes' before any node had answered.

**Fix.** A configuration that lacks a command number of another one reverts it, whatever its version. Nodes refuse it,
the head-end does not own it, and the adoption takes each setting from the later command.

**Second trigger.** With a running head-end, the planner still moved titles in the second before the adoption. It now
ignores the drain flag of a configuration that the nodes have superseded.

**Rejected.** Taking over only after hearing a majority would leave a dead lowest group, and so the planner, without an
owner.

**Cost.** Additive fields. Commands given under 0.2.0 have no number, so only snapshots that miss a later one are
recognized.

**Test.** `tests/reproductions/catalog/snapshot_restore_restarts_cancelled_drain.py` fails on 0.2.0 and passed with the
fix.
