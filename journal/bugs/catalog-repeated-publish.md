# catalog 7: A lost publish response makes an ingest publish twice

**Found by** an independent model-run test of the catalog.

**Symptom.** The retry undid another client's acknowledged replacement or deletion.

**Cause.** A repeated publish was recognized only by its replica's record, which is erased soon after the next change.
The client took the resulting error as proof that nothing was published.

**Fix.** The title's record keeps the ids of its last 16 erased ingests, so a repeated publish returns its version. That
list is lost with etcd, so the client also sends `retried_publish` with each later attempt. The head-end aborts the
earlier attempt in the same transaction, and then grants a new one only if no version was published since, or a repair
if the earlier attempt's version is current.

**Cost.** Optional request fields. If another client changes the title while the outcome of a publish cannot be found,
the command exits 1 instead of trying again.

**Test.** `tests/reproductions/catalog/lost_publish_response_undoes_later_changes.py` fails on 0.2.0 and passed with the
fix. `TitleEditsTest.RepeatedPublishHasNoEffectAfterItsReplicaIsErased` and
`RetryAfterAPublishRequestUndoesNoLaterVersion` cover both mechanisms.
