# renditions-5: If only one track of MPEG-TS goes back by over 1.5 s, the rest of the film is out of sync

**Found by.** An independent model-run test of renditions and sessions.

**How it showed.** Audio that overlapped the next clip by 2 s, or one flipped timestamp bit, shifted one track for good.

**Cause.** A track kept the clock of the others only after a step of up to 1.5 s, and a jump ahead with its return
counted as a gap and a discontinuity.

**Fix.** That limit is now the 10 s by which tracks may differ. In MPEG-TS, a timestamp that contradicts its two
neighbors is dropped and derived like a missing one.

**Failed attempts and rejected options.** Shifting the continuous track too would put the gap at an arbitrary frame of
its GOP, because nothing marks the splice in that track.

**Cost.** The overlapping frames get a duration of one tick. A player that ignores audio timestamps plays them in full
until its next seek; no browser was tried.

**Tests.** `one_track_step_desynchronizes_film.py`, which failed before this fix and passes with it;
`test_one_corrupt_timestamp_moves_no_frame`.
