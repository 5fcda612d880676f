# The last resort, second units and recovery from an overload

## Problem

The [independent check](independent-check.md) of `96cf785` left three findings: stalls of second units with one fault, a group that
stayed late for 20 s because viewers kept excluding healthy slots, and stalls that began over 5 s after a double fault. The one
stall on [48 machines](real-machines.md) was a second unit too. Each finding now has a file in `scenarios/faults`. Unless stated,
4 to 16 runs shared 20 cores, which were often over 80% busy.

## Second units

`slow_downlinks_in_group_of_twelve.json` failed 11 of 11 runs on `da4d913`, with 1 to 39 stalled viewers; two of those runs had idle
cores. The guess had been a slow chain: a priority inversion in the piece reader, or packet loss. Tracing each hop found neither as the
main cause. Nearly all stalls had this history:

1. A viewer showed its first frame after one unit, which left 2 s for the second.
2. The second and third units shared its downlink. After 0.8 s it found a healthy sender "too slow", closed that connection and
   discarded the bytes that had arrived, up to two thirds of the unit.
3. The reconstruction had 1.2 s, and often passed through the node whose disk really was slow.

| Change | Runs without a stall | Least slack of each run, s |
|---|---|---|
| None | 0 of 11 | |
| A *hedge*: the late sender keeps its transfer until either copy arrives. Also a second unit before the first frame if a transfer takes over 0.1 s, instead of about 0.26 | 12 of 14 | 0.2 to 1.8 in those 12 |
| The load program's downlink keeps its rate on a late event loop | 6 of 6 | 0.9 to 1.9 |

The last row is a correction of the harness, not a gain of the system. The emulated downlink read 10 ms of data in each loop
iteration. Load processes waited for a core 30 to 60% of the time and ran up to 0.4 s late, so "25 Mbit/s" became a fraction of the
bitrate. That stalled 202 viewers in one run of the second row. The other failure there was one stall of 3 ms: a node was paused while it worked off 3 s of
backlog from a slow disk that it had not reported.

The second unit costs time. In `pause_and_rebuild.json` (50 Mbit/s downlinks; three alternating runs each on an idle host), the median
start went from 0.23 to 0.39 s and the median seek from 0.17 to 0.31 s; p99 went from 0.66-0.85 to 0.86-0.89 s and from 0.46-0.49 to
0.60-0.63 s. Always waiting for two units was not built: it would double the work that goes first in a seek burst, where
`evening_peak.json` has little margin.

With fast downlinks only the hedge and the damping below apply. One group lost 8% of its nodes' packets for 50 s, with 300 viewers in sessions of 6 s. That
stalled 33 viewers before and 7 after; at 3% neither build stalled (one run each). Exclusions for silence are not hedged, and
caused some of the 7.

### Bursts of resumes

In `crowd_resumes_in_phase.json`, 900 viewers of one title all resume every 10 s, with no fault. Each node sends first units at its
full rate, and their second units converge on a few other nodes.

| Change | Stalled viewers in each run | Start wait p99, s |
|---|---|---|
| `da4d913`, with 14 bursts instead of 6 | 2, 8 | |
| The hedge | 0 | 3.9 |
| A start fills its buffer while a heartbeat reports a node behind schedule | 3 | 4.1 |
| Also: a start that waited 0.2 s takes a second unit, all its units keep its position in the queue, and sockets hold less (below) | 0, 0, 0, 0 | 2.9 to 3.2 |

Heartbeats are too slow for a burst, and that rule showed no gain by itself. It is kept for a node that falls behind while the
senders of first units have no queue, which the viewer's own wait cannot show.

Waiting for more units may have a cost when every viewer of a full, degraded group seeks within 1 s: in one of nine runs, 29 waited over 10 s for the
two busiest nodes (before, one viewer did in one of eight). After a wait of 1 s, a start's later units therefore get the deadline that they would have in playback. The
seek wait at p99 was then 5.2 to 6.5 s in three runs, and one run of the crowd had no stall and a start wait of 5.2 s. More runs showed that this was
[not enough](startup-backlog.md).

## Damping

`group_wide_throttle.json` halves all eight 10 Mbit/s links of a full group for 8 s. Stalls are certain; the question is when they end.

| Cumulative change | Viewers that stall over 5 s after the fault, each run | Longest stall, s |
|---|---|---|
| None: 350 exclusions a second for 15 s | 159, 108 | 27 to 31 |
| The hedge, and a unit must be 0.5 s later than the median of the last three | 3, 8, 5, 12 | 12 to 13 |
| No last resort and no hold-down while that median is below 0.9 s | 21, 0, 0, 0 | 12 to 13 |
| A queued unit whose viewer has stalled moves behind the playing streams | 2, 0, 0, 3 | 12 to 13 |
| Nodes announce that most of the group is behind schedule | 2, 0, 0, 1, 0, 0 | 8 to 11 |
| The third row removed again | 0, 3, 0, 0, 0, 2 | 8 to 11 |
| Work without a deadline is charged twice while transfers are late (not kept) | 1 in two of 8 runs | 9 to 12 |
| 0.3 Mbit/s of the link is set aside for heartbeats | 0 in 8 runs | 8 to 12 |
| Sockets hold less (below), together with the rules for bursts of resumes | 0 in 3 runs | 5 to 10 |

A viewer's own history is weak evidence, because the units behind a stall arrive with seconds of slack. The nodes know better. Requiring that
*neither* of the last two units was late was rejected: a false alarm followed by a really slow node would then stall with one fault.

The last stalls came from the shaper, which dropped about 200 packets a second long after the fault. Heartbeats and keepalives were not paced,
and are an estimated 3% of such a link.

## Unsent data in sockets

In `throttled_and_dead_node.json`, viewers need a throttled node because another has died. After the throttle, its units kept arriving at their
deadlines for up to 9 s. Each socket had accepted a whole unit (`TCP_NOTSENT_LOWAT` was 512 KiB), and that backlog drains in no order.
The limit is now 2.6 ms of the link, from 8 to 512 KiB, so links of 1.6 Gbit/s and more keep the value that
[saves CPU time](cpu-per-viewer.md).

| Build | Runs with no stall later than 5 s after the double fault |
|---|---|
| 512 KiB, `da4d913` | 11 of 11 here, 2 of 4 on a slower machine |
| 512 KiB, with the changes above | 8 of 11 |
| 32 KiB | 13 of 13, and then 6 of 9 in the independent check |
| Also: a lagging node charges startup work three times while its units are late (not kept) | 11 of 14; the longest stall grew from 12 to 21 s |

The first 13 runs suggested a fix, but the table does not show that the limit helps. With 32 KiB, up to 170
connections were still blocked at the end of the throttle, and the shaper dropped thousands of packets in the following seconds. The
scheduler's own queues were short, so it gave up to half of the link to stalled viewers. [socket-backlog.md](socket-backlog.md)
has the fix. The limit is kept because the previous section's last row improved, but it was not measured alone there.

## Separate connections for background chains

An `evening_peak.json` run on `cb90021` had 30 cores, of which other runs used 3 to 7. It failed with five stalls, all reconstructed second units during
the rebuilds. The guess was that their partials waited behind rebuild data in socket buffers. `eb22b9d` gives background chains their own
connections. In four pairs of one-group runs on 4 cores, the least slack was 2.9, 2.1, 2.7 and 3.3 s without it, and 1.5, 1.5, 3.0 and 2.9 s with it. On 2
cores both builds collapsed. It was reverted. A host that runs out of CPU time can still stall viewers.
