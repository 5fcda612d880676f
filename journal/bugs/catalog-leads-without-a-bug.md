# Leads that showed no bug

**Found by** model-run tests and reviews, as leads.

**`verify` skips retiring replicas.** It reads those of a title's current version, except a damaged one that has a successor. A deleted or replaced version is no title that it could name.
By reading, the periodic scrub covers those replicas until their tombstone, and every read is verified. The runbook said "all data", and now says "all titles".

**etcd grows while a group of three or four is degraded.** With one of three nodes dead and 200 streams that each reported once a second, etcd had one key of 117 bytes for each
stream. Its file grew to 7.4 MB in 210 s, and only to 7.6 MB in another 180 s, because the head-ends compact its history. A group keeps at most 100,000 hints.

**Cost.** None, as nothing was changed.
