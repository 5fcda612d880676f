# K54: The stopped owner and the 30-day retention had no test on real processes

**Found by** a model-run review of the journal.

**Fix.** `streams/stopped_owner_keeps_paused_reservation.py` and `streams/positions_last_thirty_days.py`. Both passed at
once, so they show no new bug. They failed on a build that skipped the read of the stored pause and kept positions for 29
days.

**Cost.** None for users: only tests were added.
