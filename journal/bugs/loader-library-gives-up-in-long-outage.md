# After a long outage, a library never continues

**Found by.** An independent test of the clients and pages, by a model.

**How it showed.** Shaka Player stayed frozen after an outage of 80 s, dash.js after 150 s and hls.js after 260 s, while the reports kept the stream reserved.

**Cause.** Each transfer failed after 30 s, which used up the library's retries.

**Fix.** The adapters repeat a request until it succeeds, gets a final error or is aborted, or the playback ends.

**Cost.** An application gets no network error from its library in an outage. It sees the element's `waiting` event, and `checkAccess` gives the reason.

**Test.** `test_playback_continues_after_a_long_outage`.
