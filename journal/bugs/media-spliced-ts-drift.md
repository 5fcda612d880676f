# M3: Spliced MPEG-TS: the audio over HLS and DASH drifts at each splice

**Found by.** An independent model-run test of media.

**How it showed.** 32 ms more delay at each splice.

**Cause.** `TimestampMapper` continued from the first track that jumped, and overlapping audio was moved later for good.

**Fix.** One rule now applies to all containers and packages (`timeline_joiner.h`): all tracks after a discontinuity get
one offset, the smallest at which none overlaps its earlier frames. Ingest indexes all frames first, and stores a sample
table for each unit whose times the gateway cannot derive from its PES packets. The gateway has no timestamp mapper any
more.

**Cost.** Such a title has media description version 3, which a 0.2.0 gateway refuses. The index takes about 100 bytes
of memory for each video frame during the ingest.

**Tests.** `tests/reproductions/media/spliced_ts_desynchronizes_audio.py`, which fails on 0.2.0 and now passes with its
control; `tests/integration/media/test_joined_clips.py`; `timeline_joiner_test.cc`, which replaces the mapper's test.
`test_timestamp_discontinuities_become_one_timeline` now expects the exact segment durations, which include the 32 ms.
