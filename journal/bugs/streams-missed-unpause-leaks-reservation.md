# K38: An unpause just before a gateway's death keeps the reservation for 30 minutes

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** Reservations of streams that were not paused remained.

**Cause.** No poll had seen the unpause, and nothing read the record again.

**Fix.** The owner reads the record of each pause without connections every 30 s.

**Cost.** That read.

**Test.** `AccountTest.APauseWithoutConnectionsEndsWithAnUnpauseThatNoPollHasSeen` forces the order that
`tests/reproductions/known/gateway_death_after_unpause_leaks_reservation.py` leaves to chance. Both passed with the fix.
