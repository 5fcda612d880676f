# Two real-time tests failed on a host without free CPU time

**Found by** a full CI run on a host with several times more runnable threads than cores. In the same run, `test_continuity_holds_with_long_round_trip` reported "the host lacks CPU time". Neither test nor the product was changed.

## `test_failover_works_during_ingest`

**Symptom.** 129 of 131 viewers stalled.

**Cause.** The host. All 8 nodes logged "sends less than its configured rate" about 7 s after the first viewers arrived, before the ingest at 12 s and the pause at 18 s. The suspects were the new input scheduler of the nodes and the viewers' longer timeouts in a slow group, so the test ran on the programs of 0.4.0 and on the new ones. The table has the stalled viewers of each run.

| Conditions | 0.4.0 | New |
|---|---|---|
| Alternately, on 4 cores shared with other tests | 0, 14, 0 | 0, 0, 0 |
| Both at once on 2 cores | 0 | 0 |
| Both at once on 1 core | 3 | 8 |
| Both at once on 2 cores, with 24 busy loops | 0, 105, 122, 124, 128, 79, 126 | 68, 110, 125, 126, 127, 96, 127 |

Both versions fail when starved. The new one stalled more viewers in 7 of the 8 starved pairs, mostly by 5 or fewer, and the two clusters of a pair admitted different numbers. These runs do not exclude a small regression under starvation.

## `test_http_tuned_makes_the_requests_of_the_loader`

**Symptom.** For three consecutive units, the loader in the browser made five requests that `http_tuned` did not.

**Probable cause.** Each extra request asked another source for the same unit, which the loader does after 750 ms of silence near a deadline. The two players have separate proxies, so a delay of seconds in only one of them changes its requests. With a delay of 4 s in the browser's proxy for those three units, the same assertion fails on the list of unit requests; with 2 s it passes. The unchanged test passed 5 of 5 runs, two of them on 2 cores with 30 busy loops. The test compares reactions to real timeouts, so it cannot force its order.
