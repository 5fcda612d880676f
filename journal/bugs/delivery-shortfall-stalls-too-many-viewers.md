# K24: A link shortfall stalls too many viewers for too long

**Found by** an independent model-run check of 0.2.0. K25 is the same overshoot in a CPU shortfall.

**Causes.**

1. The admission cutoff let the remaining streams just meet their deadlines. They played without slack, so each fluctuation stalled more of them.
2. Nodes measure a shortfall only while work is waiting. Once enough viewers had left, admission reopened at the configured capacity, and a second wave stalled.
3. Nothing tied admission to the viewers that were still stalled.

**Fix.** In a shortfall the cutoff leaves 0.5 s of slack, which grows to 2 s in 10 s of shedding. Nodes ask for no new streams while a viewer that stalled during the shedding has not continued, for
up to 10 s after the group was last late. After a backlog of 8 s or more, admissions add 2% of the group's rate each second, for 30 s.

| Simulated, stalled viewers | Before | After |
|---|---|---|
| `shortfall_with_arrivals.json` (about 440 viewers, 30% do not fit) | 352 | 194 |
| `shortfall_films.json` (380, about 40%) | 211 | 175 |
| `cpu_shortfall.json` (2,000, 25%) | 868 | 638 |

A fixed slack of 2 s did better in the first row (138), but stalled 125 viewers in the 8 s of `group_wide_throttle.json`, which the buffers otherwise absorb. More slack,
or a rate share of 0.7 or 1, stalled no fewer.

**On real processes,** the link's estimate overshot and hedged requests wasted the links; see [K29](delivery-short-throttle-stalls-small-units.md). A stalled viewer could also continue with
one unit and stall again, because a unit's first slice reported the backlog of the time when it was read. It now reports that of the time when it is sent, and a full buffer is required throughout a shortfall.

| Real runs with TLS, stalled viewers | With the fix above | With these too |
|---|---|---|
| `shortfall_with_arrivals.json` (about 440 viewers, 38% do not fit at first) | 162 | 115 |
| `shortfall_films.json` (390, about 40%) | 191 | 166 |

No run admitted a viewer during a stall. Two runs between those columns failed `shortfall_with_arrivals.json`, each by one viewer's second stall at 72 s against 70.

The last stalled viewers then still continued 8 to 10 s after the capacity had returned; see [that remainder](shortfall-stalls-outlast-shortfall.md).

**Cost.** After a shortfall, a group needs up to 30 s to fill again, and refuses viewers meanwhile.

**Tests.** The report has the new keys `last_stall_end_s` and `admissions_during_stalls`. The simulated `shortfall_with_arrivals.json` bounds both, and
fails on 0.2.0 by its stalled viewers and its last underrun. The simulator never admitted a viewer during a stall on 0.2.0, so that rule has no failing test.
