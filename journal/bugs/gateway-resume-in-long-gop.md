# The page resumes after the viewer's position if GOPs exceed 12 s

**Found by.** An independent model-run test of the media fixes.

**How it showed.** With GOPs of 30 s, a viewer who had left at 49 s resumed at 60 s.

**Cause.** Such a GOP has segments without a keyframe, and a browser that starts in one skips to the next keyframe.

**Fix.** For a position in such a segment, the gateway returns the start of the GOP.

**Cost.** That resume repeats up to one GOP. A seek in a browser still lands on the next keyframe.

**Tests.** `segments/page_resumes_after_position_in_long_gop.py` fails before the fix.
