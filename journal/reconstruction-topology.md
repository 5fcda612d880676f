# Chain or collector, and the slice size

## Problem

A lost unit is the XOR of up to seven pieces on seven nodes. The same executor can pass a partial along them or send them
all to one node; only the neighbors in each task differ.

## Capacity

`scenarios/benchmark.json` for 75 s (8 nodes at 400 Mbit/s, one killed), without prefix XOR or mirrors, 363 viewers
admitted. One run each, side by side on a busy host.

| Topology | Stalled viewers | `link_efficiency` | Least slack | Start wait p99 | Mean reconstruction | Most ingress for one unit |
|---|---|---|---|---|---|---|
| Chain (chosen) | 0 | 0.454 | 3.4 s | 0.09 s | 159 ms | 1 unit |
| Rotating collector | 0 | 0.455 | 3.0 s | 0.50 s | 325 ms | 6 units |
| Fixed collector | 305 | 0.342 | -15.7 s | 18 s | 3.8 s | 6 units |

Three later seeds gave the chain 0.454 with no stall, and the fixed collector 0.222 to 0.237 with 365 to 382 stalled sessions.

The rotating collector has the chain's capacity, because the total traffic is the same and it is spread as evenly over
time. It loses in latency: six senders overflow one shaped ingress queue. Both collectors remain as baselines
(`admission.reconstruction`).

## Slice size

`scenarios/chain_latency.json`: 1 MB units on idle 1 Gbit/s links, the mean of 11 to 23 reconstructions, on a busy host.
One unit takes 8.4 ms on the wire.

| Slice | Chain | Rotating collector |
|---|---|---|
| 16 KiB | 10.2 ms | 36 ms |
| 63 KiB (chosen) | 3.2 ms | 43 ms |
| 252 KiB | 7.4 ms | 34 ms |

A chain cannot really beat the wire: an idle shaper lets its first megabyte pass at once, so these figures show processing
time and not serialization. On a wire, six hops at 63 KiB would take 8.4 + 5 * 0.54 = 11.1 ms, or 1.3 transfers.

A shaper burst of 70,000 bytes confirmed that. On an idle 8-core machine, 63 KiB slices took 11.1, 10.2 and 10.5 ms. One run each gave
9.3 ms for 16 KiB, 18.6 ms for 252 KiB and 46 ms for the rotating collector.

63 KiB rather than 64 keeps a slice and its header within one offloaded TCP segment of 65,160 bytes.

## Failures

- The first version did not tell a peer about a failed hop if the connection to that peer was the one that failed, on the
  theory that both ends notice. A half-open connection disproved it: viewers waited 60 s on a chain that later requests
  kept joining. It showed in a capacity run as a slack of -61 s, and the simulator found the cause.
- Sorting a rebuild's hops by slot gained 6 to 16% on a CPU-bound host and nothing where the link was the limit. It was
  not kept.
