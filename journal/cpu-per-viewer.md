# CPU time for each viewer

## Problem

The first complete version carried 12,000 viewers at 2.95 Gbit for each CPU-second of the host. A probe that sends cached
data over four hot connections gets several times that. With a node failed in every group and a seek burst,
`evening_peak.json` saturated 32 cores and stalled. All machines here are virtual and shared, and the same commit varies
by a factor of two between runs, so only pairs from one machine are compared.

## Single changes

One group, 2,000 viewers, no faults, 8-core machines; Gbit for each host CPU-second, one pair each.

| Change | Before | After | Kept |
|---|---|---|---|
| At most 500 wakeups a second | 2.27 | 2.33 | |
| At most 200 | 2.27 | 2.09, with stalls | |
| At most 100 | 2.53 | 3.12 | |
| cubic for BBR | 2.89 | 2.76 | |
| cubic and at most 200 wakeups | 2.89 | 3.72 | Yes, at 277 |
| `TCP_NOTSENT_LOWAT` of 2 MiB, then also 1 MiB slices | 2.45 | 2.40, 2.43 | 512 and 508 KiB |
| Huge pages for the heap | 2.62 | 2.90 | Yes |
| jemalloc with huge pages | 2.62 | 2.45 | |
| All of these but jemalloc, with a fixed send buffer | 2.85 | 4.42 | |

The probe got 15.1 with `sendfile` and 11.0 with copies on the last machine. `network-io.md` compares `sendfile`,
zero-copy sends, epoll and io_uring: none gains much, since the three copies are a sixth of the profile. The rest is spread
over per-packet kernel work, timers, wakeups and cache misses on 96,000 mostly idle connections.

## The change that did nothing

I first switched local connections to cubic *after* they were established. Three alternating runs of `node_loss.json`
gave 2.43 to 3.02 against 2.93 to 2.96 before: no gain. The profile showed `tcp_pace_kick` with no BBR function in sight:
the sockets had kept BBR's pacing timer, a fifth of all samples. Sockets now start with cubic and move to BBR above a
20 ms round trip. On `capacity.json` that commit gave 2.26 to 2.41 against 1.81 to 2.08, and 16% less CPU time as measured
by the hypervisor.

## Memory was a CPU problem

Units were read at their release and then waited for the link, so a backlog of 2 s was 700 MB of fresh memory. In a seek
burst the page faults cut each node's egress from 1,200 to 350 Mbit/s, which grew the backlog: 1,338 viewers stalled. Reads
now wait until less than 25 ms of data is ready for the link. The same run then had no stall and 119 MiB instead of 743.

## Slack as a reserve of CPU time

`evening_peak.json` then had no stall, but start and seek waits of 1.19 and 0.78 s at p99. The links were half idle, so the
scheduler sent everything at once, and first units competed for the processor with units that had 4 s to spare and with two
rebuilds at link rate. A node whose timers run 15 ms late now defers whatever can wait.

That went in together with slices that fit offloaded segments, `tcp_slow_start_after_idle = 0`, no heap trimming, one
position report fewer while degraded, and more load processes. The next run passed with waits of 0.09 and 0.08 s, and 6.5
instead of 2.4 Gbit for each CPU-second. I did not measure these changes one by one, and the host was quieter too.

## The load generator was a bottleneck

`pause_and_rebuild.json` failed four times with 900 to 2,600 stalled viewers. In the run that I examined, each episode hit
only one or two of the four load processes, while the nodes' links were half idle: emulating 50 Mbit/s downlinks had
saturated their cores. With sixteen processes and the same workload it passes. A separate model review
found the scenario as strict as before.

## Three variants at once

Runs in sequence differ by more than most changes gain. The following ran three at a time, each on five cores of one host:
one group, 2,000 viewers, 2,500 Mbit/s links. "Degraded" is 1,950 viewers on 1,400 Mbit/s links with a node dead. The figure is
busy cores, so lower is better. One variant differed by up to 5% between runs.

| Change | Before | After | Kept |
|---|---|---|---|
| 131 wakeups a second instead of 277 | 2.54, 2.46; degraded 2.85 | 2.34, 2.31; degraded 2.71 | At 173, so that a 10 ms burst covers the interval |
| 67 instead of 131 | 2.38 | 2.36, and twice the seek wait | |
| A receive buffer that starts at 1 MiB | 2.54 | 2.59 | |
| Timers in a B-tree, and position reports applied in place | 2.32 | 2.38 | Yes: user code fell from 22 to 17% of the samples, although the total hides it |
| One slice for each unit | 2.23 | 2.22 | |
| Chain slices of 252 KiB instead of 63 | degraded 2.71 | degraded 2.91 | |
| A burst of 5 ms, which fits the shaper's own and needs none of its timers | degraded 2.90 | 2.58, but it carried 7% fewer viewers and 15 stalled | |
| CRC on a mapping and `sendfile` | 2.23; degraded 2.90 | 2.00; degraded 2.58 | No |

`sendfile` gains 10 to 11%. It sends whatever the page cache holds when the packet leaves, which need not be what was verified. A
file lease would close that gap, but a paused node would then block any writer for 45 s. `vmsplice` from private memory cannot tell
when a local receiver has read the pages. Neither works with TLS, the default between machines, so both copies stay.

The event loop moved from Asio to libev, because Asio calls `epoll_ctl` for every wait and `timerfd_settime` for every earlier
timer. A node now makes 143 `epoll_ctl` calls for 700 reads a second. The run that should have measured this change alone
collapsed in all three variants ([buffer-allocation.md](buffer-allocation.md)); by the earlier profile it is worth about 3%.

**None of this showed at full size.** Three alternating runs of `node_loss.json` on an idle host gave 4.01, 3.99 and 3.61 Gbit
for each CPU-second before these changes, and 3.77, 3.92 and 4.11 after. The probe got 4.9 to 6.0 before each of those runs. I did not find out
why. One group on a 4-core machine reaches 4.2 to 5.6, so I suspect caches and memory that 32 virtual cores share.

## The limit

Shares of all busy samples, healthy, after those changes:

| Work | Share |
|---|---|
| Three copies: page cache to node, node to socket, socket to viewer | 24% |
| Allocating and zeroing socket pages (`init_on_alloc`) | 5% |
| Two CRCs and the viewer's prefix XOR | 7% |
| TCP, routing, veth and shapers: 50 packets for each unit, 8 of them for position reports | about 30% |
| Node and viewer code; no function above 0.6% | 17% |
| Idle transitions, head-end, etcd, runner and the rest | about 17% |

The probe does one copy, two CRCs and the data packets, on four connections whose state stays in the cache. Each of our
connections is used once in 4 s, so nearly every access to its state misses the cache and the TLB: one 60-byte report costs the
sender 46 microseconds.

## Not tried

- Three position reports for each unit instead of four would save about 3%, and remove the margin for a failure that nobody has noticed yet.
- Sharing connections among the viewers of a load process would help most, but real viewers are separate devices.
- Offloaded segments above 64 KiB need a newer kernel than Debian 12's, and the probe does not use them.
