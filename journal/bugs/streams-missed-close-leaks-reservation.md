# streams 5: A stop during an owner's pause keeps the reservation for 30 minutes

**Found by** an independent model-run test of streams and accounts.

**Symptom.** An idle group refused viewers.

**Cause.** Nodes reported a close for only 2 s, and nothing read a paused stream's record again.

**Fix.** A node keeps a close until a poll has reported it. The owner also reads the record of each pause without
connections every 30 s.

**Cost.** That read.

**Test.** `tests/reproductions/streams/stop_during_headend_pause_leaks_reservation.py` fails on 0.2.0 and passed with
the fix.
