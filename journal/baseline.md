# The baseline

The tag `baseline` is on `ff46ab2`, the first commit on which all of these were shown. It already has the tuning so far, so
comparisons up to that commit use `ec41bbf` or `8f9edf7` as the old version.

| Check on `ff46ab2` | Result |
|---|---|
| `scripts/test` and `scripts/demo --exit` in a minimal Debian 12 root | 599 cases pass; the demo passes |
| 26 valid sample files, exported and compared frame by frame | All pass, also with a node killed |
| 5 invalid sample files | All refused, with the cause |
| `node_loss.json`, three runs | All pass: 11,994 viewers, least slack 3.48 s, 3.39, 3.47 and 3.18 Gbit for each host CPU-second |

## Runs after the baseline

`33d2827` has the changes of [last-resort.md](last-resort.md) and [flatness.md](flatness.md). `e02428a` lacks only the rule for starts that have
waited 1 s. It ran alternately with the baseline on a separate host; "withheld" is the CPU time that the hypervisor withheld during both scenarios.

| Commit | `evening_peak.json`: start wait p99, s | CPU | `node_loss.json`: CPU | Withheld, s |
|---|---|---|---|---|
| `ff46ab2` | 0.17, **0.27**, 0.18 | 3.33, 3.21, 3.17 | 4.20, 4.14, 3.88 | 25, 456, 179 |
| `e02428a` | **0.32**, 0.20, 0.24 | 2.77, 3.04, 2.96 | 3.75, 4.21, 4.44 | 1,311, 153, 280 |

The bold runs failed; none stalled. The later commit was lower in CPU efficiency in all three `evening_peak.json` runs, by 8% at the median, and that is
unexplained. On `33d2827`, each of the seven full-size scenarios passed once, and `pause_and_rebuild.json` three times. Those three and `cold_disks.json`
shared the host. Its `evening_peak.json` had a CPU figure of 3.61, and simulator seeds 1 to 10,000 passed. Its soak ended after 231 s, because the data
directory was on tmpfs, where a disk cannot be slowed; the last whole soak was on `e02428a`.

