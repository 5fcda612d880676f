# K48: No scenario bounds a catch-up

**Found by** a model-run review of the tests of 0.2.0: catch-ups left `rebuild_mbit` after `evening_peak.json` had missed that bound twice.

**Verdict** of a reviewer who had not written the change. It is right for that key: a paused node misses a few megabytes, whose rate measures latency, and
the promise is about a spare's rebuild. But a slot is faulty until it has caught up, and nothing checked how long that takes under load.

**Fix.** The report has `max_catch_up_s`. `scenarios/faults/catch_up_at_capacity.json` restarts a node of a full group on a disk that lacks half of the library, and adds a
seek burst. Its bound of 42 s was set before the first run: 103 Mbit, times 1.5 for mirror layers, at the reserved 9% of the link, plus 5 s. That run took 28 s, without a stall.

**Cost.** None for users: the fix adds a report key and a scenario.
