# Admitting a premiere

## Problem

Admission added variances as if streams were independent. A crowd moves through the same units together, so with a node dead,
7 of 8 premieres of a 1,000 s title stalled. The flash-crowd and busiest-link limits saw only 8 s of phases and short titles.

## What each part gains

`premiere.json` in the load simulator, seed 31, one run each, with parts switched off in a scratch build. Mirror layers were on.

| Forecast | Pacing | Kept reconstructions | Viewers | Stalled | Least slack |
|---|---|---|---|---|---|
| | | | 594 | 410 | -48 s |
| | | yes | 626 | 447 | -74 s |
| | yes | | 616 | 107 | -59 s |
| | yes | yes | 616 | 103 | -57 s |
| yes | | | 324 | 0 | 2.9 s |
| yes | | yes | 344 | 0 | 2.8 s |
| yes | yes | | 490 | 0 | 2.9 s |
| yes | yes | yes | 527 | 0 | 2.7 s |

Only the forecast prevents stalls. Pacing adds half as many viewers again, and kept reconstructions 6 to 8%.

On real processes with TLS, one run each and no stall: `premiere.json` had 493 viewers and `premiere_then_kill.json` 619. With the
owner killed during the ramp and half of the crowd skipping 60 s, it had 540, with a least slack of 2.4 s. A simulated 100-minute
film with film-like lengths, on links of 100 Mbit/s with a node dead, played to its end with a least slack of 2.0 s.

## Decisions

- **Which results a node keeps.** Keeping all for 30 s would take 1.1 GB at 2.5 Gbit/s (calculated). A flag in the ticket would miss
  crowds that form by seeking. A node knows every playhead, so it keeps a unit only if another stream will need it.
- **Who gets the discount.** The cache is empty when a node fails, so a stream that is `g` seconds behind its leader pays for chains
  for `g` seconds. At 30 s that is 11 s of backlog in a full group (calculated). Only streams in the same or the next second are
  priced without chains; the 30 s of retention are for a crowd that disperses.
- **The parity slot sends.** A hashed sender also has its own unit in the stripe, so it would send two units to the crowd while the parity slot sent none.
- **The bucket has no state.** It is evaluated over the reserved phases, so a new owner continues it, and viewers who seek away free their tokens.
- **A snapshot, not exact updates.** Removing a stream from the forecast costs as much as adding it. It is rebuilt at most once a second, and only for a request.

## A wrong guess

`film_capacity.json` reached only 0.645 in the simulator, and the forecast was the suspect. But the simulator scales streams down to a
rate at which admission charges for their control packets. Real processes reached 0.705 with a storage budget of 1.39.

## Kept reconstructions, later

A later comparison found no gain from kept reconstructions in `premiere.json`, probably because its title gets several mirror
layers. They remain for a crowd that arrives before its layers; that case was not measured by itself.

## The forecast starts from an empty queue

`overload_group_size_9.json` and `overload_group_size_11.json` failed in a run of the suite: after a kill and a seek burst, slack stayed at 1.3 s, and one start waited
for 11.7 s. Their titles last 30 to 90 s, so the forecast's streams soon end, and an overloaded node accumulates less than 1 s in it. Each request was checked against
an empty queue again, so new streams kept that node overloaded.

A node now closes admission while its real backlog leaves less than 2 s of slack. Starting each forecast from the nodes' backlogs would be more exact, but was not built.

| Ten simulated seeds of each of the two files | Worst start wait at p99 | Worst seek wait at p99 | Seeds with a start p99 over 1 s |
|---|---|---|---|
| Before | 7.1 s | 6.5 s | 5 |
| After | 0.96 s | 3.1 s | 0 |

It cost those seeds up to 3.8% of their viewers, and `flash_crowd.json` none.

## The rules as built in 0.4

### Capacity

For a group of `N` nodes, four limits apply. The first two apply to links and to disks separately, and
`stripecast size` computes them. `C` is `N - reserved_faults` times the weakest node's disk rate [for the mean read](disk-read-cost.md), or
its `link_mbit`, less 0.3 for heartbeats, times 0.95 for protocol overhead. A stream below 1 Mbit/s also costs up to 10 kbit/s for its control packets.

A stream costs its mean bitrate times the group's work for each unit played with `reserved_faults` slots lost. For 7+1:

