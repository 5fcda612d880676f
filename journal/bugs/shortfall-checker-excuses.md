# K51: The checker excuses too much, and no key bounds when a stall ends

**Found by** a model-run review of the tests of 0.2.0. Each excuse was judged again, against the promises, by a reviewer who had not written it.

| Excuse | Verdict | Now |
|---|---|---|
| Stalls within 5 s of a double fault, which was about 9 s after a throttle | Too wide. A delayed unit is due 4 s later, and the status is polled each second, but the runner added the 3 s for which it waits for a fresh status | A double fault ends when the fault did, or at the last status in which the node was not `active` |
| Congested viewers for the whole run, even if they never continue | Wrong: continuity covers them before and after | Excused from the start of a congestion until 10 s after its end. One that still waits at the end fails the run |
| Any position since a loss of the quorum | Positions after the loss are right, but the rule also allowed `p - 2` | From `p - 1` on, with a seek that was in progress |
| Unreadable titles of a group in which data was destroyed during a second fault | Too wide: a pause or a restart destroys nothing | Only if the second slot lost data too, or stays dead |
| First frames within 10 s | Kept. No promise bounds a start, and scenarios bound `start_wait_p99_s` themselves | |

The keys `last_stall_end_s` and `admissions_during_stalls`, and the bounds of `full_restart.json` and `double_failure.json`, came with [K24](delivery-shortfall-stalls-too-many-viewers.md).

**Tests.** `tools/scenario/fault_ledger_test.py`, and the cases on congestion and on a loss of the quorum in `tools/checker/checker_test.py`.

**Cost.** None for users: only the checker changed.
