# playback-6: reports for one stalled group take all gateways out of service behind nginx

**Found by** an independent model-run test of the gateway's fixes.

**Symptom.** With two nodes of one group dead, viewers of healthy groups get 500 for 10 s.

**Cause.** A report that waited for a quorum had no deadline, so nginx's timeout counted it as the gateway's failure, and
repeated it on the next. G17's fix had shortened that timeout to 30 s.

**Fix.** A report, or a request that waits for its playback to open, gets 503 after 25 s. nginx has its default of 60 s
again. The page also keeps at most two periodic reports waiting, since six would take all of the browser's connections;
that had made `test_reports_a_stall_with_its_position` fail on a busy host.

**Cost.** None.

**Tests.** `tests/reproductions/playback/stalled_group_fails_all_gateways.py`.
