# M21: MPEG-PS with timestamp resets: the audio drifts at each reset

**Found by.** An independent model-run test of media.

**How it showed.** 16 ms more delay at each reset.

**Cause.** `FrameQueue` had an offset for each track.

**Fix.** One rule now applies to all containers and packages (`timeline_joiner.h`): all tracks after a discontinuity get
one offset, the smallest at which none overlaps its earlier frames. `PartDemuxer` scans the file for the offsets when it
meets its first discontinuity.

**Cost.** A file with a discontinuity is read once more.

**Tests.** `tests/reproductions/media/joined_program_streams_desynchronize_audio.py`, which fails on 0.2.0 and now
passes with its control; `tests/integration/media/test_joined_clips.py`; `timeline_joiner_test.cc`.
