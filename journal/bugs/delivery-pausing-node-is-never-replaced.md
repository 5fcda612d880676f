# K40: Some faulty nodes are never suspected or replaced

**Found by** early fault scenarios: pauses of 0.45 s in every 0.7 s, or a link at half the needed rate. An independent model-run test of the core added a lead: a healthy node
lagged with "a backlog of 0.0 s at 100%" after two pauses or during an ingest.

**Cause.** Such pauses are too short for a suspicion, and the node catches up between them. A pause during a throughput probe counted as time without throughput.

**Fix.** Each node measures how late its heartbeat timer is, and lags while pauses take a quarter of the time and most peers have none. A pause restarts a probe's measurement, and the log
names failed probes as the reason. The slow link needed no change: the present detector sees its backlog.

**Cost.** One field in the heartbeat.

**Tests.** `LaggingNodeTest` has both faults, and passes 40 of 40 seeds; `LagDetectorTest` covers peers that pause too. In one real run with 300 viewers, an ingest and five pauses of 1 s, two of them 1.1 s
apart, no node lagged and no viewer stalled. The lead was not reproduced before the change.
