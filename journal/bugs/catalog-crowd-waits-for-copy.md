# K34: A crowd is refused beside idle groups until a copy completes

**Found by** a model-run check of 0.1.0, and measured again in the simulator.

**Symptom.** In `scenarios/unprepared_crowd.json`, 1,200 viewers ask for a film of two hours within 100 s. One of three groups has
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

**What remained** until [partial copies](../partial-copies.md). No group can send data that it does not have. The film is 3.6 GB, or 4.1 GB with parity, and must leave through
seven links of 400 Mbit/s: at least 12 s if they carry nothing else. The copy took about 32 s, because the dead node's share
is reconstructed and the source's own viewers come first. With links of 10 Gbit/s, the same bound is 0.5 s. Admitting viewers to an
incomplete copy would break the promise that an admitted viewer can seek anywhere, and copying everything in advance would break the storage
budget. `titles prepare` does that for one title.

**Failed attempts.** A model-run review found that this argument does not cover the first refusals, which come from the start rate while the
source group has capacity. Prototypes admitted those viewers with a later phase and that `connect_delay_ms`, or dropped the limit. None was kept.

| Simulated, seed 33, one run each | First refusal | Refusals | Mean viewers | Start wait, p99 | Waited over 10 s |
|---|---|---|---|---|---|
| Unchanged | After 1 s | 4,742 | 535 | 0.3 s | 0 |
| Delays of up to 8 s | After 8 s | 6,333 | 319 | 8.2 s | 0 |
| Up to 15 s | Not noted | 6,762 | 318 | 15.2 s | 337 |
| Up to 120 s | Not noted | 8,583 | 315 | 42.1 s | 336 |
| No limit on the start rate | After 24 s | 9,830 | 322 | 0.4 s | 0 |

The checker counts a wait of over 10 s as a stall. The group starts 5.6 viewers a second and 12 arrive, so shorter delays postpone the first refusal by less than 10 s, which is below the
12 s that a copy needs at best. Without the limit, the group fills after about 25 s, and a copy needs the links that those viewers take.
The prototypes did not tell the planner of delayed starts. In the run with 120 s, it therefore built a layer first and planned the copy 15 s later, which explains
part of the lower mean; an earlier copy would not have removed the refusals, by the figures above.

**Test.** `DemandPolicyTest.CopiesTheTitleOfARefusedCrowdBeforeItBuildsLayers` fails without the fix.
`test_crowd_for_an_unprepared_title_is_not_refused` simulates the first 10 s of the crowd. It had 162 refusals before partial copies, and has none with them.
