# A step of the clocks expires a playing viewer's ticket without a renewal

**Found by** a model-run regression run on a loaded host: `clients/expired_ticket_breaks_failover.py` failed in 7 of 7 runs with other fixes, and in 2 of 4 without them.

**Symptom.** After all clocks had advanced by 12 h, a restarted node rejected some viewers while the head-end was down, and they stalled when another node died.

**Cause.** The renewal after 6 h went by the monotonic clock alone. The script had passed only because its step came while every viewer was still opening connections,
whose rejection caused a renewal. On a loaded host, the first viewers had finished that.

**Fix.** A viewer also renews when its wall clock has advanced by 6 h since the grant, which it checks every 10 s. That covers a suspended host too. A clock with a constant error has no effect.

**Cost.** One timer event every 10 s for each session.

**Test.** That script, unchanged.
