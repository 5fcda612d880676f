# Runs on real machines

Every run is here, in order. All used TLS on every connection, three etcd members that shared machines with three head-ends,
titles of 3 to 5 Mbit/s with Zipf exponent 0.9, `stripecast-load` and the checker. The machines were virtual. Their links were
tunnels that use the guest's CPU, and the hypervisor stole from 0 to 4 cores of a machine, varying by the minute.

| Measured, all nodes at once | Result | Configured |
|---|---|---|
| TCP egress, 4 cores, MTU 60,000 | 1.7 to 4.4 Gbit/s | `link_mbit = 1000` |
| TCP egress, 51 nodes of 8 cores to 40 receivers | Median 2.0 Gbit/s; five below 1.7, the least 0.86 | 1800 |
| TCP egress, 4 cores, MTU 1,500 | 0.8 to 1.7 Gbit/s | 200 |
| Direct sequential disk reads, 4 cores | 1.8 GB/s or more | `disk_mib_s` 500; 600 with 48 nodes |

1800 is about what 12,000 viewers need. It is below the median but not below the slowest node, and run 8 shows the cost.

## One group, 800 viewers, 150 titles

| Run | Test | Result |
|---|---|---|
| 1 | 60 ms round trip, 0.5% loss each way, a node partitioned at 45 s of 90 | Passed; least slack 1.70 s. 798 correct exclusions, 3 false. First frame: median 1.7 s, p99 3.3 s |
| 2 | Power loss on all servers during ingest, back after 3 s; half the viewers also crash and resume | **Failed**: 2 buffer overruns, and stalls for 30 s after the restart. No position lost; the read-backs that were inspected (7 of 8 stations) had no error |
| 3 | Add a group, rebalance, restart all nodes, drain | **Failed**: 659 stalled viewers and 10 buffer overruns, all stalls during the restarts |
| 4 | Kill and restart all nodes under `perf` | Reproduced run 2's slow recovery; not checked |
| 5 | Run 2 after the fix, with an 11 s outage | Passed. The 183 titles acknowledged just before the loss and the library read back; 388 resumes were right. 510 viewers stalled in the outage, and all played within 5 s of the restart |
| 6 | Run 3 after the fix | Passed; least slack 3.45 s. Rebalance 21 s, 16 restarts of 0.8 to 1.5 s each, drain 95 s |

**TLS handshakes saturated restarted nodes (runs 2 to 4).** The loop thread of the slower nodes stayed at 100% while sending
almost nothing, with up to 1,498 connections in the listen backlog. The profile had 77 to 89% in libcrypto, in generic
big-number code. The first guess was the certificate, but it was P-256. The cause was the key exchange: the hosts' OpenSSL
configuration prefers P-384, which OpenSSL 3.0 does not optimize. Once the backlog took longer than the viewers' 3 s timeout,
nodes were doing handshakes for connections that had been abandoned. There were two changes, not measured separately:

- Stripecast sets its own groups, `X25519:P-256:P-384`, as it does its cipher suites. This overrides the host's order.
- A listener drops a TLS connection whose peer has already closed it.

Handshakes still run on the loop thread. Session resumption was not tried.

**Run 3's script was also wrong.** It started all restarts at once, and stopped a node after ten refusals of
`nodes maintenance`. The refusals were right. Run 6 waits for permission, and starts the restarts 3 s apart.

**False exclusions in run 1.** Two were for silence, probably repeated loss on one connection. In the third, a retried
connection and its predecessor presented the same ticket. That, and run 2's buffer of 6.09 s at the end of a stall, were fixed
before run 7.

**Run 5's first check reported 375 position violations.** Its hand-written `observations.json` gave the quorum loss for group 0,
but after run 3's drain the only group was 1. With that corrected, the same histories pass. A separate count agrees: 363 viewers
resumed at the unit that played at 29 s, just before the loss, and 25 at the next.

Without viewers: an empty etcd had all 542 titles after 13 s. After a snapshot's restore, `catalog restore` added the three
titles saved since. `nodes replace` rebuilt 2.3 GiB in 31 s, only 63% of the link; most titles had one or two stripes.

