# The gateway

The sections on pacing, takeovers and stalls concern the design up to 0.3.0, with a viewer for each playback. [gateway-cache.md](gateway-cache.md) has its successor.

## One segment format

Units hold all tracks, while dash.js and audio selection need one track in a segment. Filtering PIDs would have served
MPEG-TS over HLS only, and libavformat would need a demuxer and a muxer for every stream. Instead both containers are parsed
to sample lists and written by one `moof` writer, so HLS and DASH share their segments. MP4 video is sent from the unit's own
memory; MPEG-TS costs three copies.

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

A browser test once rebuffered 0.4 s after a seek to 0.5 s before the end of a segment. The host was heavily loaded, and
the logs do not show which process was late. It exposed a real gap either way: so little media cannot cover a failover of
the next unit. A seek is now answered only when that unit has arrived too.

The web player asked for a segment whenever it held less than 4 s, which left no margin below 6 s. On a loaded host, a browser test saw 6.15 s; the cause of
the excess was not found. The threshold is now 3.75 s, and twelve runs held at most 5.8 s. One run before that change rebuffered, while it shared six cores with a full-size scenario.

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

## The causes of the stalls

The runs below used `--phase-s 15` on 8 cores of the shared host, for the cluster, both gateways, nginx and the viewers.
The host's speed varied by a third, so CPU is given as the gateways' cores over nginx's, which were 0.8 to 1.1.

| Version, each adding to the one above | Stalls in each run | CPU ratio, healthy | Peak RSS, MiB |
|---|---|---|---|
| One HTTP thread | 7 | 2.00 | 4,525 |
| A listener in each worker (`SO_REUSEPORT`) | 21, 192, 1, 155 | 2.05 to 2.25 | 4,619 to 4,798 |
| MP4 video without a copy | 0, 40, 0, 25 | 1.96 to 2.04 | 4,024 to 4,126 |
| Served video is kept for 300 ms, not until the next segment | 0, 6, 0, 0 | 1.94 to 1.98 | 2,718 to 2,996 |

Most of these runs had a sampler or `perf` beside them; the second and the last three did not.

1. **One HTTP thread** was at 100% after the takeover, while the workers were at 16%. With a listener in each worker, the
   busiest thread is at 60 to 75%. That alone removed no stall on 8 cores.
2. **The 8 cores are saturated in the ramp and the takeover.** With 133 starts a second, the 16 nodes use 2.4 cores instead
   of 1.3. `schedstat` showed the viewers' and nginx's threads runnable 97 to 100% of the time while a viewer thread ran 36%.
   A new viewer has only 2 s of media, so its second segment is late. From the third row on, every stall was of this
   kind: the least slack of later segments was positive.

With 16 cores, the last version had no stall and no failed request in three runs. The least slack was 3.26, 3.37 and
3.28 s, and the longest start 0.12 s. The gateways used 1.84 to 2.10 cores and nginx 0.92 to 1.07.

Tried on the third row, or just after it, and rejected; one run each:

| Change | Result |
|---|---|
| Workers collect posted tasks for up to 6 ms | Ratio 1.90; too little for a second mode of the event loop |
| Two workers | Ratio 1.77, but 115 stalls and a least slack of -1 s after the takeover |
| Huge pages, with glibc or with jemalloc | 4,262 and 3,616 stalls, and 3 to 5 cores while the heap grew; on this virtual machine, first touches are slow |

I expected the copy to be the main cost, but it was 7%. What remains is `sendmsg` 30% and `recvmsg` 15%, together about
nginx's whole cost, then the gateway's own code 15% with no function above 1%, libc 14% (mostly `malloc`), XOR and CRC 6%,
and HMAC 4%. Unlike a proxy, a gateway verifies each unit and has eight node connections for each viewer.

## Keys

A gateway used to hold the cluster's key file. It now holds keys that are derived from it by HMAC, which sign only URLs
and backend tokens. It then cannot verify an administrator's token, and should never see one, so `POST /v1/urls` moved to
the head-ends. Public-key signatures would also have worked, but every node would pay for one at each subscription. The
gateway has its own system user, so that it cannot read a node's key file on a shared host.

