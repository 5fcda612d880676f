# GStreamer stops loading its audio after a seek

The `gstreamer-hls` case of `test_standard_players.py` failed once on a busy host, with the playhead at 0 s. That value means only that the sink has no frame, as after any seek.

| Attempt, with three players on two cores | Failures |
|---|---|
| The whole test, with its steps twice | 0 of 12 |
| Only starts | 0 of about 270 |
| Drags and seeks in a loop, on a healthy and idle group | All three loops, within 250 s |

In two of them, GStreamer 1.22 fetched 32 video segments after the last seek and completed no audio segment, so it never finished its preroll. One had logged `Did not find transfer in the active transfer list` at that seek.
The third ended at an assertion in `on_download_complete`, after a download had completed while a seek stopped its stream.

That points to a race in `adaptivedemux2` between a seek and the end of a download, which no response of a gateway could avoid. The loop has not run against a file server, and the test can still fail this way.
