# Open: A playlist request after a gateway's restart shortens a pause

**Found by** an independent model-run test of the latest fixes.

**Symptom.** A paused player without reports fetched a playlist from the restarted gateway, and lost its reservation 30 s
later. The code before [the inferred pause](gateway-inferred-pause.md) did the same.

**Cause.** The new gateway has seen no segment request, and the takeover resets the generation that shows the owner one.

**Fix.** Not attempted. The grant could say that the record shows a segment, and the gateway could then start with the long
timeout. Using that timeout after every takeover would again keep the reservations of clients that fetch only playlists.

**Cost.** None.

**Tests.** `known/playlist_after_takeover_ends_silent_pause.py`, expected to fail.
