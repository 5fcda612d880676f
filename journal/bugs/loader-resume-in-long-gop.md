# With the loader, a resume inside a long GOP starts late, and stores that position

**Found by.** An independent test of the clients, by a model.

**How it showed.** With GOPs of 30 s, a playback that was closed at 15 s resumed at 30 s in hls.js and Shaka Player, and dash.js showed no frame. A title that was cut inside a GOP began at its second keyframe.

**Cause.** The loader ignored `long_gops` and `hidden_start_s`. Only the web page applied them.

**Fix.** The loader prepends [a pre-roll](../long-gop-pre-roll.md) to a segment that the browser could not decode, extends each library's back buffer to the longest GOP, and delays a title with a hidden start.

**Tests.** `tests/browser/test_loader_long_gops.py`.
