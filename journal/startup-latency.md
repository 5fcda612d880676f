# The wait for a first frame in a seek burst

## Problem

`evening_peak.json` allows 0.25 s at p99 while a node is dead, a rebuild fills the links and a fifth of the viewers seek. One
group of it, shortened to 60 s and confined to five cores, gave 0.24 to 0.29 s for starts, and 0.56 s with `full_chain`. The histories showed
two causes.

1. **Most viewers fetched two or three units, one after the other, before their first frame**: 77% of the seeks with `full_chain`.
   A viewer added three times its sender's whole backlog to its failover budget. But its second unit is due in 2 s and the backlog's
   units in 3 to 4 s, so it overtakes them.
2. **A plain first unit took 30 ms and a reconstructed one 140 ms**, against 3 ms on the wire. The scheduler ran 16 ms ahead of
   the link. On a saturated link that is a standing queue in the shaper, in front of every hop and every round of TCP's slow start.

## Options

Start and seek wait at p99, with `full_chain`; variants in one column ran at the same time.

| Variant | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Before | 0.56, 0.47 | | | |
| Report only the backlog that a second unit cannot overtake | | 0.31, 0.23 | | |
| and run 10 ms ahead | | 0.21, 0.15 | 0.31, 0.18 | 0.35, 0.22 |
| and instead 9 ms ahead, but 16 ms for first units and for units due within 3.2 s | | | 0.97, 0.81 | |
| and instead 10 ms ahead, but 16 ms while the backlog exceeds 1.2 s (chosen) | | | | 0.28, 0.20 |

I expected the fourth variant to be the best. In a burst nearly everything counts as urgent, so its queue is longest exactly
then; why it was worse than a constant 16 ms I did not find out. With the default reconstruction the chosen variant gave 0.23 and 0.12 s. These runs
are short, so bursts are a larger share of their starts than in the full scenario.

At the admitted limit on 1,400 Mbit/s links, 10 ms carried as much as 16 (`link_efficiency` 0.719 and 0.722). 5 ms did not: a
timer that is later than the burst leaves the link idle, and viewers stalled. The longer burst stays for a node that is behind,
because a busier host has later timers than this one.

The least slack rose with the shorter startups, from 1.6 s to between 1.9 and 2.5 s: fewer units jump the queue.

## At full size

Three alternating runs of `evening_peak.json` with `full_chain`, which keeps 29 of 32 cores busy. None had a stall.

| Commit | Start wait | Seek wait | Least slack | Time lost to the hypervisor |
|---|---|---|---|---|
| `ec41bbf` | 0.68, 0.76, 0.89 s | 0.96, 0.87, 0.99 s | 1.1, 1.2, 1.1 s | 39, 17, 9 s |
| `bad931f` | 1.13, 0.23, 0.23 s | 2.82, 0.16, 0.16 s | 0.4, 2.2, 2.1 s | 63, 3, 8 s |
