# players-6: An outage of all viewers makes healthy nodes lag

**Found by** an independent model-run test of players, as the rest of [D8](delivery-viewer-outage-marks-nodes-faulty.md): up to five faulty slots, and refusals.

**Cause.** The first poll after a write to an idle connection counted the short messages that had been delivered long before. Each node thus claimed to reach viewers during
the outage, and its peers concluded that the fault was their own.

**Fix.** Bytes from before such a write do not count. Stalls that a node shares with most peers are also forgotten, so that it does not lag if its connections recover last.

**Cost.** One more system call for each unit.

**Tests.** `slow/outage_of_all_viewers_marks_nodes_faulty.py` (by hand, 111 s), and two cases of `HealthMonitorTest`. A simulated outage of 200 viewers did not show the bug.
