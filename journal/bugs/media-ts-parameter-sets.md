# M14: play --from is undecodable if MPEG-TS has its SPS and PPS only at the start

**Found by.** An independent model-run test of media.

**How it showed.** No frame of the output decoded.

**Cause.** The init segment had only the PAT and the PMT.

**Fix.** It also gets the first parameter sets or sequence header if a keyframe lacks them. After they have changed, a
keyframe without them is no point at which playback starts.

**Cost.** Saved titles need `--replace`.

**Tests.** `tests/reproductions/media/play_from_lacks_parameter_sets.py`, which fails on 0.2.0 and now passes with its
control.
