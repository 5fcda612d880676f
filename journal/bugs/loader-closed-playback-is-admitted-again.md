# After `close()`, a library's prefetch admits the stream again

**Found by.** An independent test of the clients and pages, by a model.

**How it showed.** A page closed its playback but kept the library's player. The stream held a reservation again, and `max_streams` then revoked it for good.

**Cause.** `loadFile` ignored the closing, and the Shaka adapter passed a closed playback's URLs to the default plug-in.

**Fix.** `close()` aborts all transfers, and none starts afterwards. A library's request stays pending, since an error would reach the viewer.

**Test.** `test_closed_playback_sends_no_request`.
