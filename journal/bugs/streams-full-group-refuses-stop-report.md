# G6 (rest): A full group refuses a `stopped` report after the playback's reservation has ended

**Found by** a model-run review of the fix of G6.

**Symptom.** The report got 503, so its position was not stored.

**Cause.** Its takeover was admitted like a viewer.

**Fix.** A ticket with `is_stopping` skips the capacity check, since the gateway serves no media on it. Any other grant of
that stream ends this reservation first, and is admitted anew.

**Cost.** A group can count more streams than its capacity until those tickets close.

**Test.** `StreamServiceTest.AFullGroupGrantsAStoppingTicketButKeepsNoCapacityForIt`.
