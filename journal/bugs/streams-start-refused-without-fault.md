# Recorder (open): one start got 503 "replica takes no new streams" without a fault

**Found by** a model-run history of clients' requests, once in eight runs of 300 s.

**Symptom.** The start failed with a retryable error.

**Cause.** Not examined. The message comes from an owner whose catalog differs from that of the head-end that chose the
replica.

**Fix.** Not tried yet.

**Cost.** None yet.

**Tests.** None; it has not repeated.
