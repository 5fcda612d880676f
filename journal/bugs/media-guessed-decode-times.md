# renditions-4: A valid Matroska slide show gets a false discontinuity

**Found by.** An independent model-run test of renditions and sessions.

**How it showed.** A film of 40 s lasted 56 s. The common rule for discontinuities caused this.

**Cause.** Matroska and NUT have no decode times, and libavformat's first guesses go back if its probe has not found the
reorder delay.

**Fix.** In those formats, only a keyframe that is presented before an earlier frame starts a discontinuity of the
video.

**Failed attempts and rejected options.** That alone made a Matroska file with negative times 2 s longer: libavformat counts
its first audio frames up from 0, which had passed as a discontinuity only by chance. Those frames are now found in a first
pass and lose their guessed times (`test_matroska_frames_before_time_zero_stay_in_sync`).

**Cost.** None.

**Tests.** `slide_show_gets_discontinuity.py`, which failed before this fix and passes with it.
