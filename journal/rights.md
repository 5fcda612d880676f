# Rights

## Problem

A licence has a window, a rental an end, and a cheap plan a highest resolution. A URL's expiry only limited starts: its playback lasted another 12 hours,
and a pushed stream outlived its ticket. Playback needs no head-end, so a check there alone holds nowhere.

## Options

These were compared by reasoning, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Who ends a stream on time | The owner, which may be down. Nodes from their markers, which a node may lack and which a gateway's cache never asks | The ticket expires at the end, with `has_hard_expiry`. Nodes then close its connections, gateways stop serving their cache, and a CDN's `max-age` ends there |
| Whether every expiry is hard | Streams would end after 12 h without head-ends | Only one that is an end |
| A window that is shortened | Revoking its streams loses their positions when a licence is renewed | The owner releases their reservations once it has closed, and refuses renewals |
| Revoking a title | A search of all shards for its streams, which finds millions of stopped ones | One start epoch in the title's record. Owners revoke the reserved streams, and every later operation compares the epoch |
| A highest resolution | A filter on playlists, which a player bypasses with a guessed name | The ticket's track mask, which nodes, gateways and CDN authorizations already enforce |
| A download's priority | Forced on nodes by the ticket. A viewer that joins a download's fetch from another copy keeps that ticket, and would starve | The gateway asks with a deadline of 60 s, which nodes serve from spare capacity, and which any viewer's claim outranks |

A revocation refreshes each owner's catalog before it lists the reservations, and an admission compares the epoch after it has reserved. So one of the two sees the other.

Rights are in the replicas' markers, and the highest command number wins a restore. Those of a name that is not saved yet are only in etcd until its ingest.

In one run with a gateway of 20 Mbit/s, a download got 18.5 Mbit/s alone, and 2.4 Mbit/s beside the reservations of 15 playbacks, one less than fit.

## Limits

- The catalog has no height for an interleaved rendition, so `max_height` refuses such a title instead of guessing.
- A gateway cannot tell an extended window from an ended one without a head-end, and answers 503 until one returns.
- A download keeps a reservation without load, because that pins its replicas. It counts in `admitted_viewers`.
