# Nodes serve units over HTTPS

Status: built. Nodes answer the [unit request](playback-credential.md#the-unit-request) for stored tracks, packaged tracks and stored units.
The interface is in [docs/unit-requests.md](../docs/unit-requests.md).

## Problem

A byte for an HLS or DASH player crosses a node and a gateway. A probe in which nodes served segments themselves reached 8.4 to 10.8 Gbit for each CPU-second, five to six times that path,
but it had no admission, no scheduling and no fence. The product needs all three, and must not get a second copy of them.

## Structure

| Part | Options | Choice |
|---|---|---|
| The HTTP server | (a) `HttpServer` with a whole body: the bytes leave unpaced, and are encrypted on the loop. (b) A second server in the node: a copy of the parser's limits and timeouts. (c) Split `HttpSession` and `HttpSessionTable` out of `HttpServer`, and let a handler stream a body | (c). The gateway and the head-ends use the same session through a routing handler |
| The delivery | (a) Translate a request into a one-unit `Schedule` for `StreamPusher`: it needs a `Channel`, and positions that a request does not have. (b) Split `UnitDelivery` from its framing | (b). `PushDelivery` and `UnitExchange::Delivery` only frame bytes. The budget, the read, the chain and the pacing exist once |
| The flow | A base class of `Channel`, or three functions that `Flow` binds | The functions, so that `rpc` needs no interface for one user |
| Fences | (a) The eviction handler of subscriptions. It applies the ticket's rule, which a takeover would trip. (b) Check at the start, before each slice and every 250 ms | (b). It is one hash lookup, and also covers expiry and the loss of the slot |
| The certificate | A second `Transport` on the same loop, with its own `TlsContext` and watcher | It keeps TLS 1.2, and its weaker resumption, off the cluster's ports |

A slice is a reference into the verified buffer, and goes to `Connection::WriteBuffers` as a pushed one does. The head leaves with the first slice, so every failure of a read or a chain has a status.

## Rules that the code taught

- **No request is due in less than 3 s.** My first version took `deadline_ms=0` at its word, within the stream's budget. On real nodes with 20 Mbit/s links, two such streams made the group refuse a third.
  A deadline that cannot be met counts as an overload, and the cutoff sheds the *newest* streams, not the ones that lie. I guessed that a floor would end the refusals. It only reduces them.
  In the simulator, with 10 Mbit/s links, 1 Mbit/s streams that all loop on one node, and an admission every 100 ms for 6 s:

  | Streams × requests | Missed deadlines, without and with the floor | Refusals of 60, without and with it |
  |---|---|---|
  | 1 × 4 | 2, 0 | 0, 0 |
  | 2 × 3 | 6, 0 | 0, 0 |
  | 4 × 1 | 15, 0 | 8, 7 |
  | 5 × 1 | 23, 0 | 26, 17 |
  | 4 × 4 | 15, 3 | 30, 29 |

  The rest came from the burst that `StreamBudgets` grants to pushes too: reserved units that fill over a second of one node's link pause admission. [Following playheads](#following-playheads) removed it. The floor's cost is that a loader's failover overtakes only the units that were released in the last second.
- **A start omits the deadline,** and gets the class and the budget of a seek. A deadline beyond the 6 s buffer is a prefetch, so filling a long buffer does not spend the reservation.
- **A node that does not hold the unit needs `avoid` to name the holder,** so that a wrong map cannot silently cost a chain for each unit. Any node reconstructs, but only the planned sender within the reservation.
- **Only the holder answers `data_loss`.** The design had an alternate agree, but a failed chain cannot tell a lost stripe from a slot that is rebuilding.
- **A request counts against the stream's limit until the socket has its last byte.** Otherwise each unread range would pin a whole unit.

- **A connection's expected rate is learned.** A library viewer reports its downlink. Without that, a node expected its own link rate, so every home downlink counted as late, and the node would have probed its peers
  and throttled each response's start for ever. Loopback tests cannot show that; I found it by reading. The faster of the connection's last two busy responses is now the expected rate.
- **A head-end downgrades a ticket when it signs it,** if a node lacks a `public_url`. The stored record keeps `DIRECT`, so a renewal gets it once the URL exists. The catalog does not state a container, so a gateway decides for MPEG-TS.

## Tracks

A ticket names one replica of its copy, and a request names a track id. `TrackDirectory` indexes the markers by title and seed, and rebuilds that index only on a miss after a change. Replica ids in the ticket would add 11 characters to each URL for each track.

A packaged track's length is known only after its read, so its range is resolved then, and `HEAD` reads it. The node copies the packaged unit once, since only titles that are not converted need that.
The shared code (`unit_packaging.h`) is in two object files, so that a node links no libavcodec: 35 shared libraries instead of a gateway's 128. Packaged audio is charged half a unit. Its true share of the link, about 3%, would let a
stream have thirty times its reads and chains; a whole unit would take all of the budget after a failure.

## Following playheads

The forecast, the start pacer and the reconstruction cache need each stream's playhead at every node, but a node gets one request of a stream in about 16 s.

| Option | Result |
|---|---|
| Forward each request to the peers | Exact, but seven more messages for each unit |
| Take the players' reports from gateways | They reach only a quorum, and a player need not send them |
| Extrapolate from the last request for 40 s (chosen) | A deadline states when its unit plays, and so the phase. A node learns of a seek up to 30 s late, but a crowd that seeks to one position asks one node, which is the one that must know |

A node cannot delay a crowd's first responses, because a loader takes silence for a failure. It sends `StartPacer`'s delay in a header instead. `CrowdDetector`, which makes gateways prefetch, is no use to a player with a 6 s buffer.

The estimate also tells playback from a loop. A request that does not continue it is a *jump*. A stream gets three at a node and then one in 10 s, and further ones get only spare capacity. Refusals of 60 admissions, in the setup above:

| Streams × requests | Only the floor of 3 s | A bucket for jumps, with spaced deadlines | Jumps without a deadline spaced too |
|---|---|---|---|
| 4 × 1, 5 × 1, 4 × 4 | 7, 17, 29 | 0, 0, 0 | 0, 0, 0 |
| 4 × 4 without deadlines | not run | 5 | 0 |

Streams that jump together still cost what the same number of honest seeks would. The rule does not apply to gateways, whose deadlines are estimates.

## Cost

Four nodes with TLS on loopback, 300 streams of 4 Mbit/s in real time, one cached title. Nodes and clients shared four cores of a host with a load of about 60. The figure is the nodes' `egress_bytes_total` over the
CPU time of all their threads in 12 s, which includes 0.03 cores of idle work. The paths alternated. Library viewers came from `stripecast-load`, and requests from Python's `http.client`.

| Path | Gbit for each node CPU-second, in three runs |
|---|---|
| Push, TLS 1.3 | 5.46, 5.01, 5.34 |
| Requests, TLS 1.3 | 4.25, 4.23, 4.51 |
| Requests, TLS 1.2 | 4.01, 4.38, 4.62 |

Requests reach 82% of the push path's figure, and half of the probe's, which is not comparable: it ran under other conditions. The gap is not profiled. The clients differ, and on loopback a sender also pays for its receiver's
TCP. I expected TLS 1.2 to cost much more, since OpenSSL encrypts it. It does not here, but it is encrypted on the loop, so it cannot use more than one core. Measure again with a loader in `stripecast-load`, on a quiet host with shaped links.

### With loaders

`direct_cpu_benchmark.json` with TLS, on a host whose 32 cores were about 27 busy throughout. There, an event costs several times what it does on an idle host, so fixed costs weigh more than bytes.

| Step | Gbit for each server CPU-second | Node, gateway cores |
|---|---|---|
| Before direct delivery ([baseline](baseline-0.4.md)) | 1.8 | 1.8, 2.7 |
| Direct, with interleaved titles and the former gateway | 2.36 | 2.32, 1.05 |
| Tracks, and the gateway as a cache | 2.90 | 1.99, 0.76 |

I expected the nodes' unit path to dominate. But a gateway that carries no media took 27% of all CPU time, for one position report a second from each player, and each report also goes to eight nodes. Copying, checksumming,
encrypting and TCP took about 35%, and TLS handshakes 5% in the first minute. No other function had over 1.2%.

The host's load varies too much for alternate runs to show 2%. So these four builds ran at the same time, once, each with 1,000 players, six titles and one gateway. Each row adds to the one above.

| Change | Gbit for each CPU-second | Gain | Node, gateway cores |
|---|---|---|---|
| None | 2.91 | | 1.021, 0.326 |
| One HMAC context for each thread | 2.96 | 1.5% | 1.010, 0.313 |
| jemalloc in the gateway | 3.03 | 2.3% | 1.007, 0.284 |
| An early report waits for the next lease request | 3.07 | 1.4% | 1.001, 0.274 |

Three alternate rounds on an otherwise quiet host, at `90893ff6`, gave nginx 3.80, 3.65 and 3.67, and Stripecast 1.98, 2.23 and 2.73, with 280, 205 and 10 s of stolen CPU time. That commit has one report for each unit, but
interleaved titles in scenarios, and none of the three changes above. **Stripecast has not reached nginx's figure in any run.** It has more wakeups, which stolen time makes expensive. The next candidates are the two thread changes of each report
in the gateway, its fan-out to all nodes, and the two TLS handshakes of each player with each node. [start-cost.md](start-cost.md) has a later profile.

### Capacity

`direct_capacity.json` ran once, with TLS and tracks, while other work kept the host at 31 of 32 busy cores. **It fails:** `system_link_efficiency` is 0.405 against 0.66, and starts wait 1.9 s at p99. Of 7,000 viewers, 3,743 played, without a stall,
through the three kills and the seek burst. Every refusal named `cpu`, so the run says nothing about the links' limit, and needs an idle host. Nodes used 5.2 cores, gateways 1.5 and head-ends 1.1; the last two include about 370 refusals a second.

### Crowds

`direct_premiere.json` has 700 loaders arrive for one title within 30 s, with a dead node, and half of them skip ahead together. It passed twice without a stall, with 514 and 476 viewers; the second run shared its three cores. It also passed without the header of the start delay (494 viewers),
because admission already spaces the starts and a common skip keeps that spacing. Only the simulator's test, in which a crowd seeks to one position, shows the delay.

## What remains

- nginx's CPU figure. [direct-capacity.md](direct-capacity.md) continues with `system_link_efficiency`.
- A node cannot probe an HTTP client. If eight connections stall while it has no other viewer, it takes itself for partitioned for 3 s.
- `PathPacer` for long paths.
- A node is silent while it loads a manifest or defers a request, where a subscription gets notices. A loader's silence timeout must allow for that.
- One node has kept 30,000 connections in the simulator. The limit of 200,000 has not been run.

## On an idle host

| Commit | `direct_cpu_benchmark.json`, Gbit for each CPU-second | nginx, alternately |
|---|---|---|
| 90893ff6, interleaved titles | 1.98, 2.23, 2.73, with 280, 205 and 10 s of stolen CPU time | 3.80, 3.65, 3.67 |
| f4df111a, tracks | 3.20, 3.26, 3.04 | 3.67, 3.79, 3.72 |

I had blamed a busy host for nginx getting half of the probe's 7.9. That was wrong: it gets 3.7 on an idle one too. The scenario's shaped links and audio requests are the remaining suspects.

`direct_capacity.json` at 98355c7f gave 0.420, 0.420 and 0.421, with about 4,190 of 7,000 viewers, no stall, starts of 0.18 s at p99, and 10 to 12 of 32 cores busy. So the 0.405 of the busy host was not
due to its load either. The busiest link carried about 1,000 of 1,400 Mbit/s, and the mean 610. I took the storage overhead of 1.24 for missing mirror layers, but the
[gateways' descriptors](direct-capacity.md) refused the viewers.
