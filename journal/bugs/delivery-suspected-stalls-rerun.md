# K30, K39: Suspected stalls beside slow or congested viewers

**Found by** earlier simulated and real runs, which had not been repeated since the viewer's redesign. The recorded cases do not repeat.

| Case | Runs | Stalled viewers | Least slack |
|---|---|---|---|
| K30: `downlink_6_mbit.json` with 300 viewers, links of 200 Mbit/s and a seek a minute | 4 simulated seeds | 0 | 0.67 s |
| K30: 105 viewers on 8 Mbit/s, `--queued-downlinks --max-round-trip-ms 100` | 2 simulated seeds | 0 | 0.48 s |
| K39: `intermittent_congestion_and_partition.json` | 1 real run with TLS, 1 simulated | 0 | 1.49 s |

Duplicate traffic in the real run of K39 was 1.6% of the played bytes.

**K30 repeats in a full group.** With 300 viewers on those queued downlinks, 27 and 40 stalled in two seeds, and seeks waited 13 to 15 s at the 99th percentile.

**Cause.** As for [long paths](delivery-long-round-trip-stalls-playback.md), each transfer overflowed the viewer's queue. The retransmissions take link time that admission has not reserved.

**Tried and undone; K30 is open.** The node paced such downlinks from a round trip of 20 ms on, instead of 100 ms. The same seeds then stalled no one, kept 0.64 s of slack, and waited 3.3 s.

But [fast paths with random loss](delivery-quiet-scene-paces-fast-downlink.md), which are more common, lost most of their slack.

**Test.** `scripts/simulate-scenario --scale 1 --queued-downlinks --max-round-trip-ms 100` with that scenario, by hand.
