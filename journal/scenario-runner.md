# The scenario runner and the checker

## Problem

Every promise and figure is judged by one tool, so its errors become the product's. It must shape 1,008 links, run
30,000 viewers on the host that also runs the servers, and leave nothing behind. Figures below are from a shared 32-core
virtual machine with other work running, unless they say otherwise.

## Network: a router, not a bridge

| Option | Finding |
|---|---|
| One bridge | Not built: 1,023 ports at most, and ARP entries grow with hosts squared against a default limit of 1,024 |
| A router namespace with permanent neighbor entries (chosen) | Two entries for each host. Route lookup is 1.4% of a viewer process's profile |
| Partitions as `ip rule ... blackhole` (chosen over nftables) | Silent, one-way if needed, and no further package. A permanent rule that exempted the runner cost 1.1% of the profile, so rules now exist only for a partition |

One TCP flow through a 400 Mbit/s link gave 305 to 363 Mbit/s with a Python receiver, and nginx on seven such links
played 0.824 of eight links' raw rate, against a ceiling of 0.837. So the 20 ms queue does not limit a result. `tc`'s
`latency 20ms` would add the burst to the queue (420 ms at 20 Mbit/s), so the runner sets `limit` itself.

Creating 1,008 hosts took 62 s. A timer around each command showed that `tc` lists all links when it starts, which is
quadratic in the router; one batch for all ports gave 23 s (both at a load average above 100).

The namespaces are mounted in a private mount namespace and every child has a parent-death signal. That replaced unique
names and a list of things to delete: after SIGKILL only the data directory and cgroups remain.

etcd first shared the nodes' disk. A 30 GB ingest delayed its fsync for 15 s and failed a run, so it now has a tmpfs.

Phases of `node_loss.json` (12,000 viewers): setup 0.8 s, start 2.6 s, ingest 12.9 s, read-back 2.9 s, check 0.8 s,
cleanup 3.0 s.

## Histories are text

A binary format seemed necessary for millions of events. It was not built: one checker process for each history takes
0.8 to 1.5 s for 12,000 to 14,000 viewers, and `grep` on a viewer's name explained every failure so far.

## The checker's clock

Deadlines come from the first frame and the pauses only. Taking them from later play events would let a viewer library
hide a late unit by playing late.

- **A checker bug.** For a unit that waited for an earlier one, the checker subtracted the wait from the playhead as if the
  clock had been running. After a stall or pause that gave buffers of 7.6 to 14.6 s. It now looks the playhead up in its own
  clock's history; a test covers both outcomes.
- **A viewer bug that it found.** The library started its clock one loop iteration before it handed out the first frame. In a
  busy process that cut the first unit short by up to 0.16 s and released every later unit as early. The limit stayed and the
  library changed.
- Early play was first counted in `wrong_units`, which made a starved host look like a corrupt one. It now counts in
  `buffer_overruns`, with the same limit, and fails a run as before.
- At a load average near 200, timers of the viewer processes were 0.6 s late and every run failed. `max_play_delay_s` and
  the `stolen_cpu_cores` column exist to tell that from a fault of the servers.

## The cost of a load viewer

1,500 viewers at 4 Mbit/s used 0.735 cores: 8.2 Gbit for each CPU-second. The profile is 29% wakeups and context
switches, 11% the copy out of the socket, 4.6% CRC, and the rest mostly the kernel's network path, including the
servers' side of each message that a viewer sends. No function of the load tool reaches 0.6%.

## First soak runs

`scenarios/faults/small_soak_base.json`: two groups at their full admitted load, about 575 viewers.

| Seed, duration | Result |
|---|---|
| 1, 600 s | No stall; least slack 0.45 s, in a seek burst 4 s after an empty restart. It failed on the viewer bug above |
| 2, 1,800 s | Failed. Stalls and early plays in the first 150 s, while the host's load average was near 200. Three stalls later: at 1,297 s a reconstructed unit came 2 s late during a `throttle` to 30%; at 1,328 s and 1,343 s, after an empty restart in one group and a `throttle` in the other. The last was a new viewer's second unit, 35 ms late. No wrong byte, lost title or wrong position |

From 300 s to 1,740 s of the second run, descriptors stayed near 365, the largest node went from 31 to 36 MiB, and the 17
nodes' disk use from 221 to 343 MiB. Position records stay in the log for an hour, which probably explains both; a longer run
must confirm it.

### The three stalls

| Time | History | Later change that covers it |
|---|---|---|
| 1,297 s | A reconstruction for a slot in hold-down came late while another node of the group was throttled | Failover from a late reconstruction |
| 1,328 s | A resumed viewer had one unit, and excluded the node that was throttled to 10% only 0.35 s before its deadline | None for certain |
| 1,343 s | A new viewer had one unit, and its second was a reconstruction in a saturated group | A second unit before the start under load |

`throttle_during_hold_down.json` and `throttle_after_reconnect.json` are built from these events. One run of each had no
stall, and a least slack of 2.4 s and 2.0 s. The groups suspected both throttled nodes within about a second, and neither
in the soak. The likely reason is the change from BBR to cubic, which fills the shaper's queue and loses heartbeats. A node
cannot see the lateness of a unit that fits in its 256 KiB of unsent socket data, so with small units and BBR a throttled
node may still go unsuspected. That is untested, and the two scenarios were not run on the soak's build.
