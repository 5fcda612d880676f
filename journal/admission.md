# Admission margins

A group's mean degraded load may reach 0.96 of its survivors' goodput. Three effects put one node above that mean.

## Few viewers

A queue model of one survivor (prefix XOR, 4 Mbit/s streams, 20,000 s, one seed) gave these largest backlogs. A viewer
has at most 4 s of slack.

| Nodes, link | Viewers at 0.96 | Backlog | Viewers with the placement limit | Backlog |
|---|---|---|---|---|
| 8, 20 Mbit/s | 23 | 7.5 s | 14 | 2.9 s |
| 8, 50 | 58 | 4.6 s | 46 | 2.0 s |
| 8, 100 | 116 | 2.7 s | 105 | 1.7 s |
| 8, 1400 | 1625 | 0.5 s | 1625 | 0.5 s |
| 3, 50 | 19 | 2.3 s | 18 | 2.1 s |
| 12, 50 | 88 | 5.1 s | 71 | 2.6 s |

The limit is separate instead of subtracted from 0.96, because this excess ends with each stripe. Subtracted, it would
cost 10% at 1,600 viewers for nothing.

## Short, popular titles

Wrong guess: that hashed shuffles make every title even. `overload_group_size_12.json` (16 titles of 30 to 90 s) kept one
node at its link rate for 19 s. A title of two or three stripes gives some slots one unit more, for all of its viewers.
A purely statistical margin was estimated to cost 2 to 3% everywhere, so admission counts each slot's transfers instead.

| Real processes, one run each | Link efficiency | Stalled viewers | Final slack p10 |
|---|---|---|---|
| Seed 52, mean only | 0.725 | 0 | 2.5 s |
| Seed 53, mean only | 0.688 | 17 | 1.2 s |
| Seed 52, busiest link | 0.620 | 1 | 3.7 s |
| Seed 53, busiest link | 0.588 | 0 | 3.8 s |

The remaining stall is no drain: the second unit after a seek in the burst was a reconstruction that took 2.15 s.

With 400 titles in six groups the limit costs nearly nothing. These figures are modelled: the real `ReservationTable`
under 200 s of arrivals, with an assumed placement and three seeds.

| Workload | Mean only | Busiest link |
|---|---|---|
| `capacity.json`, graded mirrors | 0.742 to 0.744 | 0.742 to 0.744 |
| No mirrors, uniform popularity | 0.580 | 0.580 |
| `evening_peak.json`, full chain | 12,000 viewers | 12,000 viewers |

The full chain has only about 2% to spare at that peak, so it depends on evenly loaded groups.

## Flash crowds

200 starts a second of one title are 1.6 Gbit/s on one link. A token bucket for each replica would cover starts at 0 only,
so each replica has a histogram of phases. A seek does not update a stream's phase; seeks are never refused anyway.

## Other decisions

- The owner polls each node once a second for its full list of connections, 9 bytes for each stream. Deltas would be
  smaller, but a full list needs no recovery protocol. Polls are staggered, so a close is seen within 125 ms.
- A stream is repriced when its viewer reports a higher mirror level, not when the catalog has it: until then it would
  still be reconstructed at the old cost.
- `look_ahead` was at first only copied to the ticket. [look-ahead.md](look-ahead.md) describes its pricing.

## Admission rate

The target is 250,000 streams held and 10,000 admissions a second with p99 under 50 ms.
`python3 -m tools.benchmark.admission /dev/shm` runs it with five real head-ends and 1,000 stand-in nodes. The first two runs
ended in timeouts, on a 32-core host whose other work held the load average at 130 to 190.

One head-end's share (`--groups 25 --headends 1 --titles 400 --streams 50000 --resumes 480`), which has no forwarding
between head-ends, held all 50,000 streams in 33 MiB. One run each, with logs on tmpfs:

| Nodes written | Rate | Host load | Head-end cores | p50 | p99 | Last of 480 resumes |
|---|---|---|---|---|---|---|
| All eight | 1,000/s | 98 | 0.57 | 16 ms | 134 ms | 178 ms |
| Four, the rest after 30 ms | 1,000/s | 59 | 0.56 | 6 ms | 22 ms | 153 ms |
| The same, partly under `perf` | 2,000/s | 61 | 0.65 | 26 ms | 260 ms | 99 ms |

Wrong guess: that calls to nodes dominate the head-end's CPU. Halving them changed nothing measurable, and the host's load
may explain the lower latency. It stays because it halves the nodes' syncs. The profile is flat: 32% kernel and about 16%
allocator.

Later changes were measured alternately on idle 8-core machines, with two head-ends, 50 groups (70 for the last row) and
4,000 admissions a second:

