# M20: Rounded EXTINF values distort the timeline at each discontinuity

**Found by.** An independent model-run test of media.

**How it showed.** Frames were compressed or frozen at each discontinuity.

**Cause.** Parts were placed by the sum of `EXTINF`.

**Fix.** One rule now applies to all containers and packages (`timeline_joiner.h`): all tracks after a discontinuity get
one offset, the smallest at which none overlaps its earlier frames.

**Cost.** A package with discontinuities is read once more.

**Tests.** `tests/reproductions/media/rounded_extinf_distorts_timeline.py`, which fails on 0.2.0 and now passes with its
control; `tests/integration/media/test_joined_clips.py`.
