# The figures of 0.2.0 and 0.3.0

Each row is one run with TLS and library viewers, on a virtual AMD EPYC host with 32 cores. It is of 0.2.0 unless it says otherwise; "the fixes" are those of 0.3.0.

## Capacity with a node dead

*Link efficiency* is the played bit rate over the raw rate of all links, the dead node's included. No viewer stalled in these runs.

| Scenario | Result | Goal |
|---|---|---|
| `one_group_peak.json`: eight nodes at 10 Gbit/s; two runs | Efficiency 0.737, with 14,600 viewers | 0.70 |
| The same with 0.3.0; the figure depends on the host | 0.734 in one run; 0.640 to 0.654 in three runs with a new seed on a slower host. Starts wait 0.55 to 1.04 s (p99) | 0.70; missed on the slower host |
| `capacity.json`: 48 nodes at 1.4 Gbit/s | 0.734 to 0.737 in three runs of 0.3.0, and the same in [three alternating runs](capacity-after-fixes.md) of 0.2.0 | 0.74; missed |
| `film_capacity.json`: a film's unit sizes | 0.723 | 0.74; missed |
| `links_25_gbit.json`: three nodes at 25 Gbit/s | 0.516, but seeks wait 1.4 s (p99) | 0.46, with waits of 0.5 s; the waits are missed |
| `thirty_thousand_viewers.json`, with one node dead in all | 25,066 viewers; the others are refused for lack of CPU time | 24,000 |
| The same without TLS | 29,459 viewers | 29,500; missed |
| `premiere_full_size.json`: 12,000 viewers of one prepared film | All play within their 60 s of arrivals, and for 10 minutes | Within 120 s |

## CPU cost

| Gbit played for each CPU-second | Stripecast | Comparison | Goal |
|---|---|---|---|
| Of the servers in `cpu_benchmark.json`; three pairs, two of them side by side | 7.7 to 8.2 | nginx with HTTPS and OpenSSL 3.0: 4.9 to 5.4 | 1.5 times; the pairs gave 1.45, 1.57 and 1.57 |
| Of the whole host in `capacity.json`, viewers included; one pair | 3.67 | 0.1.0: 2.54 | 2 times; missed |

The comparison holds only for library viewers and for Debian's OpenSSL 3.0, which has no VAES code; nginx is up to 1.3 times as fast with OpenSSL 3.5.
To measure nginx, run `python3 -m tools.benchmark.peer_trial nginx scenarios/cpu_benchmark.json --tls --report nginx.json`.
[The journal](encrypted-data-path.md) has the profile.

## Faults and bursts

Waits are at p99. No viewer stalled unless the row says so, and no run had a wrong unit or position, or lost a title.

| Scenario | Result |
|---|---|
| `evening_peak.json` | 11,994 viewers; starts wait 0.13 s; rebuilds at 1,023 Mbit/s. Two earlier runs failed, when the rebuild rate still included catch-ups. In one of them, the hypervisor withheld up to 19 cores for 30 s, and 188 viewers stalled |
| The same during the fixes; [three pairs](evening-peak-after-fixes.md) with 0.2.0 on another host | **All six fail** the bounds of 0.25 s on starts and seeks: starts wait 0.55 to 0.72 s, and 0.48 to 0.59 s with 0.2.0 |
| `node_loss.json` | 11,994 viewers; least slack 3.6 s |
| `pause_and_rebuild.json`, `cold_disks.json` | Rebuilds at 500 and 515 Mbit/s under load |
| `thousand_nodes.json` | 19,992 viewers through 125 kills; starts wait 0.8 s |
| `full_catalog.json` | **Fails** its bound of 0.25 s: starts wait 0.58 s, because 2,400 simultaneous resumes saturate the host |
| `premiere.json`, `premiere_then_kill.json`, `premiere_six_groups.json`; five seeds each | 487 to 525, 617 to 627, and all 1,900 viewers |
| `cpu_limited.json`; five seeds | 2,052 to 2,193 viewers on two cores |
| `downlink_6_mbit.json`, `downlink_8_mbit.json`; five seeds each | Median starts of 1.8 to 2.3 s, and 1.3 to 1.7 s |
| `link_shortfall.json`, `shortfall_films.json`, `shortfall_with_arrivals.json`; after the fixes | 125 of about 525, 150 to 166 of 390, and 115 to 131 of 440 viewers stall. No one is admitted meanwhile |
| `cpu_shortfall.json`; five seeds | 715 to 1,185 of 2,000 viewers stall, against a bound of 1,000. One run after the fixes met the bound |
| `scenarios/faults`; during the fixes, on an idle host | [All 65 pass](bugs/shortfall-fault-suite-runs.md) |
| `scenarios/open/soak_memory_growth.json`; after the fixes | **Fails** with 3.4 MiB more resident memory in a node against 3, and meets its other bounds. [The live heap is flat](bugs/shortfall-soak-memory-growth.md) |
