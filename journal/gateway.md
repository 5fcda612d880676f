# The gateway

## One segment format

Units hold all tracks, while dash.js and audio selection need one track in a segment. Filtering PIDs would have served
MPEG-TS over HLS only, and libavformat would need a demuxer and a muxer for every stream. Instead both containers are parsed
to sample lists and written by one `moof` writer, so HLS and DASH share their segments. Fragmented MP4 costs one copy and
MPEG-TS three.

The MPD first stated the timeline's duration. With Opus or Matroska timing, the media was a few milliseconds longer, and
dash.js stayed 0.5 s before the end. It now states the end of the longest track, and the Opus sample that was retried ends.
Starting a delayed audio track's first segment at 0 did not stop dash.js from skipping to the audio.

## What a URL names

If a signed URL were one stream, two players with the same URL would move each other's playhead. So fetching the master
playlist admits a stream, and the URLs inside it name that stream, which is all that a takeover needs. A limit for each URL
bounds what a leaked one can reserve.

## Pacing

The gateway cannot see the player's playhead. A clock at exactly real time would lag a player that starts late in a segment,
and could not deliver a 10 s GOP ahead of time through a 6 s buffer. The clock may therefore jump by two segments after a
seek, and then by 5% of real time.

## 2,000 viewers

`python3 -m tools.hls_load`: two groups, two gateways behind nginx, no TLS. After the ramp come three equal phases: healthy, a
node killed, and a gateway killed. Each row is one run. The 32-core host was shared and overloaded in all of them, so the
stalls cannot be attributed to the gateway alone, and the rows are not a clean comparison.

| Version | Mbit/s | Load average | Stalls | Least slack | Cores in the last phase: gateway, nginx |
|---|---|---|---|---|---|
| One thread | 4 | not recorded | 4,805 | -22.9 s | 0.71, 0.20 (not keeping up) |
| HTTP thread and 4 workers | 4 | 65 | 15 | -1.4 s | 1.97, 1.00 |
| Also no prefetch at a takeover; `nice -15` | 4 | 127 | 6 | -0.5 s, 5 s after the gateway's death | 2.03, 1.05 |
| The same, without `nice` | 0.1 | about 150 | 0 | 3.5 s | 0.99, 0.38 |

The last row shows that 1,000 resumes and 8,000 new connections cost a viewer about 0.5 s at most, so the remaining delay is
in moving data. The surviving gateway grows to 4.6 GiB during the takeover. Untested suspects are the page faults for that
memory, and the single HTTP thread at 8 Gbit/s, for which a listener in each worker would be the remedy.

Four browser tests reported rebuffering once, while a full-size scenario with higher priority ran on the host and while
every seek, not only a takeover, skipped its prefetch. Seeks now prefetch again, and the tests have passed since.