`f923d8f` adds the changes of [socket-backlog.md](socket-backlog.md) and [startup-backlog.md](startup-backlog.md), and a
[smaller rebuild window](buffer-allocation.md#the-rebuild-window). `b93849c` lacks that window and the refusals during a startup backlog.
Each pair of rows ran `evening_peak.json` alternately on a separate host:

| Commit | Start wait p99, s | CPU | Largest node, MiB | `idle_rebuild.json`, Mbit/s | Withheld, s |
|---|---|---|---|---|---|
| `da4d913` | 0.18, 0.18, 0.18 | 3.05, 3.09, 3.07 | | | 20, 5, 4 |
| `b93849c` | 0.17, 0.20, 0.17 | 3.19, 2.86, 3.16 | | | 1, 15, 11 |
| `b93849c` | 0.18, **0.28**, 0.18 | 3.12, 2.76, 3.06 | 166, 192, 177 | 2,350, **2,169**, 2,356 | 19, 208, 11 |
| `f923d8f` | 0.24, 0.18, 0.18 | 2.72, 3.03, 3.05 | 151, 153, 147 | 2,358, 2,351, 2,349 | 394, 30, 4 |

The first pair shows no loss of CPU efficiency since `da4d913`. On `f923d8f`, `capacity.json` and `cold_disks.json` passed once,
`pause_and_rebuild.json` three times, and simulator seeds 1 to 10,000. The simulator caught all eight mutations, and the demo passed in a minimal Debian 12
root. A soak of 1,800 s with seed 11 passed with 0.99 s of slack. No node or head-end grew; etcd's resident memory grew by 15 MiB and its live heap not at all.

These runs of `f923d8f` failed:

| Scenario | Result | Conditions |
|---|---|---|
| `cold_disks.json` | The ingest of 3 titles failed, because a node did not answer | Three other runs were loading their libraries |
| `node_loss.json` | 7,170 viewers, of which 11 stalled or waited over 10 s; the overload limit refused the others | The hypervisor withheld 13 to 20 of 32 cores |
| `full_catalog.json` | Start wait of 0.85 s; no stall | It withheld 8 to 15 cores |
| `thousand_nodes.json` | The ingest of 89 titles failed, because etcd did not answer | It overlapped the end of the previous run |

Minutes later, with little time withheld, the last two passed once each. On a separate host, `node_loss.json` passed three times on each of `da4d913` and
`f923d8f`, alternately, with CPU figures of 3.95, 4.04, 4.00 and of 4.29, 3.74, 4.09.

## After the pacer's backoff

`dc7f16f` has the [second design](socket-backlog.md#second-design-ask-the-kernel). Each row ran `evening_peak.json` alternately with `8a2979c` on a separate host:

| New commit | Passed, old; new | CPU, old | CPU, new |
|---|---|---|---|
| `7263d38` | 2; 2 of 3. Both failures missed bounds on viewers and waits, with about 680 s withheld | 2.35, 2.59, 2.80 | 2.26, 2.56, 2.60 |
| `929781d` | 3; 3 | 2.94, 3.10, 3.09 | 2.53, 2.90, 2.97 |
| `dc7f16f`, which ran first in each pair | 3; 3 | 3.18, 3.28, 3.15 | 3.27, 3.36, 3.20 |

Whichever commit ran first was ahead in all nine pairs. The other runs of `dc7f16f`, one each:

| Scenario | Result | Conditions |
|---|---|---|
| `pause_and_rebuild.json`, `cold_disks.json` | Passed; least slack 1.3 and 3.5 s | 6 cores |
| `full_catalog.json` | Passed; start wait 0.21 s | |
| `node_loss.json` | **Failed:** 5,016 viewers stalled, from the ramp on | The hypervisor withheld 5.5 cores on average and 10.4 at most |
| `capacity.json` | **Failed:** 378 stalled; `link_efficiency` 0.60 | It withheld 7.1 cores on average and 14.0 at most |
| `thousand_nodes.json` | **Failed:** 17,656 stalled | It withheld 2.2 cores on average and 7.2 at most |
| Soak, seed 12 | **Failed:** 511 stalled, from 1,774 of 1,800 s; growth was within its bounds | `node_loss.json` had started on the same cores. The same seed passed on `7263d38` |

The host probably caused those three failures. With at most 1.0 cores withheld on average, all three passed on `56be068` and on `ffdfbad`. The peer keepalives were a wrong suspect.
Each row ran alternately with `8a2979c`, which was first, on a separate host:

| Scenario | New commit | Passed, old; new | Figure | Old | New |
|---|---|---|---|---|---|
| `thousand_nodes.json` | `dc7f16f` | 3; 3 | CPU | 0.056, 0.062, 0.063 | 0.058, 0.060, 0.060 |
| `capacity.json` | `56be068` | 3; 3 | `link_efficiency` | 0.730, 0.735, 0.735 | 0.733, 0.732, 0.735 |
| | | | CPU | 3.39, 3.35, 3.27 | 3.16, 3.09, 3.21 |
| `full_catalog.json` | `0ba4b55` | 3; 2 | Start wait, s | 0.16, 0.21, 0.25 | **0.29**, 0.14, 0.18 |
| | | | Cores withheld | 0.0, 1.0, 1.2 | 2.4, 0.0, 0.2 |
| `evening_peak.json` | `0ba4b55` | 2; 3 | Start wait, s | 0.17, 0.17, **1.11** | 0.17, 0.22, 0.22 |
| | | | CPU | 3.21, 3.25, 1.71 | 3.22, 2.74, 2.62 |
| | | | Cores withheld | 0.0, 0.0, 5.1 | 0.0, 1.4, 0.7 |

`capacity.json` is 6% lower in CPU efficiency, of which the order may explain about 4. Two runs of `56be068` failed without a stall: `full_catalog.json` (0.27 s, with 3 cores withheld
during the burst), and `pause_and_rebuild.json` (a start wait of 2.4 s and 6 sender switches, on 6 cores of a busy host, which browser tests shared for part of the run).

On `ffdfbad`, all seven scenarios passed [their one run](figures-0.1.md#scenarios). The soak with seed 12 passed with 0.97 s of slack; a node and a head-end each grew by 0.6 MiB, a head-end by 24
descriptors, and the disks by 0.2 MiB. Four earlier soaks were stopped when the code changed. The demo passed in a minimal Debian 12 root on `0ba4b55`.

## The other full-size runs

"CPU" is Gbit for each host CPU-second. Rows of one scenario with two commits ran alternately on one machine.

| Scenario | Commit | Passed | Stalled viewers | Least slack, s | CPU |
|---|---|---|---|---|---|
| `capacity.json` | `ec41bbf` | 2 of 3 | 0, 7,254, 0 | 2.3, -1.6, 2.4 | 2.62, 2.63, 2.64 |
| | `8f067d3` | 3 of 3 | 0 | 2.5, 2.4, 2.5 | 3.36, 3.26, 3.57 |
| `node_loss.json` | `ec41bbf` | 3 of 3 | 0 | 3.7 | 4.01, 3.99, 3.61 |
| | `debe9b3` | 3 of 3 | 0 | 3.5 | 3.77, 3.92, 4.11 |
| `node_loss.json` | `8f067d3` | 2 of 3 | 0 | 3.6, 1.9, 3.1 | 4.27, 3.44, 3.79 |
| `evening_peak.json` | `10b9cba`, `3d10cbb`, `96cf785` | One each | 0 | 2.6 | 2.65, 2.56, 2.61 |
| `pause_and_rebuild.json` | `3d10cbb` twice, `96cf785` | 3 of 3 | 0 | 2.3, 1.6, 2.3 | Shared the host |
| `cold_disks.json`, `thousand_nodes.json` | `96cf785` | One each | 0 | 3.5; 1.0 | |
| `full_catalog.json` | `10b9cba`, `96cf785` | [Only the second](resume-bursts.md) | 0 | 3.5 | |

The failed `node_loss.json` run missed its bounds on slack (1.94 s against 2) and on viewers (10,990 against 11,800). The
hypervisor withheld 1,772 CPU-seconds during that run and the `capacity.json` run before it. Timers ran late, so the
[overload limit](cpu-overload.md) refused viewers although only about 15 of 32 virtual cores were busy. Whether admitting them
would have caused stalls is unknown; the failed run of `ec41bbf` lost 648 s and stalled 7,254 viewers.

The programs of `ec41bbf` were the first candidate for the tag, but failed `node_loss.json` twice and `capacity.json` twice on a machine
where new memory is slow ([buffer-allocation.md](buffer-allocation.md)).

## Before any tuning

Commit `8f9edf7` was the first to pass `node_loss.json`.
Three runs each on an otherwise idle 32-core machine, with the data on tmpfs:

| Scenario | Commit | Passed | Stalled viewers | Least slack | Gbit for each host CPU-second |
|---|---|---|---|---|---|
| `node_loss.json` | `8f9edf7` | 3 | 0 | 3.83 s | 2.93 to 2.96 |
| | `9a30171` | 3 | 0 | 3.80 s | 2.43 to 3.02 |
| `capacity.json` | `8f9edf7` | 0 | 12,742, 64, 0 | -59 s | 1.81 to 2.08 |
| | `2bb742f` | 1; the others had 1.402x storage | 0 | 2.59 s | 2.26 to 2.41 |
| `evening_peak.json` | `8f9edf7` | 0 | 12,301, 1, 0 | -25 s | 1.62 to 2.04 |
| | `1601fc3` (the programs of `dbcefe0`) | 3 | 0 | 2.56 s | 2.71 to 2.90 |

Five runs of `8f9edf7` also reported `wrong_units`. The checker of that commit counted a unit
that played over 50 ms early under that key; those histories were not kept, but another run of that commit
went from 11,493 `wrong_units` to 0 under the present checker.
