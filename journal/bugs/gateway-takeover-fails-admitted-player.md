# A takeover failed the requests of an admitted player

**Found by** the scenarios with HTTP players that move between two live gateways.

| Symptom | Cause | Fix |
|---|---|---|
| 2 playbacks in `proxy_faults.json`, and about 580 in an overloaded `mixed_evening_peak.json`, ended with 409, "the stream has another ticket" | Another gateway fenced a takeover whose sessions were still opening. Requests that already had their sessions started again; those that waited for them got the internal error | They start again too, within their original 25 s, unless they were aborted. A takeover without a waiting player no longer renews its ticket |
| 6 resumes in `direct_faults.json` were two units early | A gateway that was too full for a takeover refused every report but `stopped` | A report takes the stream over without the gateway's link. The first request for a file then reserves that, or gets 503 |

**A wrong guess.** I first exempted reports from `max_playbacks_per_url` too. A test showed that one URL could then hold any number of reservations in the cluster.

**Cost.** A full gateway holds node connections for the playbacks that only report to it.

**Tests.** `PlaybackTest.ARequestWaitsThroughTakeovers*` and `test_gateway_with_a_full_link_stores_reports`. The scenarios were not run again.
