# A gateway's restart ends the reservation of a paused player

**Found by.** An independent model-run test of [the inferred pause](streams-download-counts-as-pause.md), which caused both cases.

**How it showed.** If the gateway died within 15 s of the last segment of a player without reports, the unpause could be refused 30 s later. And after a
takeover, a segment request replaced an acknowledged `paused` report with `playing`.

**Cause.** Neither the owner nor a later gateway knew whether the player reports.

**Fix.** The record already tells that, because only a report raises the generation of the position's version. The owner treats a disconnected stream
without reports as paused, and a grant says `has_player_report`, with which a gateway infers nothing.

**Regression.** An independent model-run test showed that a client which had fetched only playlists then counted toward `max_streams` for 30 min too, and
got a real viewer revoked. The gateway now writes the record at the first segment, and the owner requires that write.

**Cost.** After its gateway's death, such a stream holds its capacity for 30 min, and a lookup shows its last stored state. One more position write for each playback.

**Tests.** `hints/early_gateway_death_ends_silent_pause.py` and `hints/segment_after_takeover_ends_reported_pause.py` fail before the fix, and
`hints/playlist_probe_outlives_gateway_restart.py` before that of the regression.

**A second find.** With renditions in two groups, a gateway's death within 0.1 s of the start still ended the pause, in 4 of 4 runs of
`hints/slow/gateway_death_at_start_ends_split_pause.py`. With the write at the first segment, 7 of 7 runs pass. The segment's response does
not wait for that write, so a death in between remains possible, and the script runs only by hand.
