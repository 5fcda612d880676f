# Look-ahead, and what limits the admitted count

## Problem

In `scenarios/benchmark.json`, 0.84 of the 699 viewers that nginx carries through a pause is 587. We admit 579 to 594.

Seven links of 400 Mbit/s, at a goodput of 0.95 and a utilization of 0.96, carry 638 streams that each cost one transfer. By
calculation, the best choice of the 58 layers that the budget pays for has a mean cost of 1.086, which gives 588 viewers. So
the policy is at its optimum. The rest is probably the limit on the busiest link, because titles of nine stripes load the
slots unevenly and each run draws new replica seeds. A higher utilization hardly raises that limit, and gained nothing.

## Options

Three seeds each, on 8-core virtual machines with three runs at once. No run had a stall.

| Design | Viewers through a 4 s pause | Least slack, s | Through a kill and a 20% seek burst | Least slack, s | Storage |
|---|---|---|---|---|---|
| The defaults | 594 / 590 / 579 | 3.2 | 588 / 590 / 589 | 2.2 | 1.373 |
| `utilization = 0.97` | 583 / 588 / 595 | 3.0 | 591 / 594 / 589 | 2.2 | 1.373 |
| `max_storage_overhead = 1.395` | 594 / 595 / 595 | 3.0 | | | 1.399 |
| `look_ahead = true`, priced | 621 / 622 / 622 | 1.9 | 622 / 621 / 620 | 1.7 | 1.369 |

A harder case has a peak-to-mean bitrate of 1.5, downlinks of 20 Mbit/s, a silent cut and the seek burst:

| Design | Viewers | Least slack, s |
|---|---|---|
| The defaults | 527 / 525 / 549 | 1.74 / 1.85 / 1.82 |
| `look_ahead = true` | 578 / 574 / 577 | 1.03 / 1.32 / 1.12 |

## Pricing

Look-ahead removes one hop from each chain, so the extra transfers for a stripe at levels 0 to 3 fall from 21, 9, 5 and 3 to
15, 4, 1 and 0. A unit uses it only if the next one is released 1.9 s before its deadline. Ingest records whether that holds
for every unit of a rendition, and only then does admission charge the lower price.

## Decision

I expected stalls in the seek burst. There were none: only reconstructed units and their successors have the earlier deadline,
and earliest-deadline-first serves them before the backlog. Look-ahead still stays off. It halves the delay in a viewer's
network or a node's CPU that a degraded stream survives, and continuity outranks 6% of capacity.

The budget stayed at 1.37 at that time, because 1.39 took `capacity.json` past 1.4 ([mirror-layers.md](mirror-layers.md)).

Not built: caching reconstructed units on the survivors. In this benchmark each lost unit is requested every few seconds, but a
library of feature films has almost no such reuse, and the cache is empty at the moment of the failure, for which admission reserves.

## Only on fast paths

`film_capacity.json` cannot reach 0.74 without look-ahead ([chain-padding.md](chain-padding.md)), so I tried to make it safe enough
for the default. A viewer now decides for itself. Of the 2 s that a unit has, nodes may use all but their slack guard of 1.5 s, so it
looks ahead only while a handshake plus the transfer of its longest unit takes at most 0.5 s. A change applies from the first unit
that is not released. Admission charges the full price until the nodes report that the viewer looks ahead, and again when it stops.
Placement and preparation always assume the full price, and gateways never look ahead.

I did not use the measured lateness of units as the criterion. It rises when a node fails in a full group, so all viewers would
stop looking ahead just when the group depends on it.

| `film_capacity.json` with TLS, all rates at 35% | `link_efficiency` | Least slack, s |
|---|---|---|
| Off | 0.723 | 2.9 |
| For every viewer | 0.762 | 1.9 |
| On fast paths | 0.755 | 1.9 |

With it on, 100 seeds of the whole-system simulator passed, and 34 of the 36 fault scenarios that the load simulator completed before
I stopped it. I repeated the two failures after other changes to delivery, with and without look-ahead:

| Scenario | First run, on | Second run, on | Second run, off |
|---|---|---|---|
| `partitioned_and_throttled_node` | 1 unexcused stall, 3 viewers never continued | 14 unexcused stalls | Passed |
| `overload_group_size_12` | `final_slack_p10_s` 1.49, below 1.5 | Passed; start wait 4.2 s at p99 | Passed; 0.14 s |

The path is not the whole problem. Units with an earlier deadline also use up the slack from which starts and seeks are served in a
full group. Look-ahead stays off.

## Removed in 0.4

No head-end of 0.3.0 granted it, but viewers, nodes and admission still implemented it for the tickets of 0.2.0. A reconstruction is now described
by `prefix_begin` alone, and a unit's deadline is its start time. `RenditionInfo.allows_look_ahead` stays: it is stored and documented, and
admission uses it to tell titles with long units.
