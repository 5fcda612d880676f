# Slow nodes, and what random fault combinations found

## Problem

On commit `ec41bbf`, all 31 files of `scenarios/faults` passed, and so did seven soaks (four of 480 s, three of 1,800 s).
They nearly all use 1 Mbit/s titles, unlimited downlinks and a warm cache. A throwaway generator therefore drew 140 s
scenarios over group size (3 to 12), bitrate and link (0.05 on 10 Mbit/s up to 8 on 400), `vbr_peak_ratio` (1 to 3),
`downlink_mbit`, `full_chain`, disk and memory limits and load (most above the admitted limit), with about five node
faults each, many of them together with a seek burst, reconnects or a flash crowd. Each 8-core virtual machine ran four to
seven at once, often with 7 cores busy.

| Build | Runs | Failed |
|---|---|---|
| `ec41bbf` | 40 new draws | 8: six with stalls, two with a node killed for exceeding `cache_mib` |
| First version of the changes below | 50 new draws; 10 repeated | 7; 1 |
| With corrections 1 to 5 | 20 new; 18 repeated | 1; 2, both with a downlink below the limit at the end of this page |
| With 5 kbit/s of overhead in admission | 60 new | 2 |
| With 10 kbit/s | 50 new; 2 repeated | 1; 1 |
| With corrections 1 to 7 | 40 new; 3 repeated | 0; 0 |

From the third row on, downlinks were drawn from 2.67 times the peak unit's rate upward, not from 3 times the mean.
Seven failing draws are now files in `scenarios/faults`, unchanged but for their names.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A node cannot see a slow link: sockets accept 512 KiB each, so it sends "at full speed" | A throttle to 65% was suspected after 6 s, through lost heartbeats; 5 stalls | Viewers confirm 4 to 40 sampled transfers a second |
| A node that is partitioned from its viewers keeps their units until the 30 s idle timeout | Killed at 160 MiB after 6 and 10 s | It finds itself lagging and ends its subscriptions |
| An excluded node has no late units, so it recovered within a second, and never got a spare | A disk at 0.25 MiB/s stalled 29 viewers over 45 s | It lags until it passes a throughput probe |
| The arrival of a later unit restarted the viewer's wait for a slow sender | A second unit was given up 2 s after its deadline | Bytes explain only the time that they take |
| The failover budget assumed units as long as the first | Stalls without any fault at `vbr_peak_ratio` 3 | The first slices give the length of the next two units |
| A node sent a new configuration to all viewers at once | With 860 viewers on 10 Mbit/s, healthy connections were reset about 8 s later. That fits 15 synchronized probes of TCP, 500 ms apart, which the shaper drops; no packet trace was taken | The broadcast is paced |
| Pacing and admission ignored control packets | 50 kbit/s streams filled links to 100.4% | Both charge them |

Options for the slow link: the kernel's count of unacknowledged bytes needs a new call in `Connection` and in the simulator;
position reports already confirm units, but up to 4 s late; complaints from viewers would let a few of them remove a node.
For the recovery, a hold that doubles with each relapse is simpler than a probe, but keeps a healthy node excluded while
the next fault begins. None of these was built.

## Corrections to the first version

1. A popular, large unit on slow downlinks made a healthy node lag. Only units of about the mean length are sampled.
2. Peers that were late at full speed no longer vetoed the disk symptom, and on a saturated host a healthy node lagged.
   The veto is back, and the disk must be busy.
3. Slow viewers switched senders up to 69 times, because abandoned transfers filled their downlinks but were not counted.
4. With slow downlinks, the 1.5 s slack guard did not cover two units at once. The schedule now carries a margin.
5. Late reads and late transfers shared one figure in heartbeats, so either vetoed the other.
6. An announcement that the slow link had delayed postponed the last resort: 0.19 s of slack. Only rate limits do now (1.12 s).
7. A viewer discarded a transfer at 93% and stalled. A transfer that will finish sooner than a new one now continues.
8. A lightly loaded node at 2% of its link got a spare in time in only 5 of 14 runs of `small_slow_node.json`. It missed its
   group's short suspicions, and its peers forgot that it lagged whenever its heartbeats were late. Heartbeats now carry the
   suspicion, and the flag stays until the next heartbeat.
9. Excluding the only sender of a start once, after 5 s, ended the long waits of 2 in 75,000 simulator seeds, in which a node ran
   at 0.4 of the bitrate. But slow viewers look the same, and a quarter-size `pause_and_rebuild.json` then had 6 to 8 sender
   switches in 7 of 7 runs, against a bound of 4. The rule was removed. In a flash crowd, a 50 Mbit/s viewer also reached its
   last resort, so the schedule's margin is now at least one transfer.
10. Slow viewers in phase on one title supplied all samples of one node at a time, and healthy nodes lagged four times in
    80 s. Transfers are no longer sampled for a viewer whose margin shows that its units take 0.75 s from most senders.
11. The quarter-size `pause_and_rebuild.json` still failed 3 of 7 runs: stalled slow viewers now wait behind a crowd's starts, and excluded the busy node.
    A viewer whose samples are all below the bitrate no longer uses the last resort.
12. `corrupt_node_at_capacity.json` ended degraded in 2 of 5 runs. Its kill hits the spare, so the corrupt node is reinstated and
    may lag once more. A disk fault now holds for 20 s instead of 30, which still exceeds the spare delay; 8 of 8 runs then passed,
    as did one run of all 46 files in `scenarios/faults`.
13. `small_slow_node.json` still got its spare too late in 6 of 80 runs. A suspicion can be shorter than a heartbeat interval, and the
    peer that reports it may hear the node again by then. The viewers left for their 10 s of hold-down, but the node never learned why, and
    had no symptoms until they were back. Heartbeats now list every slot that was unreachable in the last two intervals; 64 of 64 runs passed.

