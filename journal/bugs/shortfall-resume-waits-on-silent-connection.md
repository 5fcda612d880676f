# Resumes wait 12.9 s beside two healthy head-ends

**Found by** a run of `control_plane_limits.json` on 0.2.0, with the owner's link throttled for 8 s. A later run had a request that waited 6.8 s, until 4.4 s after the throttle.

**Cause,** by reading; no packets were captured. A client leaves a call on its head-end for as long as that answers health probes, which use another connection. After losses, TCP doubles its timeout, so the call's own
connection can stay silent long after the link has recovered. Six timeouts from 0.2 s add up to 12.6 s.

**Fix.** A resume, and the lookup that it may need, is repeated on the next head-end after 2 s without a response, then after 4 and 8 s. The first response counts. A repeated resume gets the same grant.
Admissions are not repeated, because one without an idempotency key would take a second reservation; a new viewer can still wait like that.

**Cost.** A head-end that needs more than 2 s gets a resume up to four times.

**Test.** `HeadendClientTest.RepeatsAnUnansweredResumeOnAnotherHeadendAndAcceptsEitherResponse`.
It was seen to fail without the resume's timeout.
