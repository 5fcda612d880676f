# The gateway as a cache: interfaces

Status: designed, not built. [playback-credential.md](playback-credential.md) has the credential, the unit request and the segment map.

## Problem

Each playback is a viewer with eight node connections, and belongs to one gateway. That costs 25 ms for a start and 1.5 MiB for a playback,
fetches a popular unit once for each viewer, and needs a takeover whenever a request reaches another gateway. Most bugs of the gateway are
takeover bugs.

## Options

| Option | Result |
|---|---|
| Keep the sessions, and multiplex them over pooled connections | Saves the handshakes only. Ownership and takeovers stay |
| Gateways read any unit with their own key | Simple, but a gateway's key would grant the library, and nodes could not keep a playback within its reservation |
| Gateways send the loader's request with a playback's credential, and hold leases (chosen) | One request type on the nodes, and no ownership |

## Parts

| Class | Contract |
|---|---|
| `UnitSource` | `Fetch(credential, track, unit, deadline)` returns verified bytes. It pools connections for each node, and uses `ClassifySender` of the viewer library for hedging |
| `UnitCache` | Bounded by `cache_mib`, and keyed by track id and unit, which never change their bytes. Concurrent misses share one fetch, which has the earliest deadline. If its playback is refused, it is repeated with another waiter's credential |
| `LeaseTable` | `Authorize(credential)` completes once the stream has a lease. It is the only state of a playback, apart from its experience record |
| `NodeDirectory` | Group configurations, in `state_directory`; refreshed from any node's answer |
| `Packager` | Turns an interleaved unit into a track's segment. Stored tracks bypass it |

Every response passes `Authorize` immediately before it is written, cache hits and waiters included.

## Leases and reports

Each gateway sends one `RenewPlaybacks` to each node of a used group every second. A first request of a playback sends one at once.

```proto
message RenewPlaybacks {
  fixed64 gateway_id = 1;
  repeated bytes credentials = 2;          // Only those that this connection has not yet sent.
  repeated PlaybackReport reports = 3;     // Stream id, epoch, position and its version, state, fetched_until_us.
  repeated fixed64 returned_streams = 4;
}
message PlaybackLeases {
  uint32 duration_ms = 1;                  // At most 5,000.
  repeated StreamRefusal refusals = 2;     // Revoked, fenced, without a reservation, or moved (with the pointer).
  repeated fixed64 durable_reports = 3;
}
```

A gateway counts a lease from the time at which it *sent* the request, on a clock that runs during a suspension. A lease needs grants from so many
nodes that every write quorum of a revocation includes one of them, which `QuorumPolicy` states. One node's grant would not do: a node that is cut
off from the owner, but not from the gateway, could renew for ever. A node acknowledges a revocation only after its leases for the stream are
returned or have expired, and a restarted node assumes that it has granted one until 5 s have passed.

Positions keep today's order, `(epoch, generation, sequence)`, on the nodes, so two gateways that serve one playback need no coordination.
`fetched_until_us` ends the reservation of a player without reports 60 s after its media would have ended.

## Capacity

A gateway's heartbeat states its limit and use of link, CPU, memory and descriptors. Head-ends admit against the sum without the largest
gateway, and count `max_playbacks_per_url` in the account's shard. A gateway that is short serves playbacks with a lease first.

## CDN

| Request | Answer |
|---|---|
| `GET /cdn/TOKEN/TRACK_ID/SEGMENT` | Immutable media. The cache key omits `TOKEN`; the origin also requires the edge's own credential |
| `GET /cdn-authorizations/TOKEN/TRACK_ID` | 204 with a `max-age` of the authorization's lifetime less the lease, or 403, which is never cached. It keeps the playback alive |

`SEGMENT` states a unit range and the packaging version. Playlists and position reports stay under `/playbacks/`, and are never cached.