| Viewer and replica | Link cost | Played share of raw links at full load |
|---|---|---|
| No prefix XOR, no mirror | 1.75 | 0.456 |
| No prefix XOR, mirror level 1 | 1.321 | 0.604 |
| No prefix XOR, mirror level 3 | 1.107 | 0.721 |
| Prefix XOR | 1.375 | 0.580 |
| Prefix XOR, mirror level 1 | 1.161 | 0.687 |
| Prefix XOR, mirror level 2 | 1.089 | 0.733 |
| Mirror level 6 | 1 | 0.798 |

A group with two parities reserves for two faults. With the head-end's [setting](../docs/configuration.md) `reserved_faults = 1` it admits about a third more viewers, and
[sheds](../docs/design/failure-handling.md#shortfalls) the newest ones at a second fault. For 10+2 and the viewer library, which also keeps a prefix of Q, the cost and the played share are:

| Mirror level | Two faults | One fault |
|---|---|---|
| 0 | 1.750, 0.434 | 1.375, 0.608 |
| 2 | 1.309, 0.581 | 1.117, 0.749 |
| 4 | 1.174, 0.647 | 1.050, 0.796 |

These costs are for units of equal length. A hop sends only the shorter of its own unit and the lost one, so the part above 1 shrinks by the
rendition's `partial_saving`, about an eighth for a film.

A stream of a title with tracks reserves its video and one audio track: the one that a library viewer has chosen, or the largest for a playback. A library viewer's
audio has the cost without prefix XOR or mirror, and one transfer more if its video has other unit boundaries.

Loaders and gateways have no prefix XOR. Their players may change tracks at any time, so such a stream costs its costliest video and its costliest audio, each at its own
mirror level. A rendition of three quarters of the highest bitrate and without layers thus sets a cost of at least 1.31.

1. **Sustained load.** The sum of costs, plus three standard deviations of the titles' bitrates from stripe to stripe,
   fits in `C × utilization`. Where a spare exists or a rebuild runs, 0.09 of `C` is set aside for the rebuild. The same
   share is set aside while viewers ask for a title that is being [copied](../docs/design/catalog.md#replicas-and-mirrors-for-popular-titles) to another group. The feeds of partial copies count as streams without prefix XOR or mirror.
   The nodes also sum the connected streams' real bitrates over the next ten minutes. Where their peak exceeds that margin, as when many
   viewers are in high-bitrate openings, the first two limits apply to the peak.
2. **Uneven placement.** Within half a stripe, a given node serves each stream with probability one half. Four standard
   deviations of that load may leave a backlog of at most 1.5 s. This limit is the tighter one below about 250 viewers
   in a group.
3. **The forecast.** Viewers of one title move through the same units, so their loads peak together. The streams of each
   replica that takes at least 2% of `C` are played forward to the end of the title, with its real unit lengths. That gives
   each node's work in each second under each reserved failure; the other streams count as in the first limit. A stream of
   any title is admitted only if no backlog exceeds 1 s while it plays. At that resolution, a real backlog can reach 2 s;
   a viewer stalls at 4 s. Seeks, pauses and a new owner update the forecast. If that raises a backlog to between 1 and 2 s,
   streams of forecast replicas that add nothing to it are still admitted. A longer one refuses every stream that would play
   at its time, because a failure could then make the group shed its newest streams.
4. **The start rate.** Starts at nearby positions of a title longer than 120 s may fill `C` in 120 s, with a burst of 1 s or
   8 streams. A denser crowd would put all of its load on one node at a time, and so leave room for fewer viewers.

A stream that follows another of the same popular replica within about a second has a link cost of 1 at any mirror
level, because the nodes [keep reconstructed units](../docs/design/architecture.md#reconstruction) for it.

A title is also refused if one node would need more than 1.5 s for its largest unit, or 1 s if two consecutive units exceed 4.1 s. A lost
unit takes that time twice, for its chain and for its transfer.

Each seek or early close discards about 5 s of media. A group averages that traffic over 30 s, and takes what exceeds 3% of `C`
off `C`. It also refuses new streams while it is [short of capacity](../docs/design/failure-handling.md#shortfalls), while a node's backlog leaves its units less than 2 s of slack, or once a node has had
starts, seeks or stalled streams queued for 2 s. If every viewer of a full, degraded group seeks at once, the last ones
[wait 6 to 8 s](startup-backlog.md), and no playing stream stalls.
