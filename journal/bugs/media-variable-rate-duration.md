# M26: With a variable frame rate and B-frames, the duration ends before the last frames

**Found by.** An independent model-run test of media.

**How it showed.** A film of 29 s had 2.08 s.

**Cause.** The end was computed from decode times.

**Fix.** The timeline and the description (`end_delay`) extend to the latest presentation time, in all three containers.

**Cost.** Saved titles need `--replace`.

**Tests.** `tests/reproductions/media/variable_frame_rate_duration_is_too_short.py`, which fails on 0.2.0 and now passes
with its control.
