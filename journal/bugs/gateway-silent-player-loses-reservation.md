# CON-2: A player without reports keeps its reservation for only 10 minutes of a pause

**Found by.** A comparison of the documents with the promises.

**How it showed.** Its unpause could be refused, although 30 minutes are promised.

**Cause.** The gateway cannot tell such a pause from a departure, and had a shorter timeout for it.

**Fix.** It has the timeout of a reported pause.

**Cost.** A player that leaves without a report holds its capacity for 30 minutes instead of 10. Its own link can still
reclaim it after 60 s.

**Tests.** `test_player_without_reports_keeps_its_reservation_for_a_pause_of_30_minutes`, which advances the gateway's
clock, fails before the fix.