## Recovery from a double fault

Two full groups, one node killed and another partitioned for 20 s. The guess had been that stalled viewers continue in
phase. The returned node's link in fact runs at 95% for the whole 13 s: each stalled viewer needs a unit through it, and
440 units of 250 KB alone take 9 s. What could be fixed was the order. Those units had the earliest deadlines, so viewers that
still played stalled in turn: 28 of them more than 5 s after the group had recovered. They now have the class of starts,
behind real starts, and no such stall remains. The longest stall grew from 23 to 29 s.

## A crowd on one title

`flash_crowd.json` once stalled 65 viewers, 4 s after its kill. Two consecutive units of 1.4 and 1.5 times the mean length were late,
while admission's limit for streams in phase assumed one unit of mean length on a node. The layout's seed differs from run to run.

| Limit | Runs | With stalls | Least slack: worst and median |
|---|---|---|---|
| One mean unit | 10 | 1 | -0.43, 1.7 s |
| One unit, two standard deviations longer (not kept) | 14 | 0 | 0.59, 1.6 s |
| Also two such units in a row, for a crowd above a tenth of the group | 35 | 0 | 0.88, 2.3 s |

The limit is still statistical: a head-end does not know the units' lengths.

## Soaks

Twelve runs of 1,800 s passed, seven with corrections 1 to 7 and five with 1 to 9. One more run of `small_soak_base.json`, on `96cf785`,
passed with 1.09 s of slack. Descriptors showed no trend, and a head-end stayed at 15 to 17 MiB.

| Base | Runs | Least slack | Largest node, MiB | All disks, MiB |
|---|---|---|---|---|
| `small_soak_base.json`: a session lasts about a minute | 6 | 0.92 s | 21 to 23, then 28 to 30 | +92 to +114 |
| One group at 400 Mbit/s, 4 Mbit/s titles of 60 to 240 s, 50 Mbit/s downlinks | 3 | 0.61 s | 75 to 81 from 600 s on | +56 to +61 |
| One group at 50 Mbit/s, titles of 900 to 1,200 s | 3 | 1.02 s | 26 or 27 throughout | +12 |

Growth followed the number of streams that had ended, whose positions stayed in memory for up to two hours.
[flatness.md](flatness.md) has the fix, and [last-resort.md](last-resort.md) the later changes to failover and recovery.

## Open

- A failover restarts a unit from its first byte, and two units share a downlink equally, not by deadline. With a
  downlink of 1.6 times the peak unit's rate, 4 of 428 viewers stalled; 2.4 times passed with 0.33 s of slack.
- Ten nodes at 10 Mbit/s with eight short titles, 60 s sessions, no spare and a node out: 16 starts waited over 10 s
  behind scheduled units. One run passed after the least slice had grown from 4 to 8 KiB; the margin is thin.
- A link at about half the needed rate may stay unsuspected, because most transfers are still on time. Viewers then
  exclude it one by one, with 0.6 to 1.1 s of slack.
- A node that is paused for 0.45 s of every 0.7 s has neither symptom. Viewers exclude it one by one, with 0.74 s of slack.
- In one draw, four new viewers stalled on a healthy node whose link stayed saturated for 7 s while another node was
  excluded. The hypervisor was stealing 1.0 to 1.7 cores, which may have slowed the shaper; that is unproven. The draw
  passed on a later build.
- `flash_crowd.json` misses its bound of 950 mean viewers in 4 of 36 runs (932 to 980), and on `ec41bbf` in 4 of 8 (909 to 972).
  The crowd's title ends after about 40 s, and its viewers start it again at up to 55 a second. Refusals begin while the
  busiest links are at 95%, which points to admission's limit for streams in phase. The bound is unchanged.
- The quarter-size `pause_and_rebuild.json` passed 13 of its last 14 runs. In the other, starts in the flash crowd waited 2.4 s at
  p99; the bound is 2.

## The rules as built in 0.4

### Slow nodes

One slow node is cheaper to exclude than to wait for. A node declares itself *lagging*, and logs the reason, in these cases:

| Fault | Evidence | It lags |
|---|---|---|
| Slow link, disk or CPU | It has a backlog of 1 s at under 75% of its configured rate, most peers have neither symptom nor a slow link, and fewer than `parity_count` other slots are suspected. Beside a slow peer, it must also send less than a third of what most peers send. If it does, and its link has been slow for 4 s, any backlog suffices | Until it passes a throughput probe |
| The same | Its group has suspected it, however briefly, and it then fails two throughput probes | Until it passes one |
| Short, frequent pauses | Pauses of over 150 ms, each counted up to 0.5 s, take a quarter of about 10 s, most peers have none, and fewer than `parity_count` other slots are suspected | Until they take under 15% |
| Partition from the viewers | Eight connections have stalled, and no viewer acknowledges data or a probe, while most peers reach viewers | For 3 s; it also ends its subscriptions |
| Unreadable disk | Eight more units have failed to read than have been read | For 20 s |

For a *throughput probe*, the node reads random ranges of its files and sends them to its peers for up to 1 s. It must
reach the peers' median egress or 70% of its configured rate, whichever is less. A pause of its process restarts that measurement.
A node that has lost its slot counts only the bytes that its peers confirm. While a node lags, admission tells new viewers to
exclude the slot, which their reservations cover, and after `spare_delay_s` a spare takes it.

Viewers exclude a node one by one if its group does not notice that it is slow, or if only they cannot reach it. Such a
node gets no spare; use `stripecast nodes replace`.
