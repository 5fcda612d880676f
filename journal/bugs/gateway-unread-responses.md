# G11: one playback's unread responses take gateway memory without a limit

**Found by** an independent model-run test of the gateway.

**Symptom.** 600 connections that request a segment and do not read it took 1,149 MiB.

**Cause.** Only waiting requests were limited. A response in a connection's output was charged to nobody.

**Fix.** `ResponseBudget` charges every download to its link until the server has written or dropped it. A link has 128 MiB,
and each of its playbacks six more responses. A download that does not fit gets 503. A limit inside `Playback` was rejected:
reporting `stopped` or starting another playback would have reset it. The first version had only byte limits, which
[refused ordinary players](gateway-response-budget-refuses-players.md).

**Cost.** A map update under a mutex for each download.

**Tests.** `tests/reproductions/gateway/unread_responses_exhaust_memory.py`; `src/gateway/response_budget_test.cc`.
