# L23: An HLS package with a truncated segment is saved with a hole

**Found by.** An independent model-run test that followed up the leads of the media test.

**How it showed.** A middle segment that ended at a packet boundary gave 205 of 250 frames without a warning.

**Cause.** Truncation was checked only at the end of each part.

**Fix.** `CheckSegments` reads each part before its upload. MPEG-TS: an incomplete packet, PES packet or last frame, or
a gap in the timestamps together with a jump of the continuity counter. MP4: a box or fragment that crosses into the
next segment, or a gap that the declared duration covers. Packed audio: fewer frames than declared. WebM: the cluster
sizes. A last segment that is cut between frames gives a warning, because manifests often declare a nominal duration for
it.

**Failed attempts and rejected options.** Checking each segment as a file would refuse packages whose segments are not
aligned with frames. A gap alone would refuse variable frame rates. A cut exactly between two frames that loses a
multiple of 16 packets of each PID still looks like a still picture.

**Cost.** One more pass over MPEG-TS and packed audio segments, and over the headers of MP4 segments.

**Tests.** `tests/reproductions/leads/truncated_hls_segment_is_accepted.py`, which fails on 0.2.0 and now passes with
its control; `tests/integration/media/test_damaged_media.py`, which also saves packages with still pictures at the segment
boundaries.

## M6: cuts with one sign of a loss

A test that cuts a middle and the last segment at each of their last PES packets, in six kinds of package, found more silent cuts.

| Cut | Why it passed | Now |
|---|---|---|
| A multiple of 16 packets, or one frame at 60 Hz | No counter jump, or a gap under the margin of 10 ms | Either sign alone gives a warning: a step over 1.5 times the stream's longest inside any segment, or a jump that is no restart |
| AC-3 beside video | Private streams were exempt, as possible subtitles | Their counters are checked |
| The last audio packet, with restarted counters | It is shorter than other PES packets, so the step looked normal | Such packages get one more pass, which adds up the audio frames' durations |
| Under 0.6 s of the last segment | The margin for rounded durations | No margin if the previous segment has exactly its declared duration |

Only the first suspect segment had been named. Audio that is cut from the last segment, after all of its video, still passes, because audio may end first.
A complete package whose only still pictures end at segment boundaries now gets a warning. `test_no_cut_between_frames_is_saved_silently` has the cuts.
