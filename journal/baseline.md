# The baseline

The tag `baseline` is on `ff46ab2`, the first commit on which all of these were shown. It already has the tuning so far, so
comparisons up to that commit use `ec41bbf` or `8f9edf7` as the old version.

| Check on `ff46ab2` | Result |
|---|---|
| `scripts/test` and `scripts/demo --exit` in a minimal Debian 12 root | 599 cases pass; the demo passes |
| 26 valid sample files, exported and compared frame by frame | All pass, also with a node killed |
| 5 invalid sample files | All refused, with the cause |
| `node_loss.json`, three runs | All pass: 11,994 viewers, least slack 3.48 s, 3.39, 3.47 and 3.18 Gbit for each host CPU-second |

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
