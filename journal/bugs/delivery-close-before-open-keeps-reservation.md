# clients-2: `Close()` before `OnOpened` keeps the reservation

**Found by** an independent model-run test of the clients: the closed stream counted for 32 s, and `max_streams` revoked another device.

**Cause.** The viewer dropped connections that were not established yet, and a node ignored a close that had no position.

**Fix.** Such a viewer keeps its connections until the nodes close them, and a node records the close without changing the stored position.

**Not fixed.** A viewer that is also destroyed before any connection exists sends nothing, and its reservation ends after the grace for a reconnect. Connections
would have to outlive their viewer, which needs an owner in the runtime.

**Cost.** None.

**Test.** `close_before_open_keeps_reservation.py`.
