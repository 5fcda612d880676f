# D4: One viewer's reconnect loop stalls every other viewer of the group

**Found by** an independent model-run test of delivery: 250 connections a second with 400 probes each stalled all 12 other viewers.

**Cause.** The budget for messages belonged to the connection, and each message and answer is charged to the link ahead of all units. Timelines had no budget.

**Fix.** `SessionBudget` belongs to the stream, its resume epoch and the session, and outlives connections. It counts messages, subscriptions and the
bytes of timelines.

**Cost.** A session may reconnect to one node about 25 times a second.

**Tests.** `delivery/reconnect_loop_stalls_other_viewers.py` and `SessionBudgetsTest`.
