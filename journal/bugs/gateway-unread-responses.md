# G11: one playback's unread responses take gateway memory without a limit

**Found by** an independent model-run test of the gateway.

**Symptom.** 600 connections that request a segment and do not read it took 1,149 MiB.

**Cause.** Only waiting requests were limited. A response in a connection's output was charged to nobody.

**Fix.** `ResponseBudget` charges every download to its stream (128 MiB) and its link (4 MiB more for each permitted
playback) until the server has written or dropped it. A download that does not fit gets 503. The script now grows by 218
MiB. A limit inside `Playback` was rejected: reporting `stopped` or starting another playback would have reset it.

**Cost.** Two map updates under a mutex for each download. A player with over 128 MiB, or 128 responses, unread gets 503.

**Tests.** `tests/reproductions/gateway/unread_responses_exhaust_memory.py`; `src/gateway/response_budget_test.cc`.
