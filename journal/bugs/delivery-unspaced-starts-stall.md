# core-11, remainder: Viewers that ask for no start delay stall together

**Found by** reading, as a remainder of [aligned crowds](delivery-aligned-crowds-stall.md). With the players of 0.2.0 in `simultaneous_resume_stalls_viewers.py`, 29 of 70 stalled.

**Causes.** A library of 0.2.0 never asks for a delay. The present one took the grant of a repeated idempotency key for a new admission, whose phase admission has checked.

**Fix.** A grant counts as new only if its ticket has the request's `admission_id` and no earlier holder. For a viewer that does not announce its requests, every node computes
the delay at each seek or resume. The sender of the first unit withholds it, and answers probes with a deferral, which 0.2.0 obeys. None of the 70 stalled then.

**Failed attempt.** Requiring `resume_epoch` 1. A key that was refused before starts at a higher one, so new streams in `flash_crowd.json` asked for delays, and starts and unpauses waited 8 s.

**Open: an unpause of 0.2.0.** Its clock starts at once from a full buffer, and it discards any unit that arrives early. It needs the next unit within 4 s, from the slot that stores
it or from the parity slot. That is 8 s of one link, less the other streams' share and the time until it hedges, while one unit for a full group of eight takes 8 to 11 s. No
message of that version stops its clock. Its first start is exempt too: a node cannot tell a late one without comparing clocks, which made new streams wait 10 s.

**Cost.** In a crowd, such a viewer waits as long as any other, and all nodes compute its delay instead of one. A repeated key costs a round trip for a popular title. One additive field in the viewer protocol.

**Tests.** In `AlignedCrowdTest`: `ViewersThatRepeatTheirAdmissionsTogetherDoNotStall`, which was an expected failure, `ViewersThatRequestNoDelayAndSeekTogetherDoNotStall`, and the expected
failure for the unpause. They and the test of a cancelled unpause, which had once depended on the simulator's draws, gave the same results in 41 seeds.
