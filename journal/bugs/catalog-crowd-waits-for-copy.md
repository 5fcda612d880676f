# K34 (partly open): A crowd is refused beside idle groups until a copy completes

**Found by** a model-run check of 0.1.0, and measured again in the simulator.

**Symptom.** In `scenarios/open/unprepared_crowd.json`, 1,200 viewers ask for a film of two hours within 100 s. One of three groups has
it, each has a dead node, and links are 400 Mbit/s. 120 s after the first of them, no copy was complete and 500 viewers played.

**Cause.** The group refused the crowd for its start rate while it was a tenth full. A copy could exceed the budget only for a group that
was about to be full, so it was planned 18 s late. Six mirror layers, which did fit, then took the source's idle links from it.

**Fix.** A copy may also exceed the budget while the title that makes most of its group's load has refused viewers. Such a title gets no
layers while it is being copied.

| Simulated, seed 33, one run each | First copy planned | It admits | Viewers 112 s after the first | Refusals |
|---|---|---|---|---|
| Before | 18.7 s | Not within 120 s | 496 | 5,727 |
| After | 4.6 s | After about 36 s | 1,182 | 4,706 |

**Cost.** A refused crowd causes a copy beyond the budget sooner. Its layers come later.

**What remains.** No group can send data that it does not have. The film is 3.6 GB, or 4.1 GB with parity, and must leave through
seven links of 400 Mbit/s: at least 12 s if they carry nothing else. The copy took about 32 s, because the dead node's share
is reconstructed and the source's own viewers come first. With links of 10 Gbit/s, the same bound is 0.5 s. Admitting viewers to an
incomplete copy would break the promise that an admitted viewer can seek anywhere, and copying everything in advance would break the storage
budget. `titles prepare` does that for one title.

A model-run review found that this argument does not cover the scenario's first refusals, which come from the start rate while the
source group has capacity. Admitting those viewers with a delayed start could avoid them; that has not been tried.

**Test.** `DemandPolicyTest.CopiesTheTitleOfARefusedCrowdBeforeItBuildsLayers` fails without the fix. The scenario still fails its bound of no refusal.
