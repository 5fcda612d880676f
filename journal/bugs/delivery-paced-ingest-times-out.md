# continuity-3: a paced ingest with many jobs exceeds its own timeouts

**Found by** an independent model-run test of the pacing of uploads.

**Symptom.** 13 jobs into a full group of three with links of 10 Mbit/s save nothing in 540 s. 0.2.0 saves all in 110 s,
but unpaced uploads stall viewers, which is worse, so the pacing stays.

**Cause.** All jobs share one connection to a node, and each queues 40 MiB. At the paced rate that exceeds the request's
300 s, and the keepalives behind it exceed the upload's 60 s. By calculation, it takes jobs x 40 MiB / (group size - 1)
above 60 s of the link's rate: 4 jobs and three nodes at 11 Mbit/s, or 64 jobs and eight nodes at 50 Mbit/s.

A single job on a client link below about 1.5 Mbit/s failed in the same way, also in 0.2.0.

**Fix.** Both timeouts count from progress. An RPC's timeout restarts when an earlier request with a payload on its
connection succeeds, and a node expires no upload while pieces of any upload arrive. Keepalives are notifications, which
a congested connection drops. One window for all jobs was rejected: it bounds the queue of one process, but several
processes share a node's rate, and no fixed window suits every link.

**Cost.** While other uploads run, an abandoned one keeps its partial file until its tombstone arrives, which takes
`catalog.ingest_timeout_s`.

**Tests.** `SlowIngestTest` uses the simulated clock, and failed in all three cases before the fix.
`tests/reproductions/continuity/slow/paced_ingest_times_out.py` takes minutes, so it runs only by hand.
