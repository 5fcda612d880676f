# Open: A gateway's crowd stalls where its prefetch does not apply

**Found by** an independent model-run test of [the prefetch for crowds](delivery-gateway-crowd-stalls.md). The causes are from reading, and no fix was tried.

| Trigger | Result | Cause |
|---|---|---|
| 70 aligned players change rendition at one segment | 35 and 55 stalled, for up to 5.1 s; 42 without the prefetch | Only the current rendition is prefetched. The new one's first unit takes its node 6 s, and the players have 4 s |
| 74 players fill a gateway to 84%, seek, and unpause 5 s later as a node dies | In 5 of 5 runs, up to 21 players or a viewer of another title stalled | Their seeks have charged over a minute of the gateway's spare capacity, which the prefetch waits for |

With three changes of rendition, one or two viewers of another title also stalled in 2 of 5 runs, against 0 of 4 without the prefetch. Eight further runs of each had one such run on both sides, so it is not new. It was not traced.

**Untried designs.** One transfer for all of a gateway's playbacks that need the same unit would remove both. For the second, a start could count toward the reservation instead of the spare capacity.

**A lead.** After a rewind, the units that the previous feed had prefetched are served without advancing the new feed, which can cost one more seek. In one run, 75 players that rewound together kept 3.7 s of slack.
Dropping those copies when the new feed delivers them gave 4.0 s, and was not kept, since no test failed without it.

**Cost.** None, as nothing was changed.

**Tests.** `slow/crowd_quality_change_stalls.py` and `slow/crowd_on_full_gateway_stalls.py` in `tests/reproductions/delivery`, by hand; each takes 70 s.
