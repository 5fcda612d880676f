# Spending the storage budget on hot replicas and mirror layers

## Problem

Popularity is uneven (Zipf 0.9 over 400 titles gives the top title 11% of all viewers, two thirds of a group), and
admission reserves 1.375 transfers per unit for an unmirrored title. The budget of 1.39 times the title bytes leaves about
640 layers of a mean title, and one extra replica costs 8 to 14 of them. An admitted stream never moves, and nothing can be
published once a node is dead, so the policy must finish during the ramp.

## Method

All figures are **modelled**, not measured. `policy/test_cluster_model.h` runs the production planner once a second against
viewers that behave as in a scenario file. Admission may reserve 0.91 of seven links (0.825 with spares), background work
gets 40% of the idle link capacity, and the policy stops at the kill. Efficiency is the mean from the kill to 280 s.
"Avoidable" is the mean number of refused viewers for whom another group had room. 24 seeds unless stated.

## Mirror designs on capacity.json

| Design | `link_efficiency`, mean (worst) | Storage, worst | Copies | Avoidable |
|---|---|---|---|---|
| No policy | 0.529 (0.475) | 1.149 | 0 | 780 |
| Copies only (`mirrors = "off"`) | 0.579 (0.579) | 1.181 | 7.0 | 2 |
| Copies and full mirrors (`"full"`, the starting design) | 0.719 (0.706) | 1.390 | 6.0 | 5 |
| Copies and graded mirrors (the default) | 0.743 (0.740) | 1.389 | 6.7 | 2 |
| Graded, background work at 10% of idle capacity | 0.742 (0.738) | 1.382 | 7.1 | 1 |
| Graded, uniform popularity | 0.704 (0.700) | 1.390 | 16.8 | 1 |
| Graded, Zipf 1.2 | 0.768 (0.746) | 1.389 | 5.9 | 10 |
| Graded, 100 titles | 0.716 (0.700) | 1.390 | 5.7 | 21 |

The default has a mean cost of 1.07, and every group is full at 60 s in every seed. It takes 524 mirror jobs against 97.

On evening_peak.json with `full_chain`, no policy leaves 2,129 avoidable refusals. With it there are 6.7 copies and 7
avoidable refusals (worst seed 46), and the busiest group averages at most 2.9% above the mean.

## What was tried (12 seeds)

| Change | Result |
|---|---|
| Release the whole mirror budget at the first sign of a ramp | 0.737 against 0.743, and storage 1.401: early counts are noise, streams pin the wrong layers, and later copies exceed the budget |
| Release it fully at an unmirrored utilization of 1.0, 1.3 or 1.6 | 0.742, 0.743, 0.741; kept 1.3 |
| Tolerated imbalance of 4%, 2%, 1% or 0.5% | `full_chain` spread 4.7%, 2.8%, 2.9%, 2.9%; capacity 0.745, 0.743, 0.743, 0.743, but one group at 91% with 4%; kept 1% |
| Share of admitted streams that outlast the forecast: 0, 0.4, 0.7, 0.9 | Spread 3.9%, 2.9%, 2.8%, 2.9%; kept 0.7 |
| A margin of 30% on each group's unreplicated demand (24 seeds) | Avoidable 7 to 3 and spread 1.5% with `full_chain`, but five more copies cost 0.005 on capacity.json; removed |

The guess beforehand was 15 copies. Seven are enough, because the few hottest titles act as the adjustable load of all groups.

## The floor of the budget

A fixed floor, such as room for one title in every group, fails for two premieres and for groups of three, where parity
alone exceeds the budget. Instead a copy ignores the budget when its source is expected to be full and its target has room:
the admission promise outranks a default. Three titles reach 3.9 times their size under overload, and the excess is reclaimed
after they cool. With 100 or 400 titles, no seed ended above 1.39.

## Reclaiming

The first rule retired a replica only if that added under 0.2% to another busy group, so a saturated cluster never retired
any. The limit is now 2%. Oscillation is prevented by a factor of four in value, decaying peaks, and a least lifetime.

## A flash crowd on a short title

`flash_crowd.json` stayed at 880 of 1,000 viewers with its groups at 0.57 to 0.64. Its title has 19 units, so the busiest link
was the limit. Mirror layers relieve that link, but two copies had used up the budget of the small library. A replica with
over half of its group's load may now exceed the budget, one layer at a time, while its viewers are refused and the group is
below 0.9. One run each:

| | Mean viewers | Least slack | Storage overhead on disk |
|---|---|---|---|
| Before | 880 | 1.9 s | 1.53 |
| After | 969 | 3.0 s | 1.71 |

