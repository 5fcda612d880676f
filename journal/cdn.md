# The gateways as a CDN's origin

Status: built. [The guide](../docs/cdn.md) has the routes and settings.

## Problem

A caching proxy got 0 hits in 620 requests: every URL had a playback's token, and every response was `no-store`. The target has 750,000 of its 1,000,000
playbacks behind a CDN, so those can reserve no link of their own. But an edge that loses its cache sends all of them to the origin.

## Names

| Option | Result |
|---|---|
| The track's name, as under `/playbacks/` | An interleaved track is `0.1.1` in every title |
| Title id, version and name | Unique while the catalog lives, but an edge outlives a cluster that is set up again |
| Title id, and a checksum of the manifest, the name and the segment boundaries (chosen) | The manifest has every unit's checksum, so the name follows the bytes. The title id keeps a collision inside one title, and allows a purge by prefix |

HLS named a segment by its units and DASH by its time, so the first design would have stored each twice. A `SegmentTemplate` cannot state a range, so a CDN's playlists use the times too,
and the origin accepts no other name. Media playlists are under `/cdn/`, although they are not stored: under `/playbacks/`, each of their lines would need the token.

## The origin's reservation

| Option | Result |
|---|---|
| The CDN has a stream of its own, with a fixed rate (the plan) | A ticket covers one title, so nodes would need a credential for the whole library. Any default rate refuses too early in a service that has only CDN viewers |
| A fixed share, enforced by a token bucket on each node | The share depends on the group's CPU limit, which only the owner knows. A node that restarts without head-ends would have no rate |
| A reservation that follows the measured misses, and the lowest priority (chosen) | Nodes need no rate. Admission keeps the reservation free of other streams, and misses go first in the class of spare work, so they get at least that and never displace a unit with a deadline |

A miss uses the ticket of the viewer that caused it, so the origin checks revocations at once, and paces each viewer as it does without a CDN. The gateway's link has no priorities, so there the
reservation is a queue. A gateway fetches a unit separately for CDNs: another player that joined such a fetch would inherit its priority.

In the simulator, 280 CDN viewers lose their cache beside a dead node, in a group that 78 library viewers have filled. None of those stalls; without the lower priority, all do.

The first formula scaled the measured share of misses by the playbacks' present bitrates. On paper, it admitted 2.5 times the capacity in the first half second of a cold start, because
playbacks count before their first bytes do. Now the bitrate that the average has not yet absorbed counts as misses.

## The edge

- The secret is optional. The plan required it, but the origin checks the viewer's token anyway, so the secret only keeps viewers from bypassing the CDN.
- `max-age` is the lifetime less 2 s, not less the lease as planned. A revocation is acknowledged only after the leases, but nginx keeps an entry for up to a second too long.
- nginx allows one `auth_request` in a location, and finding a paused gateway needs a second. Short read timeouts would take a slow group for a dead gateway, which is a known bug of the
  load balancer's first configuration. So the balancer is a second server on a Unix socket.
- Varnish needs no module: a request looks up its authorization as an ordinary object, and restarts as itself.

## What the gateway no longer sees

An authorization shows only that the player is downloading. Its stream is held as if it had two minutes of media. `max_streams` revokes a player that has fetched the last segment first, so that the next
episode displaces nobody; behind a CDN, 22 s without an authorization stand for that. Making the last segment uncacheable would have been exact, but costs a short title a tenth of its hits.

## What a playback costs

`python3 -m tools.benchmark.cdn_control DIRECTORY`, with TLS, one gateway thread, eight nodes and an account for each playback. The first figure is for 5,000 playbacks on six cores, and
the second for 3,000 on two cores of a busy host. A request's cost is the increase over the idle playbacks.

| | Gateway | The group's nodes together | Head-end |
|---|---|---|---|
| An idle playback, in µs a second, with the servers' fixed costs | 2.5, 2.7 | 28, 27 | 4.7, 5.1 |
| An authorization, in µs | 85, 95 | Noise: -21, 25 | Noise |
| A report, in µs | 68, 82 | 18, 43 | Noise |
| Memory for a playback, in KiB | 4.3, 4.4 | 34, 31 | 0.9, 0.5 |

An authorization sends nothing to the nodes, apart from a longer hold in the next lease request. At about 1,000 requests a second, each wakes the gateway's thread by itself, so these are upper bounds.

Derived from the worse figures: a playback with two tracks and a report every 2 s takes 68 µs of a gateway's CPU time in each second. So 750,000 behind a CDN take 51 cores, or 71 within the limit of 72%, and 3.2 GiB.
That is ten gateways of eight cores, with one for a failure, before their origin traffic; all 1,000,000 would need 13. The 750,000 also take 41 cores and 24 GiB on 1,000 nodes. The nginx configuration
adds a probe to each request, which is not counted here.
