# A gateway's bursts and its spare capacity

## Problem

Two full-size scenarios failed, with TLS, on 16 cores of a busy host.

- `proxy_faults.json`: starts took 2.1 s at p99. All slow ones fell into the seek burst, or into the 135 starts after the head-ends' return. Each start or seek got 10 s of media at once, outside the account of spare capacity,
  and then its first excess segment too. The gateways' links were saturated for 3 to 4 s. A slow player got its later segments in 50 ms each, so I take the cause to be tail drops, which starve a connection that has no packet in flight.
  My first guess was the nodes' startup class; their links had room.
- `gateway_overload.json`: four viewers stalled while the gateway's core was half idle. The spare capacity was derived from the limit for admission, with both of its margins, and so stayed near its minimum of 2%.
  Players then filled their buffers at 1.1 times the speed of playback. One that I traced had sought to just the segment that it had requested last, which did not count as a seek, so it had neither a buffer nor a burst.

## Changes

1. The video segments of a burst are charged to the spare capacity, and take turns among themselves. The first goes at once, and none waits longer than a third of its duration.
2. Spare transfers may use 90% of the measured CPU capacity, without admission's margins.
3. A repeated request, or one after an aborted request, may take one of the reserved seeks if less than half of the burst remains.

The three were measured together, once. The second cannot affect `proxy_faults.json`, whose gateways are limited by their links.

| | Before | After |
|---|---|---|
| `proxy_faults.json`: start and seek at p99; least slack | 2.10 s, 1.02 s; 0.97 s | 0.89 s, 1.03 s; 2.49 s |
| `gateway_overload.json`: viewers; stalled; seek at p99; least slack | 1,275; 4; 2.70 s; -1.21 s | 1,490; 0; 0.23 s; 1.71 s |

The first run of `gateway_overload.json` shared its cores with more other work, so its number of viewers is not comparable. The remaining slow starts of `proxy_faults.json` are those after the head-ends' return,
which need 0.2 to 0.5 s for their admission; two links are still saturated for a second or two then.