All 1,000 play from 34 s on. In the last 10 s, after the crowd's title has ended, both runs lose viewers, to 826 and 864.
The cause of that was not investigated.

## Copies from a full, degraded group

Three groups at 40 Mbit/s had one title of 50 MB, and a node of its group was dead. 275 of 420 viewers were refused for all 120 s beside two
idle groups. Both copies had started within 2 s, but admission filled the source, and a piece of the dead slot needs idle capacity on
every survivor. These figures are measured:

| Change | Runs | The first and the second copy serve after |
|---|---|---|
| None | 3 | Over 120 s |
| One copy at a time from the only source, and later ones from the idlest groups | 3 | 69 and 84 s in one run; over 120 s in two |
| Also: admission sets aside a rebuild's share while the title is being copied | 6 | 43 to 68 s, and 56 to 83 s |

The order has a cost with a healthy source: its copies served after 10 and 25 s instead of both by 20 s. The share was at first kept only
from the viewers of that title, which would have let other titles take it. Giving copies the priority of a rebuild was not tried, because
[unreserved work at that priority](independent-check.md#findings-of-the-first-check) had stalled viewers.

A group that was full before the copy began frees the share only as its streams end. No copy is written to a degraded group, because
a replica is published only with all of its pieces.

## The rules as built in 0.4

### Replicas and mirrors for popular titles

The cluster adds copies and mirror layers of popular titles by itself. The head-end that owns the lowest group collects
the admitted and refused bitrates about twice a second: those of each group's hottest titles, and of 2,000 others in turn. It
extrapolates the total by 30 s. It adds nothing while it expects every group to stay below 60% of its capacity. Above
that, it takes three kinds of action within the storage budget, `max_storage_overhead`:

- **Copies.** While the expected load is uneven, the title with the most demand per byte is copied from the busiest group
  to the idlest one. A group whose [forecast](../docs/design/admission.md#capacity) refuses viewers counts as full.
- **Mirror layers.** A layer costs one more parity per stripe and lowers what [admission](../docs/design/admission.md#capacity) reserves. The layers
  that save the most traffic per byte are built first. Each track has its own. The demand of loaders and gateways also counts for the audio tracks, and
  by at least a tenth for each lower rendition, because a full group admits its further viewers with those.
- **Reclaiming.** When the budget is exceeded, or blocks an addition that is worth four times as much, the least valuable
  additions are withdrawn. Their files stay until no reservation depends on them.

Titles come first on the disks. In a group with less than 25% free, additions without viewers are withdrawn. The last 3% take only a
preparation's, and below 2% the least valuable ones are withdrawn even if they have viewers.

Two additions may exceed the budget, as long as the disks have space. One is a copy that prevents refusals while another
group has room. The other is a layer for a title that makes most of a group's load and whose viewers are refused before
the group is full. For each such title, the excess is at most one copy with all layers in each group, which matters
only in a small library. It is reclaimed as the demand is forgotten, which takes up to about 20 minutes.

Copies and layers use only idle link and disk capacity. Each complete copy feeds one new one, and each new one forwards the title to two more while it arrives.
A group with one faulty slot can receive copies and layers too. Its rebuild completes them,
and until then no other replica is erased in favor of such a copy.

While a title's viewers are refused, its copies come before its layers. The budget and the delays are in the [`[catalog]` table](../docs/configuration.md#head-end).

### Prepare a premiere

Tell the cluster how many viewers you expect, and release the title when they have gone:

```sh
stripecast titles prepare dune --viewers 20000    # returns when the copies and layers are complete
stripecast titles --prepared
stripecast titles release dune                    # afterwards
```

The cluster adds the copies and layers with the most viewers per byte until the audience fits, whatever the storage budget, and
reclaims none of them until the release. If the audience does not fit, it builds all that helps, and the command exits 1 with
the number that does. A copy or layer for which one disk is too full is tried again only by the next `prepare`. The API is `PUT`, `GET` and `DELETE` on `/v1/titles/{name}/preparation`.

The estimate assumes a failed node in every group, the highest rendition at one standard deviation above its mean bitrate, and
85% of each group's capacity less what other titles use at that moment. It is repeated as that load changes, so more may be added later.
A preparation reserves no capacity, and [admission](../docs/design/admission.md) still decides each start. It continues through a replacement of the
title and ends with its deletion. The title's markers keep it through a loss of etcd, so both commands fail with `unavailable` unless
a group with the title stores them.
