# The order of the deadlines of loaders and nodes

## The problem

The loader's failover slack (1.4 s), the node's least deadline (3 s), its slack guard (1.5 s) and the chains' timeout (6 s) were each chosen alone, in four files. Two scenarios showed that they disagreed:
a cut-off node during a seek burst ("late"), and a burst of all viewers beside a dead node ("starve"). They are now in `src/protocol/deadlines.h`, and `DeadlineOrderTest` runs the real queue against them.

## The least deadline

An urgent request waits behind seeks for the least deadline minus the slack guard. That must be below the silence timeout (0.75 s), or a healthy node causes a failover. It must also be below the 0.65 s that remain
after the failover of a seek's second unit.

| Option | Result |
|---|---|
| An earlier failover | Not built. It needs over 1.5 s, which a second unit does not have, and a loader would leave nodes that are within their schedule |
| Two deadlines for each job: the true one for the order, and 3 s for detecting an overload | Not built. It adds a field to every priority and to the chains' messages |
| 1.5 s | Not run. Any client could then stop all seeks at a node at once |
| 2 s (chosen) | The wait is 0.5 s, and a second unit's deadline is taken as it is |

I expected `GreedyStreamTest` to fail with 2 s, since the 3 s were introduced against clients that claim `deadline_ms=0`. It passes: the limit on jumps, which came later, does that work.

## Runs

Real processes with TLS on three cores of a host with a load of 110 to 250, one run for each cell. Each row adds to the one above it.

| Change | Late: stalled loaders | Starve, seed 1: stalled, and p99 seek wait | Starve, seed 2 |
|---|---|---|---|
| None | 90 | 23, 12.7 s | not run |
| A least deadline of 2 s, and 20 s for a start's chain | 0 | 2, 7.7 s | 3, 9.9 s |
| Jumps count only the player's requests, and a retry keeps its rank | not run | not run | 4, 10.9 s; no underrun, all four are waits over 10 s |
| A gateway fetches nothing ahead for a loader | not run | 2, 8.0 s; both are waits of under 11 s | 0, 7.6 s |

Only a start that the node itself has failed keeps its rank. If a cancelled or a concurrent request did, a client could hold the head of the queue for free. The loader does not need more, since it keeps its oldest request open.

## The spacing of jumps

The spacing made [a seek's second unit late](bugs/discarded-unit-delays-a-second-unit.md). These are the refusals of 60 admissions in `GreedyStreamTest`, for 4 × 1, 5 × 1 and 4 × 4 looping requests:

| Option | Loops with `deadline_ms=0` | With `deadline_ms=2000` |
|---|---|---|
| Any jump with a deadline may come one unit early | 5, 11, 5 | not run |
| It may come as early as its deadline is away, up to one unit (chosen) | 0, 0, 0 | 5, 10, 5 |

**Cost.** A loop that claims 2 s looks like a viewer who seeks twice. Four or five such streams on one link of 10 Mbit/s pause admission for up to 1 s, until their three jumps are spent. A stall is worse.

## Results

With all changes, at a load of 70 to 115 on 32 cores, one run for each seed:

| Scenario | Seeds | Underruns | Waits over 10 s | p99 seek wait, s |
|---|---|---|---|---|
| Late | 1, 3 | 0, 0 | 0, 0 | 4.2, 2.2 |
| Starve | 1, 2, 3, 4 | 0, 0, 0, 0 | 0, 0, 3, 2 | 7.3, 6.3, 11.7, 9.8 |

**The second scenario remains open,** although it passed on its own seed: a few seeks wait for up to 12 s.

## What failed

The last seeks of a burst beside a dead node wait for the busiest node, whose link is nearly full with the streams that play again. I made nodes ask early seekers to withhold their first frame for twice the backlog of starts,
up to 3 s, to leave more capacity to the late ones. The p99 wait was 5.5 and 6.1 s on seeds 1 and 3, against 4.1 and 6.9 s without it, and one viewer still waited 10.8 s. It was not kept.

Not tried: a gateway's fetch continues after the loader has cancelled its request, and a gateway does not know the deadline of a loader's request, so it mostly fetches it as a seek.
