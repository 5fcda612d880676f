# Positions and waits from CMCD

## Problem

A stock player has no position, and its waits were those of a model that plays whatever the gateway has sent. The model knows neither the downlink nor a pause.

## The position

The playhead is the requested segment's start less the buffer length, but only if the buffer ends there. A player that prefetches has requested earlier segments that it has not appended yet,
and another gateway may have got those requests. So the gateway subtracts two more segments instead of tracking them, or
[more if it has seen a deeper prefetch](bugs/gateway-cmcd-position-is-too-late.md).

| Option | Result |
|---|---|
| Store it as a report without a number | It would outrank the numbered reports of a page that also has CMCD, and give the player a reporting player's shorter reservation |
| Generation 0, ordered by the request's arrival (chosen) | Any report outranks it, and the player still counts as one without reports |
| Use it behind a CDN | The gateway sees only some requests, so it would miss a seek back, and keep a position that is too late |

## The waits

A request describes the time since the previous one, so the record's clock stays at the last request, and waits are entered afterwards. A stall begins when the previous
buffer length had run out. A wait ends at the first request without `su`, less what the playhead has advanced. hls.js sets `bs` for a seek too, so it counts as a stall
only if the buffer could have been empty.

The first version counted three seeks for two with dash.js, which sets `bs` again a few requests after a seek, and missed the first requests of Shaka Player's waits, which have no `bl`.
