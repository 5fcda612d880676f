# clients-2: `Close()` before `OnOpened` keeps the reservation

**Found by** an independent model-run test of the clients: the closed stream counted for 32 s, and `max_streams` revoked another device.

**Cause.** The viewer dropped connections that were not established yet, and a node ignored a close that had no position.

**Fix.** Such a viewer keeps its connections until the nodes close them, and a node records the close without changing the stored position.

A viewer that was also destroyed at once still sent nothing. Its connections now pass to the runtime, for at most 4 s.

**Cost.** None.

**Test.** `close_before_open_keeps_reservation.py`, and `known/destroyed_viewer_keeps_reservation.py`, which failed before the second fix.
