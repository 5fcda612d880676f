# G6 (rest): A full gateway refuses a `stopped` report of a playback that it has not open

**Found by** a model-run review of the fix for a full group.

**Symptom.** The report got 503, so its position was not stored.

**Cause.** Its takeover reserved the link's bitrate and one of the URL's playbacks.

**Fix.** It reserves neither, since it transfers no media. Other requests wait for its end and reserve anew.

**Cost.** None.

**Test.** `test_full_gateway_stores_a_stopped_report`. `test_resume_ends_the_earlier_playback_on_every_gateway` expected that 503 for a superseded playback; it now expects it for a
`paused` report, and 403 for `stopped`.

**A related lead is no bug.** A paused playback keeps its reservation after the key of its URL is removed. The customer can still resume that stream through a new URL, and
that must not be refused during the pause.
