# L18: the gateway acknowledges a short forward seek that no node has stored

**Found by** an independent model-run test that followed earlier leads.

**Symptom.** A `seeking` report from 10.5 s to 14.4 s gets 200 with all nodes paused. After a power loss the resume is at 10 s.

**Cause.** Any advance below 4 s counted as playing on, whatever the state and however soon it came.

**Fix.** `ProgressDetector`: a `seeking` report with a new position is durable. So is a `playing` report once the position has
outrun the time between the reports by 1 s in total, because the page and other players report `playing` after a seek inside
their buffer. Testing only the state, which the script needs, would have missed those.

**Cost.** A player at twice the speed causes a sync about every 2 s.

**Tests.** `tests/reproductions/leads/short_seek_report_is_not_durable.py`; `src/gateway/playback/player_report_test.cc`.
