# core-1: Viewers that unpause together stall

**Found by** an independent model-run test of the core, like core-11, in which admitted viewers resume together in a low-bitrate opening. No node was faulty.

**Cause.** Admission spaces a title's viewers so that no node's backlog exceeds 1 s. An unpause, a resume or a seek moves a stream's phase without that
check, and 56 units of one moment need 5.9 s of one node's link, against 4 s until their deadline. The buffers are full, so only a spread of the phases helps.

**Fix.** Before its clock starts, a viewer of a popular replica asks one node for a delay (`StartPacer`). Every node follows all phases, so the next one answers
if that one is silent. The delay comes from a token bucket over phases. Its rate is the crowd's size over the shortest even spread that a fluid model
of the real unit lengths and slots carries under each single failure.

**Rejected.** A rate of one unit for each transfer time: a node can have the last unit of one stripe and the first of the next. Admission's start rate alone: the
last of 56 viewers would wait 48 s. Exempting new streams by the ticket's wall time: with the simulator's clock errors, starts in `flash_crowd.json` waited up to
10 s, so the viewer's own clock decides that.

A first version let any recent start of the replica lengthen the wait. In the simulated `throttle_after_reconnect.json`, a resume into a range that admission had packed
more densely then waited 10 s. Only the starts that compete for the same phases count now.

**Cost.** A round trip for each seek, resume and unpause of a popular title, and a wait for the later members of a crowd. Four additive fields in the viewer
protocol, `OnUnpaused` and `RequestUnpause`. The scenario checker's clock restarts when playback continues, and `max_unpause_wait_s` bounds the wait.

**Not covered.** See [gateways](delivery-gateway-crowd-stalls.md) and [viewers that ask for no delay](delivery-unspaced-starts-stall.md).

**Tests.** `simultaneous_unpause_stalls_viewers.py`, `simultaneous_resume_stalls_viewers.py` and `CrowdSpreadTest`. With the pacer disabled, 12 of the 13 cases of
`aligned_crowd_test.cc` failed; the other checks that a single viewer does not wait.