## 48 nodes, 3 spares, 12,000 viewers on 40 machines

9,000 titles of 60 to 220 s, 631 GB, were saved in 89 s without an error; with mirrors, each node held about 18 of its 24 GB.
Nodes dropped their page cache every 2 s, and read about 125 MB/s each from the virtual disk, as much as they played. The
hypervisor may have cached it. A node's loop thread used 0.3 to 0.5 cores.

Both runs destroyed a node, paused one for 4 s and partitioned one, in three groups; killed a head-end for 15 s; moved the
clocks of two head-ends, two nodes and two load machines by 300 s in either direction; made 20% of the viewers seek within 2 s
during the rebuild (twice in run 8); and made 5% reconnect.

| | Run 7 | Run 8 |
|---|---|---|
| Duration; partition | 180 s; 40 s | 400 s; to the end |
| Mean viewers; refusals | 11,984; 0 | 11,983; 0 |
| Stalled viewers | 0 | **300** |
| Wrong units, position violations | 0, 0 | 0, 0 |
| Least slack | 0.45 s, in a degraded group during the seek burst | -15.8 s |
| First frame and seek, p99 | 0.62 and 0.28 s | 0.77 and 0.35 s |
| Rebuild | 452 Mbit/s; 30% done when the viewers ended | 17.9 GB in 233 s; 17.8 GB in 320 s, the last 3 s without viewers |

In run 7, viewers excluded a node without an injected fault 61 times for silence. The partitioned node was reinstated, and
16 s later its group suspected it once more, which moved 899 viewers without a stall. It was retransmitting 100 to 190
segments a second; the cause was not found.

Run 8's stalls:

| Viewers | When | Evidence |
|---|---|---|
| 298 | 220 to 253 s | All on one load machine, which had 300, and spread over all six groups. It lost 2.9 cores to the hypervisor (median 0.3), and its own TCP retransmissions rose from 3 to 1,600 a second. Its clock was not skewed. Its network failed, not the servers |
| 1 | 64.8 s, for 36 ms | A new viewer's second unit was on the paused node, and its reconstruction took 2.1 s. A second node of that group had 3 to 4 cores stolen and up to 856 retransmissions a second |
| 1 | 89.1 s, for 166 ms | After a seek, in the partitioned node's group. A second node had 3 cores stolen, and sent 1.1 to 1.35 Gbit/s while its peers sent up to 1.7 |

The last two groups thus had a second faulty node, one slower than its `link_mbit`, which is beyond the promise of continuity.
The run still counts as failed, and was not repeated. Open: the first of those nodes counted 43,108 late units over both runs,
against 25 on a healthy one, yet kept its slot, and admission does not lower a group's capacity for such a node.

## One group at an MTU of 1,500

Large packets flatter run 1, because a unit is only about 17 of them. Run 9 repeated it with 160 viewers, 16 titles and a later
build, for 75 s. It passed with 160 correct exclusions and no false one, a least slack of 2.89 s, and the first frame after
1.3 s (p99 1.6 s).

## False exclusions, second attempt

Run 1 again (800 viewers, 60 ms, 0.5% loss each way, TLS, MTU 60,000), on eight 3-core nodes, one head-end with one etcd
member, no spare, and four load machines. The hypervisor stole up to 1.2 cores of a machine.

| Run | Build | Fault at 45 s | Stalled | False exclusions | Least slack | First frame, median and p99 |
|---|---|---|---|---|---|---|
| 10 | `ec41bbf` | Partition | 0 | 1 | 1.80 s | 1.71, 3.37 s |
| 11 | Changes 1 and 2 | None: a race in the script had left the node dead from the start | **1** | Cannot occur; about 9 transfers restarted | -4.2 s | 2.45, 4.34 s |
| 12 | The same | The same | 0 | Cannot occur | 1.00 s | 2.39, 3.78 s |
| 13 | The same | Partition | 0 | 0; one transfer restarted | 1.49 s | 2.36, 4.14 s |
| 14 | All three | Partition | 0 | 0 | 2.64 s | 0.67, 1.29 s |
| 15 | The same | Partition from the viewers only | 0 | 0 | 1.05 s | 0.54, 2.72 s |
| 16 | The same | Partition | 0 | 0 | 2.90 s | 0.61, 1.17 s |
| 17 | The same | Partition | 0 | 0 | 2.86 s | 0.63, 1.20 s |

