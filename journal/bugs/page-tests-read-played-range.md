# K60, in part: browser tests fail on a busy host with a start position of 0

**Found by** a run of the test suite on a busy host.

**Symptom.** `video.played.start(0)` is 0 in 3 of 14 runs, while the film plays at the expected 40 s.

**Cause.** A trace of the element's events showed that hls.js can seek before the metadata has loaded. Chromium then adds
the range before the target to `played`, even while paused. 0.2.0 had blamed an early `play()`, which was a wrong guess.

**Fix.** The page is right, so the tests changed. If `played` starts at 0, they use the element's time at `loadedmetadata`,
which is 0 if the film really started there.

**Cost.** None.

**Tests.** `PlayerPage.get_start_position_s`, in the unchanged assertions.

**Review.** Another model-run test found the first version weaker: it passed a page that later jumps elsewhere. The time at
`loadedmetadata` now counts only if no later seek left it.
