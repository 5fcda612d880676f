# The loader

Status: built. [docs/loader-protocol.md](../docs/loader-protocol.md) has the rules; this entry has the reasons.

## Problem

A probe showed that a loader of 145 lines hides node faults from hls.js, dash.js and Shaka Player. It aborted a request after 1 s of silence, and a gateway redirected it. Its mock nodes had no
queues. Real nodes send by deadline, and may leave a request silent for 2.5 s, or for as long as a prefetch is early. The probe also froze on a fault in the second segment after a seek.

## When to ask another server

| Option | Result |
|---|---|
| Abort after 0.75 s of silence, as first designed | Not built. On a full group, every queued unit would become a reconstruction, which costs up to seven reads, and with one dead node the next source is a gateway. A player with a 30 s buffer would do that on every prefetch |
| Probe the silent node, as the viewer library does | A second connection, and a live node can still have one dead connection, so it needs a deadline rule anyway |
| Wait until 1.4 s before the deadline, less the transfer (chosen) | Nodes guard 1.5 s of slack, so queueing alone causes no failover. The margin for a fault is the same on every downlink. A start has no deadline, and keeps 0.75 s |

The silent request stays open, and the first byte wins. Both ask for the same offset, so no range is ever merged or received twice.

## Whom to blame

My first rule suspected a node if the winner had answered promptly. But after the viewer's own outage, TCP's backoff favors the newest request, so the winner is prompt and the blame wrong.
A fixed hold-down has another flaw: a viewer meets one slot about every 16 s, so it must be long, and each expiry costs a failover. Instead a `HEAD` request checks the node at once, while the path is known to work, and later decides its return.

## The first segment

| Option | Result |
|---|---|
| Hold the element with `playbackRate = 0` until it has enough | The library would choose the second segment's rendition itself. But the first frame shows and then stands still, which is a freeze, and Shaka Player drives that property too |
| Withhold the first segment, and prefetch the second (chosen) | The prefetch is wasted if the library then switches. It is skipped where the downlink is too slow for the rendition, which is when a switch is certain |

### A fault while the first segment is withheld

On 6 Mbit/s, a seek with a pause inside the second segment took 3.7 s, and once 4.65 s against the bound of 4.5 s. In that trace the first segment's holder was also silent for 0.75 s,
as a node is toward a start while it is behind. The larger loss was the loader's: after the failover it still waited until the rest would survive another one.

| Option | Result |
|---|---|
| Release at the failover, if the rest and 0.65 s fit (chosen) | The slack of 1.4 s is 0.75 s to detect and 0.65 s to reconstruct, so the margin equals that of a fault just after a release. Longest seek with hls.js, dash.js and Shaka Player: 3.66, 3.72 and 3.71 s before; 3.04, 3.10 and 3.09 s after (one run each, load average 40) |
| Count every silence from its beginning | Not built. It gains 0.4 s more, but a node that only queues would use up the slack of a later fault |
| Request the second segment before the first ends | Not built. It saves one round trip, and both transfers would measure half of the downlink |

### A change of the audio track

`test_plays_seeks_and_switches_audio_through_node_faults` stalled once beside a paused node. I had assumed that hls.js switches after its buffer. It requests the new track's segment at the playhead, and then
removes the old track from 0.25 s ahead, so the next segment had between 0 and 2 s. The loader now withholds such a segment until the next is complete, while the old track plays.

| Three tests at once on two cores | Runs with a stall | Least buffer, s |
|---|---|---|
| Before | 3 of 24 | 0 |
| Withheld | 0 of 12 | 0.20: the time to append the prefetched segment |
| And the page removes the old track from 1 s ahead | 0 of 12 | 0.82 |

Keeping the whole old track is no option: hls.js would take it for the new one's, and the language would change back.

### The libraries' estimates

Withholding and prefetching would make one segment look slow and the next infinitely fast. So the loader measures each transfer itself, and the adapters report those times: hls.js through a start time that moves, the others through progress events.

## Gateways

There is no load balancer, so the loader needs a list. Head-ends know the gateways from their heartbeats, but not their public URLs, and a list from them would be missing in the outage that needs it.
So each gateway has `failover_urls`, and returns it with a playback. Only the application can know a second gateway before the first response.

A loader without nodes at first converted by an ordinary resume, and swapped the token under the library. A resume fences and selects the current tracks, so a conversion that was delayed past a resume on another device
took the stream back, and one after `tracks remove` lost a rendition that the library still listed. A conditional resume would have fixed only the first. But a conversion changes nothing
at the nodes: only the gateway's own reservation grows. So each request now asks for that with `?delivery=gateway`, which needs no head-end, no new token and no retry.

## The map

It is `map.json` beside a track's segments, so the loader derives its URL from any segment's. A packaged track has no known lengths, so `unit_lengths` are estimates, and `Content-Length` detects truncation.
A gateway playback has a map too, because deadlines come from its times. Only a gateway's error is final: that replaced the design's table of node statuses with one rule, since a gateway has to renew or move the stream anyway.

## Two implementations

`http_tuned` repeats the rules in C++, because 7,000 players cannot each have a JavaScript engine. `tests/browser/test_loader_requests.py` sends both through the same scripted faults, and compares their requests.
It differs in two ways, which stand for the library above it: it does not give up after 30 s, and its seeks land on the start of a unit. Unlike a browser, it does not ask for compressed playlists and maps.

## Results

`tests/browser/test_loader_faults.py`: 4 Mbit/s video, a buffer of 6 s, a round trip of 80 ms, TLS, and a full group. Each playback has a kill, a pause of 4 s and a silence inside a response, once in
the steady state and once in the second segment after a seek. Three or four playbacks shared four cores of a busy host, each with its own cluster, which slowed the starts. One run each; none froze or skipped.

