# Mirror layers instead of whole mirrors

## Problem

With one of eight nodes dead, seven links at 95% goodput give at most 0.83 of the raw rate. A full chain needs 1.75
transfers for each unit played, and prefix XOR 1.375, which allows 0.60. The goal of 0.70 needs about 1.13 or less, with
at most 1.4 times the storage.

## Idea

With prefix XOR, losing the unit at offset `k` of a stripe costs `6 - k` extra transfers: 21 over the seven offsets. A
whole mirror removes all 21 for a whole second copy. But the cost is quadratic in the stripe's length, so cutting the
stripe in two removes most of it, and a cut needs only one more parity:

| Layers | Segments | Extra transfers | Saved by this layer, for 1/7 of the title's size |
|---|---|---|---|
| 0 | 7 | 21 | |
| 1 | 4, 3 | 9 | 12 |
| 2 | 2, 2, 3 | 5 | 4 |
| 3 | 2, 2, 2, 1 | 3 | 2 |
| 4, 5, 6 | down to seven of 1 | 2, 1, 0 | 1 each |

A mirror saves 3 for the same bytes. A layer stores the XOR of a *prefix* of the stripe, not of a segment, so adding one
never rewrites another. All layers are on the stripe's parity slot, which XORs two of them locally: one more disk read,
no more hops. The viewer restarts its prefix at each cut, which also saves it most of its XOR work.

## Measurements

One group of 8 at 1,400 Mbit/s, 100 titles, 2,400 viewers offered, a kill and a 20% seek burst. One run each, on separate
8-core virtual machines.

| Design | `link_efficiency` | Least slack | Storage |
|---|---|---|---|
| Full chain (8 at 400 Mbit/s, no burst) | 0.454 | 3.4 s | 1.153 |
| Prefix XOR, uniform popularity | 0.574 | 2.4 s | 1.154 |
| and every layer for the hottest titles (`mirrors = "full"`), Zipf 0.9 | 0.712 | 2.7 s | 1.396 |
| and layers by saving for each byte (`"graded"`, chosen) | 0.738 | 2.6 s | 1.386 |
| and look-ahead | 0.738 | 1.8 s | 1.386 |
| Graded, `utilization = 0.93` instead of 0.96 | 0.714 | 2.2 s | 1.386 |

Two more runs on those machines stalled: prefix XOR before reads were gated (see `cpu-per-viewer.md`), and graded once,
with stalls from 34 s on, long before the fault, while the machine was short of CPU time.

Look-ahead works but stays off. Admission did not price it [yet](look-ahead.md), so it gained nothing here and cost 0.8 s of slack. Priced, it
could at best take the mean cost from 1.07 to about 1.02, and it spends the slack that absorbs a seek burst.

## A budget that was too tight

With a budget of 1.39, `capacity.json` measured a storage overhead of 1.3996, 1.4023 and 1.4017: position logs and
manifests add about 0.012 to a 30 GB library and are outside the budget. The default is now 1.37.
