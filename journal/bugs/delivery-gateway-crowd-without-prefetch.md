# Open: A gateway's crowd stalls where its prefetch does not apply

**Found by** an independent model-run test of [the prefetch for crowds](delivery-gateway-crowd-stalls.md).

| Trigger | Result | Cause |
|---|---|---|
| 70 aligned players change rendition at one segment | 35 and 55 stalled, for up to 5.1 s; 42 without the prefetch | Only the current rendition is prefetched. The new one's first unit takes its node 6 s, and the players have 4 s |
| 74 players fill a gateway to 84%, seek, and unpause 5 s later as a node dies | In 5 of 5 runs, up to 21 players or a viewer of another title stalled | Their seeks have charged over a minute of the gateway's spare capacity, which the prefetch waits for |

The first also [stalled viewers of other titles](shortfall-quality-change-stalls-other-titles.md), which is fixed unless they share a nearly full gateway with the crowd.

**Failed attempts,** for the second. Both gave the crowd a lead without spare capacity. They were simulated with 59 players, and four of another title, on a gateway whose link really has its `link_mbit`, which the script's has not.
Each cell has the stalled players of the crowd and the least slack of the other four, with slot 3 dead and with slot 6 dead.

| | Unpause 5 s after a start | Unpause at once after a seek |
|---|---|---|
| Unchanged | 19, -9.0 s; 10, -3.3 s | 0, -0.2 s; 0, 0.6 s |
| A lead of 6 s at once | 0, -0.3 s; 0, -0.3 s | 9, -8.7 s; 36, -5.6 s |
| A lead that grows at the reserved rate while the clock is paused | 6, -3.9 s; 7, -3.5 s | 13, -8.9 s; 21, -6.4 s |

The first removes the reported case, but both break one that works. The spare capacity is really spent, so a prefetch takes the link from units that are due, those of other titles included.
With that link, a common start or seek alone also stalls the gateway's players if each plays as soon as its buffer is full: 43 and 33 of the 59, without a fault.

For the first, requesting the new rendition's first three units at once, with or without a prefetch, stalled as many players. None can precede the first unit.

**Untried.** One transfer for all of a gateway's playbacks that need the same unit would remove both. It would share units between threads, and replace the schedule that each playback gives the nodes.

**A lead.** After a rewind, the units that the previous feed had prefetched are served without advancing the new feed, which can cost one more seek. In one run, 75 players that rewound together kept 3.7 s of slack.
Dropping those copies when the new feed delivers them gave 4.0 s, and was not kept, since no test failed without it.

**Tests.** `GatewayCrowdTest.ExpectedFailure*` run the gateway's fetching in the simulator. `slow/crowd_quality_change_stalls.py` and `slow/crowd_on_full_gateway_stalls.py` in `tests/reproductions/delivery` run by hand; each takes 70 s.
