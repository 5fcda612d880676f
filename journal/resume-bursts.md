# A burst of resumes

## Problem

In `full_catalog.json`, 2,400 viewers lose their state at once, 10 s after a restart of every head-end, and 99% must
show a frame within 0.25 s. They took 0.93 s, about half of it until the grant.

Wrong guess: that the head-end and its quorum syncs were the bottleneck. A profile in steps of 50 ms showed every core of
the host busy for the whole burst, and the head-end mostly waiting for one. A resume cost about 4.3 ms of CPU time:
2.0 in the viewer, 2.1 in the nodes and 0.2 in the head-end. Most of it was the kernel's work for eight closed and eight
new connections, each with three schedules. Only one of those connections carries the first frame.

## Changes

The test is a third of the scenario on an 8-core machine: 2 groups, 200 titles, 4,000 viewers and 828 resumes, without
TLS. Each row adds one change to the row above it. The rows of a block ran alternately on one machine. The blocks also
differ by unrelated work, such as the new event loop, and by the lookup that a conditional resume had gained.

| Version | Head-ends | Start wait at p99, three runs (s) |
|---|---|---|
| Before | 1 | 0.52, 0.45, 0.49 |
| A grant lists only the slots' addresses | 1 | 0.49, 0.47, 0.53 |
| Six of the eight connections are deferred | 1 | 0.24, 0.28, 0.25 |
| Batches to the nodes every 10 ms instead of 1 ms | 1 | 0.22, 0.21, 0.22 |
| | | |
| Before | 1 | 0.20, 0.26, 0.22 |
| The descriptor table grows at the start of the process | 1 | 0.18, 0.24, 0.20 |
| | | |
| Before | 2 | 0.18, 0.16, 0.20 |
| No lookup before a stream's first resume | 2 | 0.17, 0.19, 0.19 |
| Closely spaced RPC messages share a write | 2 | 0.15, 0.18, 0.13 |

A client also spreads more than 16 concurrent calls over all head-ends. That was not measured by itself.

### Deferred connections

The viewer first connects to the senders of its first two units. The others follow after 350 ms, which is before a
silence timeout can need them, or at once on any fault, a change of the position, or a startup that needs another sender.
The total work is nearly the same; it moves behind the first frames. The third unit loses 0.35 s of its 4 s of slack.

| Option | Objection |
|---|---|
| Open the rest at the viewer's own first frame | Early viewers' handshakes would still delay the later viewers |
| Ask one node for the timeline, and then connect to the sender | Every start pays a second handshake: 2 or 3 round trips |
| **The head-end names the two slots** | It has no timeline, and assumes equally long units. For a title with irregular GOPs, a start in the middle can pay that second handshake |

Only the last was built.

### The smaller changes

- With a delay of 1 ms, every few resumes cost each node a read, a write and a sync. One run each on another host gave
  0.28 s for 1 ms, 0.28 s for 4 ms and 0.24 s for 10 ms. A fixed interval would add to each step of a lone request, so a
  group may send four batches without delay, and regains ten a second.
- After the first two changes, cores were idle at the start of the burst while the head-end hardly ran. Linux waits for an
  RCU grace period each time that it doubles the descriptor table of a process with threads, and a restarted head-end
  starts with 64 entries.
- Without the lookup, the first grant came after 36 ms instead of 63, but the p99 did not improve. It stays because it
  halves the requests of a first resume. A later resume of the same stream costs three requests instead of two.

## At full size

One run each on the 32-core host:

| Run | Cores | Start wait at p99 |
|---|---|---|
| `full_catalog.json`, where a rebuild runs during the burst | 16, beside other work | 0.65 s |
| The burst alone: 6 groups, 600 titles, 2,454 resumes | The same | 0.53 s |
| The same, under `perf` | 32, about 4 of them busy with other work | 0.29 s |

In the last run, four groups were below 0.25 s. The slowest had 655 of the resumes, and its first grant came after 151 ms.
The head-ends ran for about 60% of the time. With its closed and deferred connections, a burst takes about 10
CPU-seconds in a flat profile, over half of it in the kernel.

On an idle host, `full_catalog.json` then gave 0.256 s. Grants came at a steady 11,000 a second, which is what three
head-end threads manage in the admission benchmark, so by then the head-ends were the bottleneck after all. The allocator was 13% of their profile.

| Allocator of the head-end | Start wait at p99, a third of the scenario, alternating (s) |
|---|---|
| glibc | 0.237, 0.247, 0.266 |
| jemalloc (chosen) | 0.223, 0.235, 0.255 |
| mimalloc | 0.234, 0.269, 0.277 |

The next full run passed with 0.196 s. jemalloc explains about 12 ms of that difference; the rest is the variation between runs.

The next step would be to defer the second connection too. It was not built: a distant viewer needs its second unit before
the first frame and would pay a second handshake, and the failover budget would have to include the delay.

## The rules as built in 0.4

### Crowds

Viewers at one position of a title need each unit from the same node at the same time. Admission spaces their starts, and the group spaces their
unpauses, seeks and resumes. Once a replica has four viewers whose largest unit would take a node 0.3 s, each asks one node before its clock starts,
which costs a round trip. That node finds the shortest range over which the replica's viewers, evenly spaced, would leave no backlog above 1 s beside the
group's other load, under each reserved failure, and hands out start times at that density.

A single viewer does not wait. Of a crowd that takes half of a group, the last waits about 15 s; the upper limit is 120 s times the crowd's share of the
group. The viewer counts as paused or starting meanwhile.

A gateway cannot delay its players, and need not: it fetches a unit once for all of them. So of the playbacks in one second of a title, the
forecast and the start rate count one for each gateway. Each still reserves its mean load, since it may seek.
