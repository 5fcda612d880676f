# K30, K39: Suspected stalls beside slow or congested viewers

**Found by** earlier simulated and real runs, which had not been repeated since the viewer's redesign. Neither repeats.

| Case | Runs | Stalled viewers | Least slack |
|---|---|---|---|
| K30: `downlink_6_mbit.json` with 300 viewers, links of 200 Mbit/s and a seek a minute | 4 simulated seeds | 0 | 0.67 s |
| K30: 105 viewers on 8 Mbit/s, `--queued-downlinks --max-round-trip-ms 100` | 2 simulated seeds | 0 | 0.48 s |
| K39: `intermittent_congestion_and_partition.json` | 1 real run with TLS, 1 simulated | 0 | 1.49 s |

Duplicate traffic in the real run of K39 was 1.6% of the played bytes.
