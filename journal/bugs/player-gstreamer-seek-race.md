# GStreamer stops loading its audio after a seek

The `gstreamer-hls` case of `test_standard_players.py` failed now and then, with the playhead at 0 s or at an assertion in `on_download_complete`. That value means only that the sink has no frame, as after any seek.
The whole test failed in 0 of 12 runs and starts in 0 of about 270, but a loop of its drags and seeks reproduces it.

## Cause

It is a race in `adaptivedemux2` of GStreamer 1.22. In all three debug logs that were read, one of them from nginx, the audio stream had queued a request less than 1 ms before the seek stopped it.
`downloadhelper_cancel_request` searches only the transfers that the download thread has begun, so it missed that one. The old segment then arrived after the seek, and was parsed as the initialization segment.

The first guess, a download that ends during the seek, was wrong. No server can avoid the race, because it is decided before the request is sent.

## Remedy in the test's player

The demuxer sends its flush event after it has paused its scheduler and before it cancels its requests. A pad probe holds the seek there until every other thread has been idle once, so the download thread has emptied its queue.
Seeks still abort requests in flight, and the test's steps and checks are unchanged. Waiting for a full buffer before each seek was rejected, because a drag would then abort nothing. The download thread cannot be found by its name, which Linux does not keep.

Failures in steps of that loop, on four cores of a busy host, with the same files from both servers. A third of the steps are drags, and every failure was in a drag.

| | nginx | Gateway |
|---|---|---|
| Without the probe | 2 in 167 | 4 in 169 |
| With it | 0 in 375 | 0 in 369 |
