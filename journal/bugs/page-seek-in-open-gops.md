# Chromium cannot seek in H.264 with open GOPs and B-frame pyramids

**Found by.** A sweep of cuts and seeks; see [the cut in open GOPs](media-open-gop-cut.md). It also fails from a file server.

**Cause.** A frame after a recovery point releases a reference from the previous GOP, and Chromium's decoder treats the missing reference as an error.

**Attempts.** Each variant was appended to a `MediaSource`, for three keyframes. All nine ended with a decoding error.

| Variant | Result |
|---|---|
| The frames from the keyframe on | Fails before the first picture |
| The same without the leading B-frames | Fails before the first picture |
| The film's first GOP before them, to fill the references | Plays that GOP, and fails at the keyframe |

**Why it is still open.** Starting a GOP earlier only moves the error to that keyframe. What remains is to decode from the last IDR picture, which with x264 can be the film's
start, or to rewrite the reference commands in the slice headers. That needs a writer for H.264 slices, and would change the frames of every player.

**The warning.** Ingest names the case if a frame that is shown before its keyframe is itself a reference (`nal_ref_idc`), which needs no slice header.
That separates x264's `b-pyramid=2` from `b-pyramid=0`. Another encoder could release earlier references without such a frame, and gets no warning.

**Tests.** `test_what_browsers_cannot_play_is_named`. `known/chromium_cannot_seek_in_open_gops.py` is expected to fail.

**Cost.** None.
