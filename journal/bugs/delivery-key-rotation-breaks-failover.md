# D3: After a key rotation, failover depends on a head-end

**Found by** an independent model-run test of delivery: long after a rotation, a restarted node rejected the old ticket while the head-end was down.

**Cause.** The viewer renewed its ticket only after a rejection. The expiry after 12 h had the same effect.

**Fix.** Nodes report the active key's id. When most report one that differs from the ticket's, the viewer renews within 8 s, and
repeats that every 15 s until it has such a ticket. It also renews after 6 h. Nodes could sign the ticket again themselves, but that would
carry a ticket forged with a leaked key past the rotation.

**Cost.** One renewal for each viewer after an activation, and one new field. A gateway renews when its player next waits for a segment.

**Tests.** `delivery/key_rotation_breaks_failover.py` and `ContinuityTest.FailoverAfterAKeyRotationNeedsNoHeadend`. No test waits for 6 h.
