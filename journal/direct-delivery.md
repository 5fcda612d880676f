# Nodes serve units over HTTPS

Status: a node answers the [unit request](playback-credential.md#the-unit-request) for stored units when `unit_listen` is set. No player uses it yet.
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

  The rest comes from the burst that `StreamBudgets` grants to pushes too: reserved units that fill over a second of one node's link pause admission. That takes about 30 such streams of 4 Mbit/s on a link
  of 1 Gbit/s (computed). The floor's cost is that a loader's failover overtakes only the units that were released in the last second.
- **A start omits the deadline,** and gets the class and the budget of a seek. A deadline beyond the 6 s buffer is a prefetch, so filling a long buffer does not spend the reservation.
- **A node that does not hold the unit needs `avoid` to name the holder,** so that a wrong map cannot silently cost a chain for each unit. Any node reconstructs, but only the planned sender within the reservation.
- **Only the holder answers `data_loss`.** The design had an alternate agree, but a failed chain cannot tell a lost stripe from a slot that is rebuilding.
- **A request counts against the stream's limit until the socket has its last byte.** Otherwise each unread range would pin a whole unit.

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

## What remains

- `public_url` for each node, in the group's configuration and in `status`, and an address that `cluster up` reserves. Tests read the port from the node's log.
- The recipe for public certificates in `docs/deployment.md`.
- Packaged tracks: `TRACK` is only a rendition.
- `Ticket.delivery`. Until then, a ticket with `has_prefix_xor` may request units although it has reserved less than their reconstructions cost, and a superseded ticket keeps its earlier admission time.
- Requesting streams are missing from `subscription_count`, the excess forecast, the crowd detector and the readers of `ReconstructionCache`, and have no phase for admission. They have no metrics of their own.
- A node cannot probe an HTTP client. If eight connections stall while it has no other viewer, it takes itself for partitioned for 3 s.
- TLS 1.2 on the I/O threads, and `PathPacer` for long paths.
- A node is silent while it loads a manifest or defers a request, where a subscription gets notices. A loader's silence timeout must allow for that.
- The limit of 200,000 connections has not been run.
