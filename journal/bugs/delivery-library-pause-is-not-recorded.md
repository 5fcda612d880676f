# clients-3: A library viewer's pause is not recorded

**Found by** an independent model-run test of the clients: lookups of a paused stream alternated between `playing` and `paused`, and its reservation never ended.

**Cause.** A node ignores a report whose sequence it already has, and a pause did not raise the sequence. Only the nodes that had missed the unit's report stored the pause.

**Fix.** Each change between paused and not paused raises the sequence.

**Cost.** One more position write on each node for a pause and for its end. A player with the library of 0.2.0 keeps the bug.

**Tests.** `library_pause_is_not_recorded.py`, and `test_blocked_pipe_pauses_playback`, which failed without it once `play` paused between units.
