# K27: Viewers that seek in a loop get new viewers refused

**Found by** an independent model-run check of 0.2.0: 3 of 40 requests were refused beside 48 looping viewers, in a group with room for over 100.

**Cause.** Each stream's seeks had a burst of 16 s of media on every node in the queue for starts, and a group admits no one once that queue
has been busy for 2 s.

**Fix.** After five seeks, and then one in 4 s, a session's seek gets only spare capacity for its first 2 s. A loop then adds no more
to that queue than its playback would. Loops also keep a node busy with work that falls short of its configured rate, which closed admission in one of twelve seeds of
`SeekLoopTest`. While work beyond reservations is waiting, a node therefore reports a shortfall only once reserved work takes half of the measured rate.

**Cost.** On a saturated node, a viewer who has just made more than five seeks waits up to 2 s longer.

**Tests.** The simulated `faults/seek_loops.json` had 29 and 24 refusals in two seeds before the fix, and none after it. `SeekLoopTest` again admits
each viewer while the earlier ones loop, which restores the assertion that K46 names.
