# A premiere in a degraded cluster

With a node dead in every group, 0.1.0 made no copy, because it published a replica only with all of its pieces.

## Copies without one slot

The healthy slots now write their shares, and the faulty one rebuilds its own from the commit marker. A flag in the catalog could have
marked such a copy as incomplete, but it would have to survive a loss of etcd. Instead the owner asks every slot of the successor
before it erases a replica. The cost is that a complete successor does not count either while its group is degraded.

A mirror parity was the XOR of a prefix of its stripe, which may include the dead slot. Each layer cuts one segment of the lower layers in
two, so either part and a local parity give it. For all six layers of a group of eight, that is 9 to 11 transfers instead of 21 (computed).

| `premiere_six_groups.json`, before admission by forecast | Mean viewers of 1,900 | Stalled |
|---|---|---|
| Simulated, without these copies | 713 | 0 |
| Simulated, seeds 33 to 35 | 1,900 each | 0, 64, 0 |
| Simulated on a later build, seeds 33 to 37 | 1,900 each | 0, 0, 0, 1, 0 |
| Real processes with TLS, one run | 1,899.9 | 0, with a least slack of 2.4 s and no refusal |

All five copies were planned within 11 s, while the source was below 40% of its capacity, so the transfer itself needed no change.
A source that is full before the crowd arrives was not measured.

## Preparing a title

Adding the announced audience to the demand was considered first. The demand policy stays within the budget until viewers are refused, and
cannot say whether an audience fits. A separate greedy step takes the copy or layer with the most viewers per byte, and the same
function answers the API on any head-end.

Its two margins are estimates, not measurements: 85% of a group's capacity, for a crowd's uneven load on the links, and one standard
deviation of the stripes' bitrates, for a crowd that passes through the largest scenes together. They have not been compared with
admission by forecast.

## At full size

In `premiere_full_size.json` with TLS, the preparation took 9 s, with the nodes' data in memory. All 12,000 viewers played by the end of their 60 s of arrivals, with a node dead in every
group, and none stalled in 10 minutes; the least slack was 3.6 s. The film took 11.5 times its size.

## A paused node now has something to catch up

`evening_peak.json` reported a slowest rebuild of 125 and 149 Mbit/s, against a bound of 200, although its spares received about 900. Layers and copies now complete without a
paused node, which recreates them when it wakes: 13 to 58 MB in the second run. The rebuild metrics counted that, and so short a job measures waits, not a rate.
They now count only a slot that needs its rebuild, and a catch-up has its own counter. That changes the figure, not the speed, and no scenario bounds a catch-up's rate.
