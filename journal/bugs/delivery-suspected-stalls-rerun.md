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

**Tried and undone.** The node paced such downlinks from a round trip of 20 ms on, instead of 100 ms. The same seeds then stalled no one, kept 0.64 s of slack, and waited 3.3 s.

But [fast paths with random loss](delivery-quiet-scene-paces-fast-downlink.md), which are more common, lost most of their slack.

**Fix.** Below 100 ms, pacing needs evidence of an overflow: a connection that has lost over 5% of its bytes and 20 kB. The simulated downlinks lose a third, and random loss stays below that.
With each connection's own evidence, all eight overflowed once, and one viewer stalled in two seeds. The viewer therefore repeats the first node's finding to the others.

| Build | Bytes sent for each received, first 14 s and later | Stalled viewers of 300 | Seek wait, p99 |
|---|---|---|---|
| Before | 1.59, 1.62 | 32, 16 | 11 to 14 s |
| Evidence of each connection | 1.50, 1.07 | 1, 0 | 4 s |
| Shared evidence | 1.22, 1.07 | 0, 0, 0, 0 | 3 to 4 s |

The least slack of those four seeds, which include a faulty node, was 0.2 to 0.75 s.

**Cost.** A session that has once lost that much, for whatever cause, is paced like a long path whenever its measured downlink is tight. The first unit of a start or seek still overflows. Two additive fields in the viewer protocol.

**Tests.** `PathPacingTest`. By hand, `scripts/simulate-scenario --scale 1 --queued-downlinks --max-round-trip-ms 100` with that scenario on downlinks of 8 Mbit/s.
