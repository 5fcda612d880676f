# The page stops inside a still picture of a film with B-frames

**Found by.** An independent model-run test of the clients and connectors.

**How it showed.** A screen recording without a frame for 20 s stopped 3 s into that picture, in HLS and DASH. 0.2.0 has it too.

**Causes.** A GOP of over 12 s was divided just after the gap. The decoder held the last frames back for reordering, and the player, with
20 s buffered, requested no more. Also, MP4 gives a gap in the decode times to the frame before it in decode order, which is shown after
the gap. That frame seemed to outlast the film, so dash.js's append window dropped it and the rest of its GOP.

**Fix.** Inside a GOP, a video segment ends at least 24 frames after a still picture, or four units later. The page turns dash.js's append window off.

**Failed attempts and rejected options.** One more unit was too few, since it can have one frame. Moving the gap in the decode times
would need the previous unit when a keyframe follows the still picture. Other pages with dash.js keep the second cause, for a
still picture that is longer than the rest of its film; it is in the source's own sample durations.

**A keyframe after the still picture.** Another independent model-run test found that the page's HLS clock then jumped 8 s ahead, and that this position was stored (P3).
Without B-frames the page froze for 10 s. There were three causes. The keyframe is decoded before the still picture, so its segment was listed that much too early; it now joins the
previous segment. That alone only postponed the jump, also inside a GOP: hls.js lengthens a segment by the misplaced duration above, and shifts all later ones. The page
now limits a segment's end to its listed duration; other pages with hls.js keep this cause. And a segment that ended with the still picture left the decoder waiting; the
page now extends its buffer after 1 s. Joining that segment with the next was rejected, since one request would need every unit of the still picture.
`players/slow/page_fails_at_keyframe_after_still_picture.py`, also with `--no-b-frames`, and `RenditionTest` show these.

**A regression of that fix.** A further independent model-run test found that a slide show, in which every keyframe follows a still picture, became one segment of 1,191 s, so the page
did not start at 25 Mbit/s. A segment now joins at most one GOP: that film has segments of 20 s and starts in 2.1 s. `RenditionTest.JoinsAtMostTwoGopsOfASlideShow` failed before, as did
`players/slow/slide_show_becomes_one_segment.py`. Every second such segment was thus still listed too early, until [M4](gateway-segment-times.md). In one run with three still pictures, the page's
stored position did not jump, but neither did it before both changes.

**Cost.** Such titles have other segment boundaries than before, without a new ingest.

**Tests.** `connectors/still_picture_stops_player_page.py` fails before the fix, also with `--dash`.
