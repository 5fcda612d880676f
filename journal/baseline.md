# The baseline

The tag `baseline` is commit `dbcefe0`: the first on which `scripts/test` was seen to pass (501 cases, in a minimal
Debian 12 root). Features were built in parallel, so it already contains prefix XOR, mirror layers and the first round of
CPU work. Later versions are measured against it.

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

The two runs of `8f9edf7` that stalled also reported 33,057 and 67 `wrong_units`. The checker of that commit counted a unit
that played over 50 ms early under that key; those histories were not kept, but another run of that commit
went from 11,493 `wrong_units` to 0 under the present checker.
