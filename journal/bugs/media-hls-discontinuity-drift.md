# M2: HLS with a separate audio playlist: the audio drifts at each discontinuity

**Found by.** An independent model-run test of media.

**How it showed.** 32 ms more delay at each discontinuity.

**Cause.** Each playlist was shifted by its own sum of `EXTINF`.

**Fix.** One rule now applies to all containers and packages (`timeline_joiner.h`): all tracks after a discontinuity get
one offset, the smallest at which none overlaps its earlier frames. `JoinParts` measures the parts of all variants
first, so a variant without audio gets the same offsets as the one that supplies it.

**Failed attempts and rejected options.** Dropping or overlapping the audio that outlasts a clip would keep the video's
cadence, but loses frames, and browsers play audio without regard to small overlaps.

**Cost.** A package with discontinuities is read once more.

**Tests.** `tests/reproductions/media/hls_discontinuities_desynchronize_audio.py`, which fails on 0.2.0 and now passes
with its control; `tests/integration/media/test_joined_clips.py`.
