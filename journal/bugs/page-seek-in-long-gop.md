# S7: A seek on the page into a GOP of over 12 s freezes, or lands on the next keyframe

**Found by.** An independent model-run test of the clients.

**How it showed.** The page had no picture for 11 to 14 s and reported an outage, or continued 10 to 20 s after the target.

**Cause.** Only a restart of the engine decoded from the GOP's keyframe, so a seek had to wait for the underrun timeout.

**Fix.** A seek to an unbuffered time in such a GOP restarts the engine if it has not completed after 0.4 s. That delay lets a drag of the seek bar pass.

**Cost.** None. If the library itself skips to the next keyframe within the delay, the seek still lands there.

**Tests.** `players/slow/page_seek_in_long_gop_fails.py` fails before the fix, also with `--dash`.
