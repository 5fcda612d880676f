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
