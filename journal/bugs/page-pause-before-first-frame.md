# A pause before the first frame of an engine is not stored

**Found by.** An independent model-run test of clients, as a lead.

**How it showed.** After a change of format or a refused autoplay, the stream stayed `playing` and lost its reservation
after a minute.

**Cause.** The page ignores the element's state until the first frame, and its periodic report skipped a paused player.

**Fix.** Each tick reports a state that differs from the last reported one.

**Cost.** None.

**Tests.** `test_pause_before_the_first_frame_of_an_engine_is_stored` fails before the fix.
