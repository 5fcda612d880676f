# Two slow links stall more viewers than the same slowdown of all links

**Found by** an independent model-run test of recorded histories. With two of four links at 55%, 28 to 48 of about 100 viewers stalled; with all four, none. 0.2.0 does the same.

**Cause.** A node lagged if most peers were healthy. The reconstructions for its slot then overloaded the other slow link. The first node passed its probe, the second one lagged, and they took turns.

**Fix.** Beside a slow peer, a node lags only if it sends less than a third of what most peers send. A much slower node is still excluded.

| Simulated, stalled viewers with seed 7 | Before | A limit of 0.6 | A third |
|---|---|---|---|
| Two of four links at 55% | 15 | 0 | 0 |
| Two of four at 40%; 55 stall with all four | 60 | 49 | 14 |
| Two of eight at 55% | 26 | 0 | 0 |
| Three of eight at 40% | 127 | 123 | 96 |

**Not kept:** remembering a slow peer for 20 s, which gained nothing. A node that became slow just after another had recovered then left 0.7 to 1.0 s of slack instead of 1.5 to 2.2.

**Cost.** While two nodes are moderately slow, neither gets a spare. A node that slows down within a few seconds of another's recovery lags that much later.

**Tests.** `LagDetectorTest.BesideOneSlowPeerOnlyAMuchSlowerNodeLags`, and by hand `delivery/slow/two_slow_links_stall_more_than_all.py`, which then stalled none of 101 viewers.