In runs 14 to 17, no transfer was restarted except at the fault.

The guess had been consecutive retransmission timeouts. Sampling `ss` on the nodes during run 13 caught two stuck
connections of a healthy node. One was in a retransmission timeout. The other was in the backoff of the persist timer, and had
been limited by the receive window for 80% of its life: a new connection's window is shorter than a unit, and a lost window
update is not retransmitted.

1. The silence timeout grows by up to 1 s while the unit keeps 1.7 s of slack. The group reports a dead, paused or
   partitioned node sooner anyway. The cost falls on a node that only viewers cannot reach: the least slack of
   `partial_partitions.json` went from 3.15 to 1.38 s, and of `one_way_partitions.json` from 3.10 to 1.74 s.
2. `TCP_THIN_LINEAR_TIMEOUTS`. It was not measured alone.
3. A socket on a long path starts with a receive buffer for 1 MiB. The same build gave starts a longer silence timeout on
   such paths, and stopped fetching a third unit before the first frame, which had slowed the starts of runs 11 to 13.

Most of run 11's restarts, and its stall, fell between 71 and 77 s, and one node lost 0.9 of its 3 cores throughout. Its
sockets were not sampled, so the cause is not known.

## Power loss and growth, second attempt

The event loop, the failover rules, the position log and admission had changed since runs 5 to 8, so their scenario files were
run again unchanged. Nodes and four load machines had 3 cores, and head-ends 1.

| Run | Build | Test | Result |
|---|---|---|---|
| 18 | `5248e6a` | Run 5: power loss for 11 s | **Failed**: 1 buffer overrun. 389 resumes were right. The library and 500 new titles, 137 of them acknowledged before the loss, read back, and `verify` passed |
| 19 | The same | Run 6, and the head-ends restarted too | No stall; least slack 3.16 s. **The first `groups rebalance --wait` did nothing**; a second took 22 s. 16 restarts of 0.1 to 1.4 s. The drain ended with the viewers, after 104 s |
| 20 | With both fixes below | Run 18 | Passed. 389 resumes were right; all titles read back, 133 of them acknowledged just before the loss. 456 viewers stalled in the outage, and all played within 5 s of the restart |

**A stall that the viewer missed (run 18).** While its viewers reconnected, a load process ran its timers about 60 ms late. A unit
arrived 55 ms after its deadline, but before that deadline's timer ran. The viewer found it in the buffer, reported no stall and
kept its clock, so the next unit began 60 ms early by the checker's. It now compares the arrival with the deadline. One viewer
of 800 hit this, so run 20 proves little; `viewer_clock_test.cc` fails without the fix.

**A rebalance that ended at once (run 19).** `groups add` followed directly by `groups rebalance --wait` printed "The groups are
balanced" within 0.8 s, with every title in the old group. Any head-end may form a group, and the one that plans reads it from etcd
up to 0.5 s later. If it reads the rebalance flag first, it has nothing to move. A rebalance now ends only after 2 s without moves.
After run 20, the same two commands left 13.0 GiB in each group. That is one trial of a race; no test forces it.

`nodes maintenance` and `nodes replace` refused a healthy node while another of its group was dead. After a power loss, six of
eight ingest stations continued only 30 s later, 19 s after the servers were back. Restoring etcd was not repeated.

## 48 nodes, second attempt

Run 21 repeated run 8's scenario with `3d10cbb`. Nodes had 5 cores instead of 8, there were 2 spares, and each of 40 load machines
had 5 cores for two processes with reserved memory. Beforehand, all machines sent to and received from eight others for 5 or 6 s. The
2 of 52 storage machines and the 4 of 44 load machines with the most stolen CPU time were discarded. The nodes' median was 2.4
Gbit/s, but 12 sent less than the configured 1.8, the least 1.15.

