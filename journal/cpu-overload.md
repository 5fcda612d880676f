# A host that runs out of CPU time

## Problem

Admission counts links and disks. `thirty_thousand_viewers.json` fits both, and saturated a 32-core host at about 20,000 viewers
in each of three runs. Five seconds later most viewers had stalled, and the host never recovered: it played 0.7 to 0.9 Gbit for
each CPU-second instead of 2.5. Late units cause announcements, then exclusions, then reconstructions, and each costs more CPU
time than the unit would have.

## Options

| Option | Why not |
|---|---|
| A setting for each node's CPU-limited rate | The cost of a unit differs by a factor of two between runs on one host. Operators can already lower `link_mbit` |
| Extrapolating from the event loop's own CPU time | It misses a shared host, and ingest and rebuild use idle time by design |
| Refusing on low slack | Slow viewers have low slack on a healthy node, and so does every viewer at the links' limit |
| Refusing while most nodes of a group have late timers (chosen) | It reacts only once the overload has begun |

The signal is the share of time within 100 ms of a timer that ran 15 ms late, smoothed over 2.5 s. On a 4-core machine with 4,000
viewers it stayed below 0.15 at 85% CPU, reached 0.34 at a failover, and 0.5 to 0.9 at 98%.

| Load | Stalled viewers without the limit | With it, at a threshold of 0.6 |
|---|---|---|
| 500 more viewers a second on 32 cores | 34,359, 34,901, 35,609 in 120 s; no recovery | 139 in 62 s (one run, on another host); 17,000 kept playing |
| 155 more a second on 4 cores, then a node killed | 7,330, 7,772, 7,915; no recovery | 5,611, 5,258, 3,866; no stall in the last 8 s |

On four cores the ramp passes the machine's limit before the signal rises, and viewers leave at only 1% a second. The
threshold is now 0.5. Much lower, and every failover on a busy host would refuse viewers.

## A false alarm on the way

The 32-core run also had over 20,000 exclusions of healthy nodes. A node that defers reads for lack of CPU time looked like one with a slow
disk as soon as its timers were punctual for a second, and its throughput probe then failed for the same reason. Both verdicts
now wait until the smoothed signal is below 0.2.

## Reserving CPU time instead

The limit above reacted only after an overload had begun, and had no floor. Extrapolation replaced it, with an answer to each
objection in the first table.

- **A shared host.** Nodes report an id of their cores or quota, and the head-end adds up those with the same id. The cores' total busy
  time alone would let an idle-priority compiler close a group, so it counts only as far as the node waits for a core.
- **Background work.** Bytes that a node stores or sends for any reason count as work, so they do not look like a higher cost.
- **A fast ramp.** The calibration omits TCP and handshakes, so it is optimistic. A group admits only a quarter of its estimate beyond the measured load.

`cpu_limited.json` with TLS, one run: 2,468 viewers on 2 cores, 71% of them used, no stall through a kill and a seek burst. Starts waited
2.7 s at the 99th percentile. The simulator at first stalled 6,478 viewers: its nodes had calibrated before their costs were set, so that run had no CPU limit.

## Starts

That one run was lucky: on machines of 8 cores, four of five seeds of `cpu_limited.json` stalled. A start costs as much as 8 s or more of playback, and a step of a
quarter of the capacity saturated the nodes for up to 14 s. Starts are now paced by the idle CPU time, in place of the steps, and all five seeds passed.

With 13,000 refused viewers retrying every second, a head-end left requests unanswered for 24 s. A refusal's delay therefore grows with the number of viewers that wait.

The calibration is taken once, so it depends on the host's load at that moment. With 48 nodes started while a linter kept all 32 cores busy, `titles prepare`
found room for 11,632 of 12,000 viewers. Without the linter, they all fitted.

## The rules as built in 0.4

### CPU time

CPU time is reserved like links and disks, up to 80%, and needs no setting. `cpu_mbit` in `stripecast status --json` is the rate
at which a group's weakest node would run out of it, and `limiting_resource` names the tightest of the three.

- At its start, and then at intervals that grow from 5 s to 10 min, a node times the work for one byte, one message and one connection, and keeps the lowest costs. It reads its CPU affinity and cgroup quota twice a
  second, and nodes that share cores or a quota divide them.
- The measured cost gradually replaces that calibration, and fully from 50% utilization on. The limit is whichever fills first: the cores, or
  the busiest thread, including its wait for a core. Other processes count as far as they make the node wait,
  unless they are niced.
- A start's handshakes and first units cost as much as 10 to 20 s of playback. Starts may take 70% of the idle CPU time,
  which is about 80 a second for each idle core of the group. Further viewers are refused with `cpu`.
- Resumes count as starts, and assume that at least half of the CPU time is idle. None is refused. Beyond a burst of 1.5 s, a resume's ticket
  tells the viewer library to wait for its turn before it connects, for up to 15 s. A gateway opens no connection for a playback, and does not wait.
