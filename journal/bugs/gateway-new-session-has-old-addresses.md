# After every node has moved, a change of quality needs a head-end

**Found by.** An independent model-run test of the clients and connectors.

**How it showed.** After a rolling restart gave each node a new address, the other rendition's segment took 5 s, and got 503 without a head-end.

**Cause.** A playback's open session follows the moves, but a new one started with the addresses of the admission.

**Fix.** A new session starts with the addresses of the group's latest open session, unless the grant is newer.

**Cost.** None.

**Tests.** `connectors/quality_change_uses_old_addresses.py` fails before the fix.
