# commands-1: A head-end that reaches half of a healthy group abandons it

**Found by** an independent model-run test of this release's fixes.

**Symptom.** With four of eight nodes cut off from the head-ends, the abandonment succeeded while a viewer played.

**Cause.** The first fix of L3 consulted the nodes only through the suspicion of a majority.

**Fix.** A slot also counts as running if any node that answers receives its heartbeats.

**Cost.** An abandonment right after nodes die is retried for about a second.

**Test.** `AbandonmentGuardTest` cuts off 2, 4 and 7 nodes. `cut_off_headend_abandons_healthy_group.py` passed with the
fix.