| Seconds to the first frame: the start; the longest seek | hls.js | dash.js | Shaka Player |
|---|---|---|---|
| 6 Mbit/s, faults of nodes | 3.5; 3.6 | 3.2; 4.4 | 3.3; 3.9 |
| 6 Mbit/s, faults of gateways | 3.6; 3.9 | 3.7; 3.8 | 3.5; 3.7 |
| 20 Mbit/s, faults of nodes | 3.1; 1.0 | 3.1; 1.3 | 2.4; 1.4 |
| 20 Mbit/s, faults of gateways | 2.8; 1.2 | 2.9; 1.2 | 1.6; 0.8 |

In the seek of 4.4 s, the alternate was still suspected from the previous fault, and the gateway did not yet honor `Range`.

## What failed first

| Symptom | Cause |
|---|---|
| Shaka Player froze without any fault, and each request came about 1 s late | The adapter gave URLs a scheme of its own in a request filter, but Shaka Player picks the plug-in before its filters have run. Every first attempt failed, and the retry worked. I first suspected its parsing of filler data; a profile was idle |
| dash.js froze in steady-state faults | It adds a segment to its buffer before it compares that with the target, so a target of 4 s requested 2 s ahead. The web page had the same mistake |
| Healthy nodes stayed suspected | The probe was a `HEAD` request for a real unit. For a packaged track, a node must reconstruct the unit to know its length, and a full group has no spare capacity for that. The probe now names a unit that does not exist |
| dash.js never left a low rendition with long GOPs | The round trips between the units of a segment counted as transfer time |
| A skip inside a buffer of 30 s froze for 12 s (found by reading, then reproduced) | The open request kept its distant deadline |
| Position reports took a third of the servers' CPU time | One a second, although a position is stored as its unit. Now one in each unit |
| In `faults/slow_link.json` with `http_tuned` players, 3 of 250 stalled | A node throttled to 5 Mbit/s won the race against the alternate with one chunk, which also doubled the timeout. A winner now has 400 ms to show its rate, and a slow sender is replaced if it needs over 0.7 s more, instead of 1.4 s |

## Scenarios

`direct_faults.json` with TLS, on four cores that a busy host shared:

| Titles | Result |
|---|---|
| Interleaved, before gateways charged a direct playback 2% | Failed: 85 viewers, no stall |
| Interleaved | Passed: 479 viewers, no stall, no byte through a gateway, at least 1.22 s of slack |
| Tracks, on a saturated host | Failed only `viewers_mean`, with 415 of 470; every refusal was for CPU time. No stall, at least 0.96 s of slack |

Files of `scenarios/faults`, with all viewers changed to `http_tuned`, two gateways, and titles as tracks with one audio track. Four ran at once on four cores of a busy host, one run each.

| File | Result |
|---|---|
| `slow_disk`, `rolling_faults_at_capacity` | Passed, before the change of the slow sender's rule |
| `slow_link` | 3 stalls before that change, and none after it |
| `congested_viewers_and_partition` | Failed: one viewer was 0.09 s late, after its holder and the alternate were both silent. Waiting until 1.4 s before the deadline leaves room for one silence, and barely for two |
| `dead_and_throttled_node` | Failed before and after: 1 and 6 viewers stalled too long after the double fault to be excused. The cause is not analyzed |
| `variable_bitrate_with_slow_downlinks` | Failed with 19 stalls, some without any fault: the added audio made the peaks exceed the downlink of 0.25 Mbit/s, so it is no fair test |

Later runs of those three, with TLS, beside eight to eleven other scenarios on 16 cores. The third now has no audio track, so that its peaks fit the downlink as they do for library viewers.

| File | Runs | Least slack, s |
|---|---|---|
| `congested_viewers_and_partition` | 3 of 3 passed | 1.19 to 1.24 |
| `variable_bitrate_with_slow_downlinks` | 2 of 2 passed | 0.72, 0.98 |
| `dead_and_throttled_node` | 0 of 4 passed | |

The first file's earlier failure was on four busy cores, and no change was aimed at it.

### The recovery from more faults than parities

In `dead_and_throttled_node`, a group with one parity has a dead node, and a second one is slow until 36 s. Stalls are allowed, but none may begin after 40 s. With loaders, the last began at 40.6 s. The traces showed
second stalls one segment after the first, and an alternate's 503 followed by 3 s of waiting for gateways. I tried a rule against each, together; the commit "Ask a node again after its 503, and rebuffer after a loader's stall" has them.

| Rules | The last stall begins at, s | Unexcused viewers |
|---|---|---|
| Neither (kept) | 40.6 | 0 |
| A source with a 5xx status is asked again after the next one's silence, and a late segment is withheld until the next one flows | 42.0; 42.1; before 40 in a run whose timers were 0.7 s late | 3; 3; 37 |

So the loader's order of sources was the wrong guess. In the new traces, the repeated requests were silent for 2 s or got 503 again, up to 7 s after the link had recovered: chains through the slow node still waited behind its backlog.
A silent loader adds requests at two gateways, which need that node too, whereas a library viewer is told that its stream is deferred, and waits. Nodes would have to tell loaders the same; that is not built.

### A rebuilding node

On separate machines, a spare answered loaders with 503 about 100 times a second throughout its rebuild. The histories showed one in each stripe for each viewer, without a successful probe between them.
Only a completed unit can explain that: the node had the audio track but not yet the video track, and the audio unit, which was requested at the same time, cleared the suspicion. A unit now clears it only if it was requested afterwards. The effect is not measured at that size.
