# record-5: A corrupt timestamp at either end of MPEG-TS, or a burst of them, distorts the film

**Found by.** Two independent model-run tests of the media fixes, and a sweep over every bit of every timestamp.

**How it showed.** One flipped bit made a film of 20 s last 192 s, or shifted all video by 5.8 s.

**Cause.** A timestamp was checked only if it had two intact neighbors, and a presentation time only if 32 frames
followed.

**Fix.** Up to four consecutive timestamps are checked together. A track's first or last one is dropped if it is on the
wrong side of its neighbor, or over 10 s from all tracks. A presentation time is dropped if its offset is an outlier and
it contradicts the display order of the bitstream.

**Failed attempts and rejected options.** The display order alone is no evidence, because a splice at an open GOP mixes
the orders of two clips.

**Cost.** An error of under 10 s that moves a track's first frame earlier or its last frame later looks like a valid
gap, and stays.

**Tests.** `src/media/mpegts/ts_times_test.cc`, whose sweep fails before the fix, and which also covers the wrap of 33 bits;
`record/corrupt_decode_time_shifts_whole_film.py`.
