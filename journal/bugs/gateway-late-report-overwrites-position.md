# G2 (also history 1): a paused gateway overwrites an acknowledged position with an older report

**Found by** independent model-run tests of the gateway and of clients' histories.

**Symptom.** A report of 100 s times out on a paused gateway. The player continues on another, seeks to 20 s and stops. The
first gateway wakes, takes the stream back, and the resume starts at 98 s.

**Cause.** The order of positions was that of their execution: a takeover has a higher resume epoch, which outranked every
earlier write. A report had no identity, and nothing read its abort flag. A second instance had no script: the owner copies
the position that it has read into the takeover's record, and the new sessions store the granted position again. Both
replaced a seek that the other gateway acknowledged between the owner's read and its write.

**Fix.**

- A stream record's position has its own version (`position_version`). A renewal or takeover keeps the version of the position
  that it copies, and the sessions of a takeover give the granted position the lowest one.
- A report may carry `sequence`. Its version is then (the playback's first epoch, sequence) on every gateway, so the nodes'
  merge orders the reports, with no state in a gateway.
- A report without `sequence` is dropped if its connection has ended. The HTTP server now looks for that before it dispatches
  a request, since after a pause the request and the end of the connection are both waiting. Reports that pass are ordered by
  the time before that check, so a thread that is descheduled after it cannot reorder them.
- No request whose connection has ended starts a takeover.

**Rejected.** Returning the last sequence in the takeover's grant, and comparing in the gateway: the grant is read before the
fence, so a later report can be acknowledged in between. Kernel receive timestamps: they need synchronized clocks across gateways.

**Cost.** One more `read` for each HTTP request. About 20 more bytes in a numbered report's log entry. A player that sends a
report without `sequence` and closes its connection at once, or only its output, now loses that report. A node of 0.2.0 would
drop the new field in a merge, so it cannot run beside this version. A session of a takeover no longer confirms a restarted
node's record until the player reports.

**Limit that remains by logic.** A report without `sequence` whose connection is still open has not been given up, so it may
take effect at any time until it is answered.

**Tests.** `tests/reproductions/gateway/paused_gateway_overwrites_position.py`; `tests/integration/gateway/test_gateway_reports.py` (all
three fail on 0.2.0); `StreamRecordTest.CopyInALaterTicketLosesToAPositionThatWasStoredMeanwhile`.
