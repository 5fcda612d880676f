# release-record-6: A delayed takeover or renewal restarts a stopped stream

**Found by** an independent model-run test with a record of clients' requests. 0.2.0 has it too.

**Symptom.** A paused head-end ran a gateway's takeover after the playback had stopped. The stream became active, and `max_streams` revoked another viewer.

**Cause.** A renewal has no identity, and admits a stream without a reservation again.

**Rejected.** A request id in the ticket: the next takeover would replace it, and an earlier attempt would then pass.

**Fix.** A renewal restarts a stopped stream only at the resume epoch in its `stopped_epoch`. `StreamApi` sends 0, and after a 409 the epoch from a lookup. A restart raises the
epoch, so neither request can succeed later. The renewal of an active stream is unchanged.

**Cost.** A renewal after the end of a reservation takes three calls instead of one. An optional field in the API; a backend that omits it keeps the old behaviour.

**Tests.** `StreamServiceTest.ADelayedRenewalDoesNotRestartAStoppedStream` forces the order. It replaces `record/slow/delayed_takeover_revokes_other_viewer.py`, which failed before and passes.
