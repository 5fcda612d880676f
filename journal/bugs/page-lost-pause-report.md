# clients-6: the page never repeats a lost `paused` report

**Found by** an independent model-run test of the clients.

**Symptom.** After 2 s without a network at a pause, the reservation ends after a minute, and the unpause can be refused.

**Cause.** A paused page sent no further report.

**Fix.** That of [G13](gateway-page-reports-are-reordered.md): the page repeats its last report until it is answered.

**Cost.** None.

**Tests.** `test_paused_page_repeats_a_failed_report` in `tests/browser/test_player_restarts.py`.
