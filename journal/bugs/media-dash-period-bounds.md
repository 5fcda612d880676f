# M1: A DASH film that is divided into periods gets repeated frames, and its audio is seconds out of sync

**Found by.** An independent model-run test of media.

**How it showed.** The audio was 3.97 s late after two boundaries, and a film in single files was saved three times.

**Cause.** `PartReader` aligned the first packet of each input with its period, and clipped nothing.

**Fix.** `PlacePeriods` applies each period's start and `presentationTimeOffset`. Periods that continue the same
segments are merged; `PartReader` clips the others by the middle of each frame. A period whose frames all start over 1 s
late lacks its offset, and starts with them. The last period is clipped only if its video exceeds it by over 1 s, with a
warning, because packagers round that duration.

**Cost.** The start of each part is read once more. The source hash still covers the segments as listed, so saved titles
are skipped; they need `--replace`.

**Tests.** `tests/reproductions/media/dash_period_boundaries_are_ignored.py`, which fails on 0.2.0 and now passes with
its control; `tests/integration/media/test_joined_clips.py`.
