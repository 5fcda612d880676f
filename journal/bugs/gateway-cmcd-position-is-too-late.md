# A CMCD position is later than the playhead

**Prefetching: fixed.** Shaka Player with `segmentPrefetchLimit: 10` had a stored position of 14 s while its playhead was at 0.04 s.
`bl` omits prefetched segments, and the gateway allowed for two.

| Option | Result |
|---|---|
| A larger fixed margin | Every player's position would be worse, and the setting has no maximum |
| Let the position advance no faster than real time | It catches up with the wrong estimate during a pause, and lags for good after a seek inside the buffer |
| The longest run of adjacent segments that were requested with an empty buffer (chosen) | A player fills its prefetch queue at each start and seek, before it has appended anything. Dragging the seek bar can only make the position earlier |

A gateway that takes a playback over has seen no such run, so the nodes store a depth above two in the stream's record, and state it in their notices. A resume resets it, since the next player may differ.
Storing no position until the next seek would instead have frozen that of every player. A load balancer that spreads one run over several gateways still hides it from all.

**A seek back inside the buffer: open.** The player sends no request, so no server can know. A player that needs an exact position must report it.

Tests: `tests/browser/test_cmcd.py`, `test_cmcd_position_excludes_prefetched_segments`.

## Second reading for 0.4.0

A model-run reviewer who had not written the argument accepts it: **a right position is impossible.** A pause, and a pause with a seek back inside the buffer, send the same requests. CMCD does not state how much played media
the player keeps, so the only position that is never too late is the start of all that it has fetched, which is useless to everyone who has not sought back. Storing none would remove the feature. The manual states the exception.
