# players-8: The page drops a seek before the first frame of a restarted engine

**Found by.** An independent model-run test of players.

**How it showed.** During an outage of two nodes, a rewind from 160 s to 50 s was neither reported nor remembered.

**Cause.** The page ignored the element's time until the engine's first frame, which did not come.

**Fix.** A time over 12 s from the page's position is the viewer's seek. The page reports it and starts the engine
there.

**Failed attempts and rejected options.** A threshold of 1 s would take the engine's own seek to the start of a segment
for the viewer's. Without the restart, the engine returned to its start position.

**Cost.** A seek of up to 12 s in that state is still dropped.

**Tests.** `test_seek_before_the_first_frame_of_an_engine_is_stored`;
`players/slow/rewind_during_node_outage_is_dropped.py`, by hand.
