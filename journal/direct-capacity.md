# The capacity for loaders

## Problem

`direct_capacity.json` gave a `system_link_efficiency` of 0.420 three times, against a goal of 0.66, with about 4,190 of 7,000 viewers and no stall. The report did not say which resource refused.
It now has `refusals_by_resource`, and a gateway's refusal names its resource as a group's does.

## The limit

Seven of eight links at 95% goodput and 96% utilization, over the links of nodes and gateways, give 0.766 at a degraded cost of 1. So 0.66 needs a mean cost of at most 1.16, less 0.01 for paused streams.
Without prefix XOR, mirror levels 0 to 6 cost 1.75, 1.32, 1.18, 1.11, 1.07, 1.04 and 1. A model that spends the storage budget greedily on 160 titles with this ladder, five of them in two groups, gives:

| Modelled mean cost | No viewer downgraded | 11% at half and 19% at a quarter of the bitrate, as measured |
|---|---|---|
| Layers only for the highest video | 1.104 | 1.191 |
| and for audio | 1.091 | 1.173 |
| and for each lower video, as if it had 5%, **10%** or 20% of the viewers | 1.095, **1.099**, 1.110 | 1.152, **1.145**, 1.142 |
| The same at 10%, with prefix XOR | not computed | 1.073 |

## Causes

1. **The gateways' descriptors.** A playback reserved four, whatever its delivery. The limit was 20,000, new playbacks get 85%, and two gateways admit only what one can hold: about 4,200.
   Two would have been too few by themselves, because a player leaves the connections of its start idle for 60 s: one gateway of two held 2.6 descriptors for each viewer of the cluster.
   So a gateway above 60% of its descriptors now closes connections after 5 idle seconds, and a direct playback reserves two. With 6,400 viewers, the count stayed below 12,000.
2. **A reservation kept the mirror level of its admission.** Only library viewers report a new level. Nodes already used new layers for requests, but not the withdrawn ones that such a reservation had
   pinned and was still priced with. `MirrorPricing` now follows the catalog, and the slot of P uses every layer that it stores.
3. **The planner assumed prefix XOR,** and so a cost of 1.375 for streams that cost 1.75. Owners now report the share of their bitrate that is requested.
4. **Only the highest video had demand.** Audio was priced at 1.75, and so were the viewers that a full group admits with a lower rendition, by which time the budget is spent.
5. **The price was too low for a close ladder.** A player may switch to a rendition of 0.75 without layers, which costs 1.31 of a highest one that is priced at 1. The price is now that of the costliest track.

## Measurements

One run each, on a host that other work kept busy. The half scale has the same library, half the links and half the viewers, and so stays below the descriptor limit.

| Version | Scale | Efficiency | Mean viewers | `top_quality_share` | Refusals |
|---|---|---|---|---|---|
| Before | Full, three runs on an idle host | 0.420 | 4,190 | | Not recorded |
| Before | One group, 600 viewers, no TLS | 0.623 | 537 | 0.82 | 27% for CPU time |
| Cause 2 fixed | The same | 0.568 | 455 | 0.88 | 91% for CPU time |
| Causes 2 and 3 | The same | 0.619 | 556 | 0.79 | 73% for CPU time |
| Causes 2 and 3 | Half | 0.648 | 3,407 | 0.82 | 99% for links |
| Causes 2 to 5, and the budget released by the group's own cost | Half | 0.656 | 3,460 | 0.82 | All for links |
| All | Full, on 16 cores | 0.659 | 6,040 | 0.93 | 53% for CPU time |
| All | Full, on 28 cores | **0.679** | 6,641 | 0.88 | Nearly all for links |

The runs of one group shared two cores with compilers, and show only that the old pricing was near 0.62 without the descriptor limit. So the descriptors account for about 0.20 of the gain. The own gains of causes 2 and 3
are not separated, and those of audio and lower renditions only in the model.

The run on 16 cores had one stall. In the burst of seeks, a loader suspected a busy node twice within 70 ms. Its next unit's holder was dead and that node was the alternate, so it waited for both gateways instead.

The run on 28 cores passed. Other work made it refuse for CPU time from 35 to 75 s, which delayed the downgrades that are described below; its last 30 s gave 0.675. No run had an idle host.

| Other files, with TLS and all changes | Result |
|---|---|
| `direct_faults.json`, two cores beside compilers | Failed: 208 viewers, refused for CPU time; no stall |
| The same on 16 cores | Passed: 493 viewers, no refusal, at least 1.17 s of slack |
| `mixed_evening_peak.json`, 28 cores, of which other work shared 12 | Failed: 8,617 of 11,900 viewers, `top_quality_share` 0.961 of 0.97, starts of 1.78 s at p99 against 0.5. Every refusal was for CPU time. No stall, but 0.16 s of slack after the gateway's kill. The storage overhead rose to 1.48 |

## Wrong guesses

- **That mirror layers were missing,** because the storage overhead was 1.24. The runner divided by the source files, each of which has all audio tracks, and so understated every ladder's overhead by 7%.
  That makes 1.33, which suits groups that are not full. The runner now counts audio once.
- **That repricing was the main cause.** I read the head-end first. A copy with 600 viewers then gave 0.62 with the old programs, and three equal results of 4,190 pointed to a fixed count.

## What remains

At half scale, the efficiency is 0.688 when the groups become full, and falls to 0.656 within 70 s. Each departure's capacity goes to the next request, with the highest rendition that fits, until nearly every viewer is admitted.
The lower renditions have fewer layers, so the group trades 5% of its bits for 15% more viewers.

| Option | Modelled cost | Verdict |
|---|---|---|
| Skip the middle rendition, or downgrade nobody | 1.125, 1.101 | Rejected. A playback is promised the highest rendition that fits |
| Know each title's demand in advance; release the budget later | 1.136; 1.145 | Little to gain |
| No copies | 1.125 | They balance the groups |
| Price streams that follow another within several seconds at 1 | not computed | The survivors carried only 94% of their budget, partly because nodes keep reconstructions for 30 s. But that helps only titles as short as the scenario's |
| Prefix XOR in the loader | 1.073, or 0.70 | The next step. A node could no longer verify such a unit, so the loader would need CRC-64, and a change of rendition loses the prefix |

## On an idle host

Three runs of `9d261ccb` passed, with 0.684, 0.672 and 0.679, no stall, and a least slack of 0.75, 2.21 and 1.34 s. Nearly all refusals were for links. The file has left `scenarios/open`.
