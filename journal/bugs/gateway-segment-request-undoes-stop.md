# A segment request at one gateway undid a stop at another

**Found by** the history recorder, once in 251,188 checks (seed 711): a client aborted a segment request at one gateway, reported `stopped` at the
other, and the stream counted as playing again.

The record does not show the gateway's steps. My first guess was that the connection had still looked open. Reading the code gave three orders in which a request from before
the stop admits the stream again. Each failed when a test forced it; which one the recorder met is unknown.

| Order | Fix |
|---|---|
| A gateway without the title gets its lease, loads the manifests, and checks the lease again. That check could still restart the stream | Once a download has had a lease, it restarts nothing |
| A waiting request noticed its abort only at its next wakeup, up to 250 ms later. Its renewal meanwhile got 409, looked up the stop's epoch and was repeated | The call reads the abort flags of its requests before each attempt |
| The owner read an active record, and the polls ended the reservation before it decided. That renewal was no restart, so `stopped_epoch` did not apply | A record whose reservation the owner no longer has counts as stopped |

A request that first reaches the nodes after the stop, on a connection that is still open, admits the stream again, as documented. To refuse it by its age, the nodes would have to state the age of each close. That
estimate is late by the notice's delay, so it would also refuse a request that directly follows a stop.

**Tests.** In `GatewayTest`: `ASegmentRequestDoesNotUndoAStop*` and `AnAbortedSegmentRequest*`. `RenewalThatWasReadBeforeAClose` in `stream_transition_test.cc`.
