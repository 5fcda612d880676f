# catalog 4 and L25: A head-end that wakes from a pause undoes later commands

**Found by** an independent model-run test of the catalog.

**Symptom.** It restarted a cancelled drain, released a prepared title, or ended a later maintenance period.

**Cause.** These requests had no identity, so their order was that of their execution.

**Fix.** The client takes a number from `POST /v1/commands` before its first attempt. The drain flag, each slot and each
preparation store the number of the last command that wrote them, and refuse a lower one. A request without a number
gets one when it is executed.

**Rejected.** A precondition on the group's version would fail after every takeover, and on each stale status.

**Cost.** One more request and one etcd write for each such command. Additive fields.

**Test.** `tests/reproductions/catalog/paused_headend_repeats_cancelled_drain.py`,
`tests/reproductions/leads/paused_headend_ends_later_maintenance.py` fail on 0.2.0 and passed with the fix.
`CommandOrderTest` replays an old number on each route.
