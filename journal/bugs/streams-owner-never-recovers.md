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
