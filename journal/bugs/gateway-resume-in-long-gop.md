# The page resumes far from the viewer's position if GOPs exceed 12 s

**Found by.** An independent model-run test of the media fixes, and a model-run review of the first fix.

**How it showed.** With GOPs of 30 s, a viewer who had left at 49 s resumed at 60 s. The page also skipped ahead whenever it
restarted its engine. After the first fix, the gateway returned 30 s, and for a film with one keyframe always 0.

**Cause.** Such a GOP has segments without a keyframe, and a browser that starts in one skips to the next keyframe.

**Fix.** The gateway returns the stored position again, and lists those GOPs in `long_gops`. The page starts its engine at the
GOP's keyframe, and plays hidden and muted, at up to 16 times the speed, until the position. It reports that position meanwhile.
The test also showed that the engines' removal of played media took the keyframe of a GOP of over 30 s, and with it the whole
buffer, so the page now keeps at least the longest GOP.

**Failed attempts and rejected options.** Returning the GOP's start broke the bound of one unit. Buffering up to the position
would fail where a GOP exceeds the browser's quota, and a segment for a whole GOP would exceed the request timeout.

**Cost.** Such a start waits for the GOP's earlier part, as the viewer library does. A seek in a browser still lands on the next
keyframe, and so does the start of another player that ignores `long_gops`.

**Tests.** `test_restart_and_resume_inside_a_long_gop_keep_the_position` fails before this fix, and
`segments/page_resumes_after_position_in_long_gop.py` on 0.2.0.
