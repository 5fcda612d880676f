# continuity-3 (open): a paced ingest with many jobs exceeds its own timeouts

**Found by** an independent model-run test of the pacing of uploads.

**Symptom.** 13 jobs into a full group of three with links of 10 Mbit/s save nothing in 540 s. 0.2.0 saves all in 110 s,
but unpaced uploads stall viewers, which is worse, so the pacing stays.

**Cause.** All jobs share one connection to a node, and each queues 40 MiB. At the paced rate that exceeds the request's
300 s, and the keepalives behind it exceed the upload's 60 s. By calculation, it takes jobs x 40 MiB / (group size - 1)
above 60 s of the link's rate: 4 jobs and three nodes at 11 Mbit/s, or 64 jobs and eight nodes at 50 Mbit/s.

**Fix.** Not tried yet. Both timeouts should count from the connection's last progress, and the jobs should share one
window.

**Cost.** None yet.

**Tests.** `tests/reproductions/continuity/slow/paced_ingest_times_out.py` takes 560 s, so the suite does not run it.
