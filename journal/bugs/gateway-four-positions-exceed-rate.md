# K22 (open): one player takes four times its share of a gateway's link

**Found by** a model-run reading of the gateway's design.

**Symptom.** On a gateway without spare capacity, a player that reads four positions gets 32 segments in 16 s, against 8
for one position.

**Cause.** Each of a playback's sessions has its own clock, and only prefetching is charged to the playback.

**Fix.** Not tried yet. The clocks need one budget for the playback, which must still allow a change of rendition and
separate audio.

**Cost.** None yet.

**Tests.** `tests/reproductions/known/four_positions_exceed_playback_rate.py`, expected to fail.
