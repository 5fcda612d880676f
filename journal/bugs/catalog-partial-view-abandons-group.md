# L3: A head-end with a partial view abandons a healthy group

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** A head-end that could not reach the owner and two nodes destroyed the group's titles.

**Cause.** The guard trusted that head-end's own, possibly old, view.

**Fix.** Every live head-end contacts the group's nodes at the time of the request, and must answer. The group is lost
only if two slots answer none of them and, where a majority runs, that majority suspects two slots. The reply waits
until the nodes that answer have stored the removal.

**Rejected.** Forwarding the request to the owner would only have moved the single view.

**Cost.** One new RPC. Abandonment is unavailable while a head-end of 0.2.0 runs, or one that writes heartbeats does not
answer.

**Test.** `tests/reproductions/leads/isolated_headend_abandons_healthy_group.py` fails on 0.2.0 and passed with the fix.
`AbandonmentGuardTest` cuts the only head-end off from two nodes.
