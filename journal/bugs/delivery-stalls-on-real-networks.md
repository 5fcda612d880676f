# K45: Suspected stalls on real networks

**Found by** two runs of 0.1 on 48 machines; see [real-machines.md](../real-machines.md). **Not repeated, and not settled.**

**Recorded mechanism.** In a ramp, packet loss between nodes ended their connections for lack of keepalives, reconstructions failed, and one new viewer stalled for 23 ms.

**Attempt.** `scenarios/ci/small_evening_peak.json` with TLS and an MTU of 1,500 on one loaded host. From before the ramp, an `nft` rule of the runner's router dropped random packets.

| Loss | Runs | Stalled viewers | Least slack | Logged failures for lack of a keepalive | Rebuild, Mbit/s |
|---|---|---|---|---|---|
| None | 2 | 0 | 3.08 s | 0, 0 | 58, 73 |
| 1% of all that nodes send | 2 | 0 | 3.16 s | 0, 1 | 27, 29 |
| 5% between nodes | 2 | 0 | 2.51 s | 5, 6 | 20, 21 |

Six earlier runs, with 1% or 5% and on overloaded cores, also checked the ramp's slack: no stall, and at least 1.17 s. They missed the bound on `viewers_mean`, which their window from 0 s does not fit.

So loss does end connections between nodes, but no viewer stalled. Nothing was changed.

**What remains.** These groups were lightly loaded, and the kernel had no `netem`, so no run had a real delay. The source of the original loss, a real power loss and
any result on separate machines need such machines.

**Cost.** None, as nothing was changed.
