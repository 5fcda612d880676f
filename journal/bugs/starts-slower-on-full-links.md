# Starts on full, slow links take longer than in 0.3.0

**Open.** `small_units_fast_ramp.json` starts 113 library viewers a second on links of 10 Mbit/s, and bounds their wait at 0.25 s. It fails at `34dde5d2`, and has moved to `scenarios/open` with its bound unchanged.

| Build, on a busy host | Start p99 (s) | Median admission; then to the first frame (s) | The head-end's traffic in the ramp (Mbit/s) |
|---|---|---|---|
| 0.4, four runs with TLS | 1.06, 1.04, 1.15, 1.20 | 0.20; 0.18 in the last | 17 |
| 0.4, without TLS | 0.82 | | |
| 0.3.0, beside the fourth | 0.15 | 0.02; 0.06 | 5.5 |

**Wrong guess:** that the host was short of CPU time, as in this file's [earlier failures](shortfall-fault-suite-runs.md). 0.3.0 passed at the same moment.

The cause is not traced. A start now also reads and writes its account shard, which triples the control traffic, and admission reserves no link capacity for that. The nodes' links were 98% full. A median of 0.2 s is also TCP's least retransmission
timeout, and the same as [on separate machines](../real-machines-0.4.md), so count the retransmissions of the head-end's connections first. This file reproduces it in 20 s on five cores.
