# Stalled viewers stayed in a group that was short of capacity

**Found by** `MoveTest.TheViewersThatAShortfallShedsMove`, which failed on 6 of 16 other seeds.

**Symptom.** The links fell from 50 to 2 Mbit/s, and nearly all 60 viewers stalled within 5 s. The first of them moved after 20 to 24 s, beside an idle replica. In one of three traced runs, those that remained still stalled after 45 s.

**Cause.** The owner moved only the streams after the nodes' admission cutoff, which a node computes from the deadlines in its own queue. Here the backlog was in the links' queues, so the viewers stalled before
a node missed a deadline. A stalled stream's units have no deadline, so there was no cutoff until enough viewers played again to overload the nodes.

I first suspected the rate estimator's steps, and a head-end that could not write to the group. The estimates were right within 2 s, and the group stayed writable.

**Fix.** While its group is short of capacity, a node also reports a cutoff that leaves out as many of the latest admissions as it has stalled viewers. The earliest stalled viewer's admission was rejected as
the cutoff, because one viewer with a slow downlink would then empty the group. The nodes' own shedding is unchanged.

**Result.** In 16 seeds, the moves begin after 7 to 8 s and the last stall after at most 9 s. The test now allows 12 s instead of 25, and passes on 24 of 24 seeds.

**Cost.** If nearly all viewers stall, nearly all move: 57 to 60, where 29 to 46 did. The other group admits them only within its capacity.

**Left.** Only the stalls of the viewer library count. The streams of gateways and loaders move with them, or after a cutoff from deadlines.

## Viewers' own congestion counted as a shortfall

With that fix, `faults/congested_viewers.json` missed its least slack in the simulator, with 0.577 s against 0.6. Congested paths lower the links' estimates for a moment, and their own stalls then gave a cutoff, which would have moved
healthy streams. Stalls now count only after 2 s of shortfall, and the file passes again. With one group, though, the cutoff changed only the simulator's random sequence. The margin is as thin as before: ten seeds gave 0.58 to 1.2 s,
and [the cause](../congested-viewers.md#left) remains.
