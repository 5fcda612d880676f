# A playlist request after a gateway's restart shortens a pause

**Found by** an independent model-run test of the latest fixes.

**Symptom.** A paused player without reports fetched a playlist from the restarted gateway, and lost its reservation 30 s
later. The code before [the inferred pause](gateway-inferred-pause.md) did the same.

**Cause.** The new gateway had seen no segment request, and the takeover reset the generation that showed the owner one.

**Fix.** The record's [`download_state`](streams-finished-episode-counts.md) says that the player has fetched a segment. A takeover keeps it, so the owner still
knows it after a second gateway's death, and the grant passes it to the gateway, which starts with the long timeout.

**Rejected.** Using that timeout after every takeover would again keep the reservations of clients that fetch only playlists.

**Cost.** None beyond that field.

**Tests.** `known/playlist_after_takeover_ends_silent_pause.py` failed before and passes. `AccountTest.ADownloadStateOutlastsTakeoversButNoResumeOrRelease`.
