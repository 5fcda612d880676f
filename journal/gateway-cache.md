# The gateway as a cache

Status: built. [cdn.md](cdn.md) has the CDN mode, and [cmcd.md](cmcd.md) the use of CMCD. [playback-credential.md](playback-credential.md) has the credential, the unit request and
the segment map; `src/protocol/gateway.proto` has the messages.

## Problem

Each playback was a viewer with eight node connections, and belonged to one gateway. That cost 25 ms for a start and 1.5 MiB for a playback,
fetched a popular unit once for each viewer, and needed a takeover whenever a request reached another gateway. Most bugs of the gateway were
takeover bugs.

## Options

| Option | Result |
|---|---|
| Keep the sessions, and multiplex them over pooled connections | Saves the handshakes only. Ownership and takeovers stay |
| Gateways read any unit with their own key | Simple, but a gateway's key would grant the library, and nodes could not keep a playback within its reservation |
| Gateways send the loader's request with a playback's ticket, and hold leases (chosen) | One `UnitExchange` on the nodes, and no ownership |

| Transport | Result |
|---|---|
| The nodes' HTTPS port | It is optional, and HTTP/1.1 needs a connection for each concurrent request |
| The RPC port | Gateways do not reach it today, so it needs a new firewall rule, and it takes the cluster's key |
| The viewer port (chosen) | Gateways already reach it. A token in `Subscribe` turns the connection into a multiplexed one: one for each worker and node |

## Leases

The first design renewed every playback at every node each second. At 100,000 playbacks in groups of eight, that is 800,000 record lookups a second to
learn that nothing has changed. So the lease belongs to the connection:

- A gateway *watches* a ticket once. The node sends its fence at once, and after each change.
- A lease lasts 1.5 s and is renewed every 0.5 s, whatever the number of playbacks. It follows all earlier notices on the connection, so a gateway
  that has a lease has every fence that the node knew when it granted it.
- A playback is served while a read quorum (6 of 8) of nodes has granted a lease and sent no fence. One node would not do: it may be cut off from the
  owner, but not from the gateway.
- A node acknowledges a revocation once each watching gateway has repeated a barrier, or its lease has expired. A restarted node waits for one lease.
  The first design's 5 s would have exceeded the owner's write timeout of 2 s, so one paused gateway would have failed every revocation.
- A lease counts from the time of its request, on the monotonic and on the wall clock, since the first stops while a machine is suspended.
  It is checked just before a response is written, cache hits included.

A valid lease does not show that a restart is complete. Nodes accept a playback's old ticket as soon as they store its successor, so the first design answered
before the head-end did. Then the account's shard did not list the stream yet. In a group of four, whose read quorum is two, a repeated stop also reached two nodes
before the ticket that it was to end; they kept that ticket, and the next report was acknowledged for a stream that stayed stopped. The history recorder found both. A first
guard, which limited a stop's ticket to stops, missed them because the gateway never received that ticket. Now a request waits for the grant, unless enough nodes
have never rejected the old ticket. It cannot always wait, because a node that has missed an admission rejects the ticket too, and playback must need no head-end.

## No owner

A playback's URL has its ticket and the addresses of `parity_count` + 2 nodes, so a gateway that starts without head-ends can serve it. The first design
had a state directory instead, which a new machine lacks. One case remains: a stream that has moved to another group needs a head-end at a gateway that
has never seen that group.

Positions keep their order on the nodes, so two gateways need no coordination. A report without a number gets the larger of the stored version + 1 and
the wall time in microseconds. A player without reports is kept attached by *holds* in the nodes' memory, which end a minute after its media; a stored field
would have cost a sync for each segment. The nodes tell earlier gateways of a later hold, so that only the latest one reserves.

## Fetching

The cache holds verified units, not segments, so audio and video of an interleaved title share a fetch, and stored tracks are sent from the unit's memory.
Concurrent misses share a fetch, which has the earliest deadline and changes to another waiter's ticket if the nodes refuse the first. `ShouldHedge` and
`FailoverPolicy` are the viewer library's. Gateways do no prefix XOR, so none is reserved.

A request fetches the next segment ahead. A miss gets its deadline from a virtual clock that advances at the reserved rate, so a greedy player only uses
the nodes' spare capacity. A seek is answered when two more units have arrived, or after 3 s.

## Capacity

Head-ends answer a heartbeat with what remains of the sum of the capacities without the largest. While a gateway is down, that reserve counts as used.
A crowd behind gateways counts once for each gateway in the forecast and the start rate. A viewer that returns to a full group keeps new viewers out
for 3 s with each attempt, so it gets the next free capacity.

The first CPU limit took the idle time of the gateway's cores, assumed no cache hit, and divided all CPU time by the bytes. That failed twice, with TLS:

| Scenario | Result | Cause |
|---|---|---|
| `proxy_faults.json`, load average 115 on 32 cores | 954 viewers of 1,200; 29 stalled | Without idle time the limit fell to half a core, and with it the spare capacity for seeks. A mostly sleeping thread gets far more than that |
| `gateway_overload.json` | 187 viewers; no stall | 750 refusals a second took 0.6 of the one core. They raised the cost of a byte, which caused more refusals |

Now the available cores also follow from the share of its runnable time that a worker runs, the measured share of misses has a margin of a quarter, and
`Retry-After` grows with the rate of refusals.

## Results

All runs had TLS, on a host of 32 cores that other work saturated.

| Measurement | Result |
|---|---|
| `abandoned_sessions.json` | Passes: 149 viewers, no stall |
| `proxy_faults.json` with a quarter of the viewers, titles, links and cache, on four cores, after the change of the CPU limit | Passes: 296 viewers, no stall, start p99 0.91 s, seek p99 0.51 s. [gateway-bursts.md](gateway-bursts.md) has the runs at full size |
| CPU time of a start with a new connection, three playlists and two init segments; 3 × 500 at a load average of 90 to 115 | Gateway 7.5 to 7.7 ms, nodes 15 to 17 ms, head-end 3.2 ms. The goal of 3 ms is missed. [start-cost.md](start-cost.md) has the profile and later figures |
| Growth of the gateway's RSS for each of those playbacks | 8.8, 1.7 and 0.2 KiB |

Without cache hits, `scenarios/open/gateway_cpu_benchmark.json` plays 2.64 Gbit for each CPU-second of the servers, with TLS: 1,000 stock players, 0.81 cores for the nodes, 0.69 for the gateway, and 6% hits.
Debian's nginx had 5.01, and 4.66 on a busier host. That is 0.53 times, where 0.6 is required. With a quarter of the players on two shared cores, the figures were 2.01 and 4.65. Each byte is encrypted twice and decrypted once,
and the nodes alone take as much as nginx.
