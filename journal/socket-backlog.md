# Draining a backlog in the sockets

## Problem

In `throttled_and_dead_node.json`, viewers need a node whose link runs at 5% for 12 s, because another node has died. Stalls during
the throttle are certain. But new ones began for up to 9 s after it, when the group had only one fault.

The scheduler skips a blocked socket and sends to the next, so about 170 sockets were full when the throttle ended. It then paced new
slices at the full link rate, and the backlog never shrank: it was a standing queue that drained in no order, and whose packets the
shaper kept dropping. The scheduler saw 1.5 s of slack and gave much of the link to stalled viewers, while the units of playing
viewers arrived with 0.0 to 0.5 s. [Smaller socket buffers and a lower share for startup work](last-resort.md#unsent-data-in-sockets)
had not helped.

## Options

| Option | Why not |
|---|---|
| Pace by the bytes that the kernel has sent, or limit the number of blocked sockets | Slow downlinks block sockets too. A 2,500 Mbit/s link needs 125 blocked transfers to serve 20 Mbit/s viewers, and a few dead viewers would hold a small limit for 30 s |
| The same, only while the node lags | A node never declares itself lagging if the other node died first, and cannot pass a probe while viewers need it |
| Add the time in sockets to the slack guard | The queue and its drops would remain |
| **Charge the link again for a slice whose channel was blocked too long** | Chosen; the others were not built |

"Too long" is 0.1 s beyond the transfer time that the viewer reports from its other nodes. The pacer then runs below the link rate for
exactly as long as old bytes are leaving, so the link stays busy. A dead viewer never unblocks and costs nothing. A viewer that
understates its transfer time can at most double the cost of its own scheduled units.

## Results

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

## What remains

In that order, the [independent check](independent-check.md) still saw stalls begin up to 6.4 s after the throttle, instead of 12.2 s. The link
is saturated meanwhile, and many units arrive just after their deadlines. The likely cause is that overdue work still goes first: a stalled
viewer's unit moves behind the playing streams only if it is neither in transfer nor reconstructed. Serving every overdue job after those that can still
meet their deadlines was not tried.
