# New streams started in the group from which a shortfall had moved the others

**Found by** `scenarios/ci/small_shortfall_with_replicas.json`: a group's links fall from 60 to 4 Mbit/s at 10 s, and viewers still stalled at 36 to 43 s.

**Cause.** After the moves, the throttled group had the lowest utilization, and its nodes had too little waiting work to report the shortfall. New streams therefore chose it first, and overloaded it again.
In addition, the streams that the nodes retained nearly saturated them, so a loader could stall at a peak of its bitrate.

**Fix.** For 60 s after a group has shed streams, each head-end tries it after the others. This changes only the order, so nobody is refused for it.
The owner also moves as many streams again as were shed, up to half of the rest.

| Build | Runs that passed, 6 to 16 at once on four cores of a busy host | Latest end of a stall (the bound is 32 s) |
|---|---|---|
| Before | 2 of 6 | 43.3 s |
| With the order | 34 of 35 | 33.0 s |
| With the order and the margin | 23 of 23 | 30.4 s |

The margin's gain is not established. In 7 simultaneous runs of each, the last stall ended at 18.1 to 31.7 s without it, and at 16.6 to 22.4 s with it; in 16 runs beside other tests, five ended after 27 s with it.

**Left.** A shortfall that outlasts the 60 s attracts new streams again until the nodes shed them. A loader's stall does not itself cause a move.

After [stalled viewers counted toward the cutoff](streams-stalled-viewers-do-not-move.md), 20 of 20 runs on a busy host passed, and the last stall ended at 16.7 to 21.9 s.