| Change | Head-end cores before | After | Kept |
|---|---|---|---|
| A grant lists only the slots' addresses | 1.32, 1.30, 1.31 | 1.19, 1.17, 1.18 | Yes |
| Batches of all groups on one 10 ms grid; p99 rose from 19 to 24 ms | 1.19, 1.17, 1.18 | 1.06, 1.03, 1.05 | Yes |
| A write's request and timer end with its last answer | 1.09, 1.10, 1.10 | 0.96, 1.01, 1.10 | Yes |
| Writes to three nodes instead of four | 0.96, 1.01, 1.10 | 0.98, 1.04, 0.97 | No |
| A larger thread cache in glibc | 0.96, 1.08 | 1.03, 1.08 | No |
| No batching of wakeups; p99 fell from about 40 to 31 ms, and one run gave no result | 1.04, 1.09, 1.03 | 1.28, 1.24 | No |

The whole target on the 32-core host, with 300,000 streams held in at most 42 MiB for each head-end. The stand-in nodes
take 7 to 9 cores and the five head-ends 3.4 to 4.0.

| Version | Host | Rate | p50 | p99 |
|---|---|---|---|---|
| The remaining nodes are written after 30 ms | 16 cores, beside other work | 10,000/s | 28, 48 ms | 131, 294 ms |
| After 200 ms, and with cheaper polls in the stand-ins | The same | 10,000/s | 20 ms | 71 ms |
| The same | Quiet | 10,000/s | 19, 19, 18 ms | 49.7, 50.1, 49.2 ms |
| **All kept changes** | Quiet | 10,192/s | 17 ms | **41.6 ms** |
| The same | 16 cores, beside other work | 10,186/s | 25, 28 ms | 79, 259 ms |
| No batching of wakeups | Quiet | 10,195/s | 13 ms | 47.9 ms |
| The same | 16 cores, beside other work | 10,192 and 9,085/s | 23, 1,541 ms | 88, 3,750 ms |

With a delay of 30 ms, nodes that were merely busy got twice the writes. Without batched wakeups the median falls, but
the head-ends come too close to a whole core each.

## The phase after a seek

A reservation kept the phase of its admission. When a premiere's crowd sought away, it still blocked that playhead: the
[independent check](independent-check.md) counted 1,957 refusals that no load explained. A crowd that sought *to* one playhead was not counted there.

| Option | Verdict |
|---|---|
| Every poll carries every playhead | Not built. A reply grows from 9 to 13 bytes for each stream, and a node that a viewer cannot reach would keep reporting the old phase |
| Viewers tell a head-end | Not built. Seeks must work without one |
| **Each node reports a playhead once, in the first poll after playback begins or continues** | One more byte for each stream. A lost reply is covered by the other nodes |

`crowd_seeks_away.json`, two runs each: 6,197 refusals and 354 mean viewers before; 4,332 to 4,381 and 383 to 384 after, with 1 unexplained refusal in the run
that was judged. The least slack fell from 2.3 to 1.5 s, and the start wait at p99 rose from 0.5 to at most 2.3 s, because the group is fuller when every viewer seeks.

A paused stream keeps its old phase. Counting it at its stopped playhead would let viewers who paused at the beginning of a title block that title for 30 minutes.

## Discarded buffers

A close or a seek discards about 5 s of media, which no reservation covered. With sessions of 60 s that is a tenth of a full group's links. The margin had
hidden it until [shorter chains](chain-padding.md) let more viewers in: `short_sessions_at_capacity.json` then failed four of five seeds, with starts of up to 10 s.

A fixed allowance would cost feature films the same tenth, so a group measures that traffic and reserves what exceeds 3%. The five seeds then passed.
I blamed it for refusals beside viewers that seek in a loop, and counted quick seeks once. That changed nothing, and was reverted.

## A paused player

A player whose gateway died during a pause was refused its unpause after 30 s. The first fix kept the reservation of a paused stream without a connection. Its unit test
passed, and the independent check still had five refusals of five. Nodes took the pause from the gateway's *download*, whose clock runs while a paused player fills its buffer,
and stops while one plays from a long buffer. A position now carries the player's own state. The owner learns of it only by polling, so I first made nodes list a
paused stream for 2 s after its connection had ended. That lost the pause when the owner was stopped for longer. The owner now reads the stream's record before it
releases such a reservation, and leaves the release to its next round, so that it cannot race with a renewal.

## The rules as built in 0.4

### Admitting a viewer

Any head-end serves these routes, with a `backend` token. The client library wraps them in `StreamApi`.

