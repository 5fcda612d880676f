# The playback credential, the stored record and the segment map

Status: the split of the first two sections is built, and so is the [unit request](direct-delivery.md) for stored units. The later sections settle the fields for direct delivery, the [gateway's cache](gateway-cache.md),
[account shards](account-shards.md) and viewing records. A field enters the code with its first user, under the number given here.

## Problem

`Ticket` had 31 fields, and was a credential, a request and a stored row. It was signed whole because a node that has missed the owner's write rebuilds the record from the
viewer's ticket. So each new fact about a viewer became one more signed flag, which direct delivery would repeat in the URL of every unit.

## The split

| Message | Has | Written by |
|---|---|---|
| `Ticket` (21 fields) | Identity: `stream_id`, `resume_epoch`, `expiry_unix_s`. Authority: `account`, `link_id`, `first_link_id`, `issue_unix_ms`. Content: title, version, replicas and seeds. Price: rate, mirror level, prefix XOR, topology, admission time | A head-end signs it, and stores it without its expiry. A node stores it from a viewer |
| `StreamViewer` | `start_epoch`, `max_streams`, the idempotency tokens, the audio reservation, the kind of holder | Only the owner |
| The rest of `StreamRecord` | The position and its version, and the epochs and marks that only rise | Nodes and the owner |
| `StreamOperation`, `ViewerRequest` | What a request asks for | Never stored |

The rule for a new field: it goes in `Ticket` only if a node or a viewer acts on it.

A node that learns a ticket from a viewer has no `StreamViewer` for it, and its copy has the highest sequence. So that message has its own version, the epoch of the ticket with which an
owner wrote it. A granted ticket was on a write quorum first, so every read quorum finds it.

| Option | Result |
|---|---|
| The owner's part as opaque bytes in the ticket | No change of the merge, but also no shorter credential |
| Only stream, epoch, group, replicas, rate and expiry | My first plan. A search by account or URL would skip the nodes that have only a viewer's copy, which may be the ones with the latest position. And losing the owner's copies would take a stream out of its URL's revocation |
| The four fields of authority stay (chosen) | Losing every copy of a `StreamViewer` costs only the stream's order, limit and idempotency |
| A second message type for the disk, converted in both directions | One more copy of each logged record, and two definitions to extend. Instead, `UpgradeStreamRecord` converts the records of earlier releases as they are read |

The log has format 5 and the archive 6, so that 0.3.0 refuses them instead of dropping limits. URLs hold `LinkClaims` and `PlaybackClaims`, which did not change.

## The credential to come

There stays one credential for pushed units, unit requests and leases. Only head-ends sign it, with the cluster key.

```proto
message Ticket {
  // For tracks, seed is the copy's, and replica_id and audio_replica_id are those of the two reserved tracks.
  uint32 track_revision = 21;  // A playback keeps it, so an added dub changes no name under a player.
  bytes track_mask = 22;       // A bit for each track of that revision. A signed URL's highest resolution clears bits.

  enum Delivery {
    PUSH = 0;      // The viewer library. Subscribe treats any other ticket like this one.
    GATEWAY = 1;   // Unit requests from gateways, under a lease.
    DIRECT = 2;    // Unit requests from a loader, and from gateways as its last resort.
    CDN = 3;       // Its misses use the origin reservation of journal/cdn.md.
    DOWNLOAD = 4;  // Spare capacity only, and not counted by max_streams.
  }
  Delivery delivery = 17;  // It replaces is_adaptive, whose stored values are its first two: all but PUSH may fetch any covered track in any order.
}
```

- **Tracks are a mask, not ids.** Six renditions and eight languages would take 126 bytes of ids. The node has the revision's list, and a request names the id.
- **`expiry_unix_s` is the playback's expiry** for every delivery but `PUSH`, because no head-end may be needed to continue. The request states it, and the head-end limits it to the title's
  availability window and the URL's hard end. Nodes, gateways and CDN authorizations then enforce those rights with the check that they already make.
- **A unit request is checked against the viewer, not the ticket.** A node serves it if `CheckViewerEpoch` passes, and its record, if it has one, has a reservation in its group on the ticket's
  replica. `CheckTicketEpoch` exists so that two processes do not number reports in one epoch, and a unit request carries no report. A takeover or a renewal thus interrupts no loader, and a
  playback URL keeps its ticket until the stream moves. `CheckUnitFence` and `CheckArchivedUnitFence` apply this rule.
- **The playback's token carries it,** as `bytes ticket = 17` in `PlaybackClaims`, so that any gateway can present it. The claims that repeat it are then dropped from new tokens. A token without
  it, or with an expired key, costs one renewal at a head-end.
- **The prefix XOR, mirror level and topology stay** for `PUSH`. They are 0 otherwise, and take no bytes.

## The unit request

```
GET /units/TICKET/TRACK/UNIT?deadline_ms=4000&avoid=5      Range: bytes=OFFSET-
```

| Part | Meaning |
|---|---|
| `TICKET` | The signed text, which is base64url. It is in the path because a header would cost a CORS preflight |
| `TRACK` | A track id in 16 hexadecimal digits. For an interleaved title, `RENDITION.TRACK.PACKAGING_VERSION`, or `RENDITION` for the stored unit |
| `UNIT` | Its index. The bytes of one `TRACK` and `UNIT` never change, so ranges from different nodes join |
| `deadline_ms` | From the request's arrival, so that no clocks need agree. It orders requests within the reservation, and earns nothing beyond it. Less than 3 s counts as 3 s. A start or a seek omits it, and gets that class. Beyond 6 s, the request is a prefetch until then |
| `avoid` | A decimal mask of slots. The node reconstructs the unit without them unless it holds it. A node that does not hold it answers 400 unless the mask names the holder. Only the map's alternate reconstructs within the reservation |

| Status and `reason` | The loader |
|---|---|
| 401 | Refreshes the map, which renews the ticket |
| 403 | Ends: the stream was revoked or resumed elsewhere, or the ticket lacks the track |
| 409 `stale_ticket` | Refreshes the map, which reserves again or follows the stream to another group |
| 400, 404, 416 | Fails: the request is malformed, or there is no such unit or offset |
| 500 `data_loss` | Fails. Only the holder knows a unit to be lost; an alternate cannot tell loss from an outage, and answers 503 |
| 503, or silence | Asks an alternate for the rest |

A node attaches the stream at its first request and calls `RecordUse`. It keeps the attachment for 10 s after the last one, so the owner's polls keep the reservation as they do for a connection.
A loader requests one unit in about 2 s from some node of the group, so that suffices. Pauses and positions go through a gateway.

## The segment map

[The loader](loader.md#the-map) says how the built map differs from the first design, and [its protocol](../docs/loader-protocol.md#the-segment-map) has the fields.

The map lists slots instead of a seed, so the loader computes no layout, and a new parity scheme needs no new loader. An alternate is the sender that `UnitPlanner` chooses for a reconstruction, so
loaders and library viewers share chains. It has no checksums: the node verifies, TLS protects the rest, and a CRC-64 in JavaScript would cost a television more than it finds. A redirect for each
segment was rejected in the probe, for its round trip.

## The record to come

```proto
message StreamRecord {
  // Gateway's cache. From the copy with the highest (epoch, generation, sequence); it replaces download_state.
  int64 fetched_until_us = 17;  // A player without reports loses its reservation 60 s after it would have played this.

  // Viewing records. One entry for each viewer_epoch, merged by the maximum of each field.
  message Viewing {
    uint64 viewer_epoch = 1;
    uint64 title_version = 2;
    int64 start_unix_ms = 3;
    uint64 reported_ms = 4;     // A running total, so that a repeated or lost report changes no sum.
    uint64 estimated_ms = 5;    // Never added to reported_ms.
    bool is_exported = 6;       // The entry may then be dropped. The ledger's key is (stream_id, viewer_epoch).
  }
  repeated Viewing viewings = 24;
}
```

Each of these merges by a maximum or with an existing version, so the merge stays independent of order and repetition. A
gateway that takes over a playback continues the total that it reads from the record. A move is a `Renew` with the scope `REPLICAS`, which already reserves before it releases; it needs
only a position from the viewer, `optional int64 position_us = 7`, for a lost group. `is_stopping`, `report_sequence` and `stopped_epoch` of gateways exist for takeovers, and go with them.
A revocation of a title's streams is one more revocation record, with `ticket.title_id`, which the credential already has.
