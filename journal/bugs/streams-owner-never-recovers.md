# streams 9: With 30 days of positions, a full group never recovers from a change of owner

**Found by** an independent model-run test of streams and accounts.

**Symptom.** Resumes got 503 without end, and the nodes used all their CPU time.

**Cause.** Recovery made each node decode about 900 bucket files in one request, which timed out and was repeated from
the start.

**Fix.** The request for reserved records reads only memory. An owner has at most 256 ids in flight, in batches of 64,
and a repeated recovery skips the streams that it has. A read decodes only the requested records of a file.

**Cost.** With a silent node, each batch waits 40 ms for it, which limits a group to 6,400 reads a second.

**Test.** `tests/reproductions/streams/owner_never_recovers_with_full_archive.py` fails on 0.2.0 and passed with the
fix.

**Other operations.** With 0.9 GB of positions, eight nodes and the client on four shared cores, one run: a revocation
on nodes that had just started took 4.1 s, and the positions of an account with 1,000 streams 0.8 s. 2,000 keyed
admissions got no `unavailable`, only refusals that were retried. 2,000 lookups took 1.5 s, 2,000 resumes 2.1 s, 500
lists 2.1 s and 200 revocations 0.9 s. The first resume came 6 s after a power loss of two hours, since a catch-up now
skips the files without newer records.
