# A request whose client had left displaced the real viewer

**Symptoms.** An account with one viewer had it revoked, or its positions listed another stream, after each of these:

- A paused head-end ran an admission or a resume whose client had timed out.
- A gateway kept retrying a resume, or a takeover that restarted a stopped stream, after its player had closed the connection.
- A delayed attempt of an admission ran while the group of its sibling was unavailable. The check ignored that its search for the sibling was incomplete. This was found by
  reading, and then reproduced.

**Cause.** A grant counted as a start. Each earlier fix had identified one more kind of unwanted grant: by `admission_id`, `age_ms`, `viewer_epoch` or `stopped_epoch`. No field
of a request can say that its client has left since.

## A start counts once it is used

A node stores `used_epoch` when it accepts a subscription. A stream is in use if that epoch is at least its viewer's, and later than its last release. The limit counts only such streams,
and the positions rank a stream by its latest start that was used. The check no longer looks for siblings.

| Option | Why not |
|---|---|
| Count the first position report | A modified viewer could fetch media and never report, and so escape the limit. A gateway's sessions also report by themselves after 10 s |
| Count a grant that was written to an open connection | A delayed packet or a proxy keeps the connection open |
| Let unused grants displace each other | That keeps more of the old behavior, but after an outage the abandoned request and the real one complete together, before either is used |
| For a gateway, count the player's first segment | Three resumes through a limited URL would all stay valid until they fetch. At the first segment only two of eight nodes have the mark, so a listing just after it could miss it |
| Have the owner's polls start the check | They miss a short connection. The check instead repeats every 200 ms while an account is over its limit with an unused stream, which ends with that reservation |

**A wrong guess.** I first counted a stream until its next release. The history recorder then found a takeover that read the record just before a `stopped` report's close, and so fenced that close.
Its player had left, but the stream had never been released, and displaced a paused viewer. The limit now counts a stream only if its *latest* ticket was used. The weaker condition still selects whose
limit applies, so that a takeover in progress does not expose an older stream's lower limit. Such a stream is listed as active for 30 s. A paused one can stay unused for 30 minutes, so the
repetitions of a check have a deadline; that stream continues only with another grant, which starts a check.

**Two more finds of the recorder.** A gateway that had loaded the title answered a start before any node had the mark, so a listing 100 ms later had the older stream. For an account, it now waits for a
write quorum, which costs that start its deferred connections and one sync. And a gateway's renewal outlived the report for which it was sent, got 409 after the stop, looked the epoch up and restarted
the stream. A gateway's renewal now never restarts a stream, also not one with a stopping ticket; only a takeover does, which ends with its player's request.

**Left.** A player's request that reaches a gateway late, on a connection that still looks open until the answer, counts.

## Aborted calls end

A gateway's call to a head-end now ends within 100 ms of its players' abort, and a grant that still arrives is not used. A call that ends closes the connections of all its attempts,
and a head-end drops an admission, resume or renewal whose connection has ended, so a paused one evicts nobody. A resume carries `age_ms` too.

## Two checks revoked different streams

A check prefers a finished download to the oldest stream, so a download that finished between two overlapping checks cost two viewers. One head-end for each account would still overlap with
its successor after a pause. Freezing each stream's state for one start fails when the two checks see different latest starts. A token that the last reader overwrites fails when the
checks read two streams in opposite orders. So each check takes a ballot from the start clock and stores it in every stream that it reads, and a stream refuses the revocation of a lower ballot.
That costs one write for each stream of an account that is over its limit. A revocation whose write fails on some nodes can still surface after the later check's read.

**Tests.** In `AccountTest`: `AnAdmissionOrResumeDisplaces*`, `ARestartDisplaces*`, `ATakeoverThatHasFencedAClose*`, `ADelayedAttemptRevokesNoViewerWhile*` and `OverlappingChecks*`. Also
`StreamServiceTest.APausedHeadendDropsTheResumeOfAnAbortedCall` and `PlaybackTest.ATakeoverEndsOnceEveryWaitingRequestIsAborted`.
