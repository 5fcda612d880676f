# D10: After a blocked pipe, `play --resume` skips media that was never written

**Found by** an independent model-run test of delivery: the reader stopped in unit 2, and the resume began at unit 3.

**Cause.** `play` paused only when the next unit had begun, and the viewer had by then stored that unit as the position.

**Fix.** The viewer calls `OnUnitDue` before a unit becomes the position, and `play` pauses there until the previous write has
ended. At most one write is outstanding, so the queue of writes is gone.

**Cost.** One more optional method of `ViewerObserver`. Bytes that a pipe has accepted count as written.

**Test.** `delivery/blocked_pipe_resume_skips_media.py`. Two tests of `test_play.py` waited for unit 1 to begin while unit 0 was blocked, which was the bug; they now
expect the pause after unit 0.
