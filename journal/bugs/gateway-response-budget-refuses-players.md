# playback-2: the response budget refuses admitted FFmpeg players that share a link

**Found by** an independent model-run test of the fix of G11.

**Symptom.** Of 12 FFmpeg players on one link, with segments of 12 MB, four get 503 and exit. 0.2.0 serves all.

**Cause.** G11's first fix gave a link 192 MiB whatever the segments' length. It assumed that a player reads a response at
once, but FFmpeg reads at the speed of playback and requests the next segment ahead.

**Fix.** Beyond the link's bytes, each playback may have six unread responses of any length. Multiplying the byte limit by
the number of playbacks was rejected: one customer could then take 2 GiB with any title.

**Cost.** A link can hold 96 more segments by default.

**Tests.** `tests/reproductions/playback/shared_link_skips_segments.py`; `src/gateway/response_budget_test.cc`.
