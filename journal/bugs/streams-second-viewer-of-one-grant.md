# release-record-1 and 4: A second viewer of one grant has its positions and acknowledged seeks dropped

**Found by** an independent model-run test with a record of clients' requests.

**Symptom.** A player crashed after two seeks, and restarted from a repetition of its numbered resume, or from the grant that it held. It sought back and played, but
the next resume started at the first viewer's position. So it did after a repeated `idempotency_key`, if the earlier viewer renewed into the new grant's epoch before the second one started.

**Cause.** Each viewer numbers its reports from 0, and both had one resume epoch, so the nodes took the second's reports for outdated ones.

**Rejected.** A new epoch for the repetition, as for a repeated `idempotency_key`: a delayed attempt of one call would disconnect its viewer, and a reused grant reaches no head-end.

**Fix.** A node that has a later report of the ticket than the subscriber's returns the generation that outranks it. The viewer adopts that, and stores its position again.

**Cost.** An additive field in `Subscribed`. A library of 0.2.0 ignores it.

**Test.** `record/repeated_resume_drops_positions.py` failed before and passes, also with `--same-grant`, and so does `record/slow/renewal_shares_repeated_grant.py`.