The nodes' own machines saved the 631 GB in 95 s. That overloaded them: 288 ingests were retried, and four nodes of group 1 were
briefly suspected, 16 times in all. No title failed.

| Time | Event | Least slack in that period |
|---|---|---|
| 0 to 30 s | Ramp | **One stall of 23 ms** at 14.9 s |
| 53, 64, 70 s | A node destroyed, one paused for 4 s, one partitioned to the end; groups 3, 5 and 4 | 2.82 s |
| 85, 200 s | 20% seek within 2 s, during both rebuilds | 2.29, 2.43 s |
| 105 to 120 s; 130 s | Group 3's owner killed; six clocks moved by 300 s | 3.10 s |
| 150 s | 5% reconnect | 0.48 s. The period's 16 exclusions were all on one load machine, which lost 2.3 cores to the hypervisor |

The run **failed** by that one stall in 49,352 sessions. It had 11,983 viewers on average, no refusal, no wrong unit in 2.4 million
and no position violation. The first frame and a seek took 0.46 and 0.21 s (p99). After the first 20 s, viewers excluded a node that
its group did not suspect 20 times. The rebuilds of 16.7 and 17.0 GB took 227 and 232 s. In healthy groups, nodes read 99 to 120 MB/s
from disk and played about 125; a loop thread used 0.23 to 0.48 cores.

**The stall.** A new viewer's second unit was on the slowest node of the link test. The viewer excluded it as too slow after 0.86 s,
returned to it 1.06 s later, as it does when a reconstruction fails, and had the unit 0.11 s after that. A viewer has only 2 s for
that unit, which covers one fault but not two. The reconstruction's failure was not alone:

| Period | Retransmissions a second for each node | Failed reconstructions, those of mirror layers included | Mirror and copy bytes written |
|---|---|---|---|
| 0 to 10 s | 54 | 91 | 5.7 GB |
| 10 to 20 s | 46 | 199 | 6.8 GB |
| 20 to 30 s | 8 | 0 | 8.6 GB |
| 30 to 40 s | 6 | 0 | 9.3 GB |

In the first 23 s, mirror builds reported 94 times that a connection between two nodes had been closed after about 1 s without a
keepalive. The loss ended within the same 2 s in all six groups, while the load was still rising. Its source is not known:

- The first drop of each node's page cache, 13 s before the viewers, freed the memory that the ingest had filled, and these guests
  return free memory to the hypervisor gradually. But run 7 also dropped its caches, and had no exclusion in its ramp.
- While viewers are few, mirror layers get most of `link_mbit`, on few pairs of nodes, and a tunnel between two machines may carry
  less than that. If so, the cause is in Stripecast's pacing, which has changed since run 7.

A test of the first guess on two machines told nothing about it: 800 Mbit/s in each direction on 100 connections already caused 200 to
600 retransmissions a second before the drop. That favours the second. The run was not repeated. Not tried: a limit on mirror traffic for
each pair of nodes, and a longer keepalive timeout on connections between nodes.

The viewer's part of that stall has since been [changed](last-resort.md): it no longer closes the connection of a late sender, which
would have had until the deadline. Against the second guess, mirror traffic was higher after the loss had ended than during it. No run on real machines has
tested that change or any later one.

## 0.2: two runs without a report

Neither run is evidence for 0.2. Their histories and reports were kept on a machine that was lost, and no machine time remained to repeat them.

| Run | What is known |
|---|---|
| 48 nodes on `56909bc` | The CPU estimate refused about 26,000 requests, and the cold connections of the ramp cut the links' estimates. Both were changed afterwards ([CPU](cpu-overload.md), [links](congestion-recovery.md)). The number of stalls is unknown |
| 1,000 node processes, on 231 machines with those of the viewers | It was started. Nothing else is known |

No result exists for 0.2 at an MTU of 1,500 with a round trip of 150 ms, or for a power loss on real disks. The simulator covers both.
The mistake was to write the journal after the last run instead of committing each report as it arrived.
