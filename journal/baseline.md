# The baseline

No commit has the tag `baseline` yet. The candidate was `dbcefe0`, the first on which `scripts/test` was seen to pass (501
cases, in a minimal Debian 12 root), but it failed `node_loss.json` twice. The second of those runs had the host to itself and
saturated it at 30 s, before the fault. Both followed a migration of the virtual machine, after which no full-size run passed
there, while the same code passed `evening_peak.json` three times on another machine. A regression is not ruled out: larger
slices, no slow start after idle and CPU deferral all came after the last pass, and only this scenario has 5 Gbit/s links.

| Check | Result |
|---|---|
| `scripts/demo --exit` in a minimal Debian 12 root, on an earlier commit | 16 of 16 viewers byte-exact, no stall |
| 26 valid sample files, exported and compared frame by frame | All pass, also with a node killed |
| 5 invalid sample files | All refused, with the cause |
| `capacity.json`, twice | 0.734 and 0.731, storage 1.38x, 2.3 and 2.0 Gbit for each host CPU-second. Both failed: 953 and 1,561 viewers stalled in the ramp. The first shared the host with another scenario. In the second, load processes froze for over 1 s at 5 to 12 s; first use of huge pages after a migration of the virtual machine is an untested guess |

## Before any tuning

Commit `8f9edf7` was the first to pass `node_loss.json`, and stands in for the baseline in the comparisons of this round.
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
