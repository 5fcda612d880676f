# A download that a stop overtook restarted the stream

**Found by** `test_failed_and_repeated_clicks_keep_one_playback`. A loop of title changes on busy cores reproduced it once in about 170 changes.

**Cause.** The page requested two segments 2 and 4 ms before its `stopped` report, and aborted them 70 ms later. Each request has its own connection, so the
gateway can see the stop first. It took the download for a player that continues, admitted the stream again, and kept the reservation for 60 s.

**Fix.** For 1 s after a stop, a download waits. By then its connection has ended, or the player does want it. A later report ends the wait.
A short reservation for such a download was rejected, because the stream would still restart and count toward `max_streams`.

**Left.** A download at another gateway than the stop's has no such wait.

**Test.** `GatewayTest.ASegmentRequestThatAStopHasOvertakenRestartsTheStreamOnlyIfThePlayerAwaitsIt`. The browser test could also take its
reference value during the admission, when only a direct playback's share is reserved.