The package was installed in a Debian 12 root with systemd 252 as the init process of private namespaces. A head-end,
three nodes and a gateway ran from the packaged units and example configurations, with TLS. Ingest, `play` and HLS worked,
a killed node was restarted, and removing the package stopped them all.

## Review against RFC 8216 and DASH

The specifications were available only in excerpts, so most of this was checked from memory and against FFmpeg 5.1,
hls.js and dash.js. No Apple player or conformance validator was available.

| Rule | Finding |
|---|---|
| An init segment has the brand `iso6`, zero durations, and `mvex` after the tracks | The source's values passed through; fixed |
| Playlists are in normalization form C, without C1 control characters | Track names were not; fixed |
| `FRAME-RATE` is the maximum | It was the mean; fixed. DASH's `frameRate` is the mean |
| A WebVTT cue ends after it starts | Cues before time 0 did not; they are now left out |
| `default_KID` is that of each representation | All renditions had the first one's; fixed, but no sample with two keys was available |
| Relative `BaseURL` elements nest | Ours were valid, but FFmpeg then failed on any title with subtitles; each URL is now complete |
| All audio groups have the same members | Still violated, on purpose, by the AAC-only group. Mapping an AC-3 track to another language's AAC would be worse |
| Text should be served with gzip; autoselected tracks should have distinct languages | Not done. A 2 h playlist has 96 kB |
| Equal target durations, peak `BANDWIDTH`, `CODECS`, `CHANNELS`, the order of MPD elements | Already right |

36 files were also played to their end in Chromium with both libraries, and 61 of the 72 plays were flawless. One fault
was ours: the page never started a capture whose first keyframe came after 1 s. Two plays skipped a gap in the source's
audio, one lacked AC-3, and the others are the limits in docs/players.md.

## The rules as built in 0.4

### Download rate

The gateway guarantees a download at the speed of playback, plus 6 s of media and two more segments after each start or
seek; while many players start or seek at once, those arrive at no less than three times that speed. Whatever a player asks beyond that, for a long buffer, 2x speed or repeated seeks, gets the spare capacity of the
nodes and of the gateway's link at once. So does a player that reads more positions at once than it has reserved.
Playbacks share that capacity equally. A request that finds none waits for the
guaranteed rate, for up to 25 s. A player may stop reading a response for 12 h. An aborted request is dropped, and the next seek then waits 150 ms, so that dragging
the seek bar costs the nodes almost nothing.

### Adaptive bitrate

A playback reserves the highest rendition for which there is capacity, and its playlists list that one and all lower ones.
A change among them, or of a track, needs no head-end and is never refused. All of them are in one group. For a title
that 0.3.0 has split among groups, a playback lists only those of its own group until the title is reunited.

Give all encodes the same keyframe times and identical audio, so that one rendition can supply both video and audio.
Otherwise a playback also reserves the lowest rendition for its audio, or the second highest if the lowest lacks a track.
Until a gateway has compared the tracks of a title, it assumes that their audio differs.

### Capacity

A playback reserves its mean bitrate at the gateway that got its latest request, or 2% of that if it [fetches from the nodes](../docs/loader.md). A gateway
refuses new playbacks at 85% of its scarcest resource, and those from other gateways at 87%. `GET /v1/status` names that resource, and a refusal's message ends with it, as in `(resource=gateway_link)`.

| Resource | Its limit |
|---|---|
| `link` | `link_mbit` |
| `cpu` | The bitrate at which 85% of the cores that it can get, up to `worker_threads`, would be busy if a quarter of the playbacks sought at once. The gateway measures its cost for each byte, and its share of cache misses |
| `memory` | The bitrate of which `cache_mib` holds 2.5 s |
| `descriptors` | Four for each playback, or two if it fetches from the nodes, within `RLIMIT_NOFILE`, which the gateway raises to the hard limit, and 16,384 for each worker thread |

Several gateways together admit only what fits without the largest of them. While a listed gateway is down, that reserve counts as in use, so
[retire](../docs/monitoring.md) one that will not return. `stripecast size` computes how many you need, and [configuration](../docs/configuration.md#gateway) lists all keys.

To load gateways with HLS players, run a [scenario](../docs/scenarios.md) with `viewers.players`.
