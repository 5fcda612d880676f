# core-1: Viewers that unpause together stall

**Found by** an independent model-run test of the core, like core-11, in which admitted viewers start together in a low-bitrate opening. **Both are open.**

**Cause.** Admission spaces a title's viewers so that no node's backlog exceeds 1 s. An unpause, a resume or a seek moves a stream's phase without that
check, and 56 units of one moment need 5.9 s of one node's link, against 4 s until their deadline.

**Considered, not built.** Counting paused streams in the forecast would refuse a crowd that pauses as it arrives, but not one that aligns later. Waiting for a full buffer does not help,
since the buffers are full. Only a spread of the phases does: before its clock starts, a viewer would ask one node of the group for a delay, drawn from a
token bucket over the replica's phases as in `Audience::AllowsStart`. That adds a message and a round trip to each unpause.

**Tests.** `simultaneous_unpause_stalls_viewers.py` and `simultaneous_resume_stalls_viewers.py` show it.