| Request | Effect |
|---|---|
| `POST /v1/streams` | Admits a viewer and returns a grant: stream id, signed ticket and the group's addresses |
| `POST /v1/streams/{id}/resume` | Returns a grant at the stored [position](../docs/design/positions.md) and evicts the previous viewer |
| `POST /v1/streams/{id}/renew` | Returns a new grant to the same viewer, named by `resume_epoch` |
| `GET /v1/streams/{id}` | Returns the account, title, position and state |
| `DELETE /v1/streams/{id}` | Revokes the stream: evicts its viewer and rejects all later resumes |

```sh
curl -H "Authorization: Bearer $(stripecast token backend)" "$HEADEND/v1/streams" \
  -d '{"title": "dune", "account": "customer-17", "idempotency_key": "order-4711", "has_prefix_xor": true}'
```

- A refusal is a 503 with the code `resource_exhausted`. Its message names the resource that was short: `link`, `disk`,
  `cpu` or `start_rate`. Every replica of the title has been tried by then, from the least loaded group on, and a crowd has asked for a [partial copy](../docs/design/catalog.md#a-crowd-for-an-unprepared-title). A group with
  two faulty slots admits nobody, and answers `unavailable`; with half of its nodes down, that begins after about 2 s. If it is over half full, it refuses for 3 s more, until its nodes report the stalled viewers.
- A refusal's `retry_after_s` is 0.5 to 1.5. With many viewers waiting it grows up to 30, so that a group gets about 100
  retries a second, or four for each admission.
- Requests with the same `idempotency_key`, `account`, title and rendition get the same stream and one reservation, on
  any head-end. A viewer that restarts from such a repeated grant continues at the stored position, and an earlier one renews its
  ticket. Only a viewer with another link, rendition, audio or adaptivity is evicted. Without a key, a
  request whose response is lost holds a reservation for 30 s; see [`admission_id`](../docs/accounts.md#limit-concurrent-streams).
- A resume should carry a `client_id`, a `sequence` and the stream's `viewer_epoch`, as `StreamApi` does. That epoch is 1
  until the first resume, and `GET` returns it. A repetition then gets the same grant, and a request that is delayed past
  another resume fails with 409. So does a repetition of a resume, or of a keyed admission with its `admission_id`, after the stream has
  played and stopped. Without these fields, every request that arrives evicts the current viewer.
- A renewal should carry a [`stopped_epoch`](../docs/openapi.yaml), as `StreamApi` does, or a delayed one can restart a stopped stream.
- A ticket is valid for 12 hours. The viewer library renews it after 6 hours, within 8 s of another key's activation, and
  whenever nodes reject it, as after its reservation has lapsed.
- `StreamApi` repeats a resume on the next head-end if it has no response after 2 s, and accepts either response.
- A stream id is no secret. The backend must check that a stream belongs to the customer who asks to resume or renew it.

### Reservations

| Event | The reservation |
|---|---|
| Seek, resume, renewal | Stays, so none of these is refused |
| Close, end of the title, revocation | Ends within about 0.15 s |
| No node has a connection of the viewer | Ends after `reconnect_grace_s`. Time without an owner or a read quorum does not count |
| Pause | Ends after `max_pause_s`. A paused player keeps it even if its gateway dies |
| The replica gains mirror layers | Is repriced within a second for a loader or a gateway, and when a library viewer reports that it uses them |
| The group's owner changes | Is recovered from the nodes before the new owner admits anyone |

An adaptive stream loses a rendition only for lack of capacity, or if that rendition's group has been down for 3 s. It
waits for a change of owner, and is refused as a whole for the start rate.

All of a stream's tracks or renditions are in one group. A viewer keeps its tracks while others are added or removed, and a resume gets the current ones.
If a track that it plays was removed and its reservation has ended, its renewal gets 404, and a resume continues at its position.

A stream whose reservation has ended keeps its position. Its next resume or renewal is a new admission, on any replica.

Admission writes nothing to etcd. The owner returns a ticket once a write quorum has the stream's record on disk. Nodes
reject the writes of a deposed owner, which therefore issues no ticket.

The streams behind a CDN share [one reservation](../docs/cdn.md#capacity) in each group.

A gateway also counts [its own resources](../docs/players.md#capacity) before it asks a head-end for a stream. While a player without reports
waits to [return](../docs/players.md#positions-and-reservations) to a full group, that group admits no new viewer.

### Seek rate

Each node reserves a burst of 16 s of media for a stream's seeks, as much again for the playback after them, and then two units of each stripe
in real time. Further units get its spare capacity. So do the first 2 s of each seek beyond a burst of five and then one in 4 s. A viewer that keeps
seeking on a busy node waits longer for its first frames, but is never refused.
