# Draining a backlog in the sockets

## Problem

In `throttled_and_dead_node.json`, viewers need a node whose link runs at 5% for 12 s, because another node has died. Stalls during
the throttle are certain. But new ones began for up to 9 s after it, when the group had only one fault.

The scheduler skips a blocked socket and sends to the next, so about 170 sockets were full when the throttle ended. It then paced new
slices at the full link rate, and the backlog never shrank: it was a standing queue that drained in no order, and whose packets the
shaper kept dropping. The scheduler saw 1.5 s of slack and gave much of the link to stalled viewers, while the units of playing
viewers arrived with 0.0 to 0.5 s. [Smaller socket buffers and a lower share for startup work](last-resort.md#unsent-data-in-sockets)
had not helped.

## First design: charge a blocked slice again

| Option | Why not |
|---|---|
| Pace by the bytes that the kernel has sent, or limit the number of blocked sockets | Slow downlinks block sockets too. A 2,500 Mbit/s link needs 125 blocked transfers to serve 20 Mbit/s viewers, and a few dead viewers would hold a small limit for 30 s |
| The same, only while the node lags | A node never declares itself lagging if the other node died first, and cannot pass a probe while viewers need it |
| Add the time in sockets to the slack guard | The queue and its drops would remain |
| **Charge the link again for a slice whose channel was blocked too long** | Chosen, and later replaced; the others were not built |

"Too long" is 0.1 s beyond the transfer time that the viewer reports from its other nodes. The pacer then runs below the link rate for
exactly as long as old bytes are leaving, so the link stays busy. A dead viewer never unblocks and costs nothing. A viewer that
understates its transfer time can at most double the cost of its own scheduled units.

### Results

The throttle ends at 32 s. 10 to 36 runs shared the host.

| Variant | Runs | The last stall begins at, s | Stalls that begin after 35 s, in each run |
|---|---|---|---|
| `33d2827` | 14 | 34.8 to 40.1 | 0 to 43; median 7 |
| Every transfer, one extra slice | 22 | 33.3 to 35.3 | 0 to 2 |
| Three extra slices | 10 | 33.6 to 34.7 | 0 |
| Three extra slices after 0.04 s | 10 | 33.4 to 35.0 | 0 or 1 |
| **Only scheduled units that the viewer's downlink does not limit, one extra slice** | 48 | 33.3 to 35.9 | 0 to 2 |
| The same with two | 12 | 33.4 to 35.1 | 0 to 2 |

The variants do not differ, so the narrowest was kept. It exempts the first units of a start, for which a viewer has no transfer time yet,
and a rebuild, whose bottleneck may be the spare's link. In one run of the last row, a viewer stalled for 0.1 s with only the throttle
active. 36 runs then shared 24 cores, and that viewer's timers were 0.1 s late.

With the faults in the other order, `33d2827` failed 6 of 7 runs and the chosen variant none of 12.

## Why that was not enough

In that order (`dead_and_throttled_node.json`), the [independent check](independent-check.md) still saw stalls begin up to 6.4 s after the
throttle. Units that are released after it are due from 4 s on, so those stalls broke continuity. The guess was that overdue work going
first explained them. It explained about a third. A trace of the node's queues, twice a second, showed the rest:

- On a link throttled to 12%, the node kept writing 70 to 100% of its configured rate. Viewers closed silent connections and opened new
  ones, and each new socket accepted more. Most of that data was for stalled viewers and was never delivered.
- For 4 s after the throttle, 10 to 60 sockets were still blocked. Charging a slice twice makes old and new data add up to exactly the
  link rate, so the shaper stayed full and kept dropping packets.
- The load does not fall when a third of the viewers stall. Those that still play are the ones that need this node next.

`group_wide_throttle.json` had the same fault, unnoticed: stalls began up to 7.8 s late. Its units of 15 kB fit in a socket, so no
channel ever blocked. The same holds for a 1 Mbit/s rendition on a 2,500 Mbit/s link.

Commit `75a5cc9` selects the following by environment variables. The first column counts the runs of `dead_and_throttled_node.json`;
16 to 36 shared the host.

| Runs | Change | The last stall begins after the throttle, s | Stalls in a run |
|---|---|---|---|
| 16 | None | 3.8 to 6.3 | 179 to 240 |
| 6 | A: the rest of a stalled viewer's transfer yields | 4.1 to 5.4 | 173 to 212 |
| 6 | B: its chain is cancelled, and starts again behind the playing streams | 3.3 to 3.9 | 166 to 193 |
| 6 | A and B | 2.8 to 5.2 | 153 to 208 |
| 10 | B, and scheduled work goes first whatever its slack while slices are charged again | 2.7 to 5.3 | 161 to 215 |
| 10 | The same, and no other work meanwhile | 2.8 to 4.5 | 153 to 207 |
| 8 | C: a blocked slice is charged three more times | 2.1 to 4.6 | 156 to 247 |
| 8 | B and C | 2.1 to 3.7 | 140 to 217 |
| 8 | A, B and C | 1.7 to 2.7 | 166 to 192 |
| 8; 7 | The same with six; with ten more times | 1.3 to 2.5; 1.3 to 3.1 | 142 to 183 |
| 8 | A, B and D: only scheduled work while confirmations are late and a peer is suspected | 2.6 to 5.6 | 139 to 158 |
| 8 | The same, and units within 1.2 s of their deadlines are given up meanwhile | 3.0 to 4.1 | 139 to 165 |
| 8 | A, B, C and D | 1.4 to 3.1 | 127 to 171 |

No change of order sufficed, because the last stalls came from dropped packets. D at first never engaged: the lag detector counts a transfer
whose viewer disconnects as confirmed. With A, B and six charges, `group_wide_throttle.json` still had stalls after 3.2 to 5.3 s.

## Second design: ask the kernel

`SocketBacklog` samples a slice every 5 ms and reads `TCP_INFO` every 50 ms until the socket has sent it. A slice is late if it is still unsent
after 0.1 s plus twice the viewer's usual transfer time, although the receive window is open. A late slice that leaves its socket, or whose socket
closes, adds a debt of idle time. A and B are kept.

| Variant | `dead_and_throttled_node.json`: last stall, s | `group_wide_throttle.json`: stalls in a run |
|---|---|---|
| Three times the late bytes, repaid at half the rate; closed sockets are ignored | 1.6 to 3.5 | 18 to 43 |
| Six times | 1.9 to 3.4 | 1 to 4 |
| Closed sockets count too | 0.9 to 2.9 | 0 to 3 |
| The same at a tenth of the rate | 1.0 to 2.5 | 125 to 224 |
| **The rate is the share of timely slices, from a tenth to a half** | 0.8 to 1.7 | 0 or 1 |

Each cell has 5 to 9 runs. That the stalls of the group-wide throttle vanish was a surprise; [they had been taken as certain](last-resort.md#damping).
The viewers' buffers cover 8 s at half the link rate, provided that no capacity is wasted on drops and false exclusions.

The last row had a cost. With a debt of up to 0.5 s and an average over 32 samples, the node stayed slow for about a second after the throttle, and
a seek at that moment waited 6.8 to 10.1 s, which failed one of nine runs. Limits of 0.2 and 0.1 s gave at most 9.1 and 8.5 s; 0.2 s gave 8.6 s with 16
samples, and 7.7 s with a factor of three. The defaults are 0.15 s, 16 samples and a factor of four.

A factor above one would let a few viewers slow a node, so debts count only within 6 s of a time when over half of the slices were late. The
threshold is twice each viewer's own median, so that seemed safe; [it was not](#whose-link-is-slow). A slice that is over 2 s late is forgotten, so that the
end of an outage on the viewers' side causes no long backoff.

`f923d8f` against these defaults (`7263d38`), alternately:

| Scenario | Runs, old; new | The last stall begins after the throttle, s | Stalls in a run | Longest wait of a start or seek after it, s |
|---|---|---|---|---|
| `dead_and_throttled_node.json` | 24; 24 | 3.1 to 6.0; 0.6 to 3.2 | 175 to 250; 107 to 182 | 8.2; 8.7 |
| `throttled_and_dead_node.json` | 10; 12 | 2.0 to 4.8; 0.6 to 2.5 | 71 to 132; 56 to 96 | 6.6; 5.2 |
| `group_wide_throttle.json` | 10; 12 | 4.9 to 7.8; at most 0.3 | 197 to 246; 0 to 3 | 7.5; 5.1 |

The total stalled time did not fall in the first (a median of 1,250 and 1,180 viewer-seconds) and rose in the second (about 320 to 410),
probably because a stall that was a fraction of a second now waits for slack like any other. The three scenarios bound `last_underrun_s`.

## Whose link is slow

The independent check shaped the paths of 80% of the viewers, with no server fault. Every node backed off, and seven of the *other* viewers stalled.
The scenarios had missed this, because their slow viewers read slowly, which closes the receive window. No threshold separates that case from a
mild throttle: both make 50 to 80% of the slices late.

A backoff now starts only on evidence about the node's own link:

| Evidence | Covers |
|---|---|
| A socket has unsent data, an open window and nothing in flight, so the host's own queue has refused its packets | A shaper on the node |
| A partial XOR for a peer stays unsent for 0.2 s | Any bottleneck that viewers' and internal traffic share, while something is reconstructed |

Other late slices count neither way. With them also left out of the rate, the pacer was too fast, and 1 of 8 runs of `dead_and_throttled_node.json` had a stall
after 4.2 s. With a policer on the router instead of the node's shaper, the last stalls began 3 to 6 s after it on `f923d8f` and within 2 s with this
rule, two runs each. A bottleneck beyond a node's separate viewer-facing interface causes no backoff.

In the check's 12 runs with shaped viewers, no other viewer stalled after this change. Some nodes still backed off in 8 of them, probably because the delayed
data and the new together overflowed their own queues.

With a round trip of 60 ms and 0.5% loss, a full, degraded group of four did not back off and had no stall, in one run on `7263d38`. One run of `f923d8f` stalled
two viewers. The delay came from a user-space relay, which had failed to attach to some node in one or both runs; an earlier version of it ran out of CPU time and
stalled both builds.

## Peer links after a deep throttle

The check also throttled a link to 1% (`dead_and_deeply_throttled_node.json`). Its late stalls were reconstructed units. Each row adds a change:

| Change | Runs with a stall later than 4 s | The latest, s |
|---|---|---|
| None. Keepalives went only from receiver to sender, so a link counted as alive while retransmission backoff had stopped its data for 8 to 15 s | 9 of 14 | 12.9 |
| Keepalives go both ways | 2 of 14 | 5.2 |
| Admission stops while starts queue on a slow link; the rate follows all late slices | 2 of 16 | 4.9 |
| Abandoned peer links and viewer handshakes are reset. Their last packets had arrived seconds later and failed the successor's hops | 1 of 28 | 5.3 |
| A busy group with two nodes down admits no one | 2 of 30 | 5.1 |
| When an outgoing link times out, that peer's incoming links are closed too | 0 of 34 | 3.6 |

The counts do not show a gain for any of the three middle changes alone. The last remaining stalls were all of units released 0.9 to 1.3 s after the throttle,
when the last links timed out. The explanation is inferred from that: a hop reported its failure on a connection that the last hop had never accepted, and the chain
waited for its 6 s timeout.

The admission rule at first also counted a node that only the head-end could not reach. That refused 989 requests while no viewer was affected, so it now needs two
suspected slots. With that and the next change, the deep throttle gave 0.8 to 3.7 s in 14 runs.

## A backlog in a minority of sockets

In `dead_node_and_viewer_partition.json`, hundreds of viewers reconnect to a node at once. Its link then stayed at its raw rate for 6 s, but under half of the slices were
late, so no backoff began. A late slice that the local queue has refused now incurs its debt whatever the late share. The last stall began 2.0 to 7.0 s after the partition
before this change (2 of 9 runs over 4 s), and 2.1 to 3.7 s after it (14 runs).

No rule guarantees 4 s. At full load, the returning node regains only about 0.15 s of slack a second.

## Waits after a double fault

Fewer stalled viewers leave less capacity for the recovery. In `partitioned_and_throttled_node.json`, a start or seek at the end of the throttle waited
5.8 to 8.4 s on `f923d8f` (3 runs), and up to 11.3 s with the backoff, which failed 2 of 6 runs. A node that had backed off no longer counted as saturated, so its group
kept admitting.

| Option | Longest such wait, s | Notes |
|---|---|---|
| Give up units within 1.2 s of their deadlines while the slow link is the second fault (`3462c49`) | 12.2, in 8 runs | Stalls began up to 17 s late in other scenarios; the cause was not found |
| **A slow link counts as saturated** | 8.9, in 10 runs | |

## Backoffs of healthy nodes

Nodes that served a copy backed off although their links were healthy. A reply of 256 kB or more waited for its turn slice by slice, but was then written at once. On a 40 Mbit/s
link that is 50 ms of data for a queue of 20 ms. Replies now leave in slices too (`fd4c5ac`).

One hot title in a full, degraded group beside two idle groups; six runs of each variant at the same time:

| Replies | Backoff of the most affected node, s | The first copy serves after, s |
|---|---|---|
| At once | 0.2 to 1.0 | 40, 50, 60, 60; 60, 60 |
| In slices | 0 to 0.1 | 40, 50, 50, 50; 80, 80 |

Times are rounded up to 10 s. The hypervisor withheld 4 cores in the first four runs and 8 in the last two. The change does not speed up a copy, which gets only the idle time
of the busiest source node. The suspicion that the backoff had stopped copies was wrong: with 10 cores withheld, none served within 120 s in 2 of 4 runs of `dc7f16f`, but also in
1 of 3 runs of `f923d8f`. Two of those three runs also had starts that waited over 10 s.

Congested viewers do cause backoffs, of up to 5% of a node's time. Their retransmissions and delayed data are not paced, so they probably overflow the node's own queue. A debt
factor of 1 instead of 4 outside the 6 s window [made no clear difference](congested-viewers.md), and was not kept.
