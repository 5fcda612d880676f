# deployment 4: With the documented Prometheus configuration, `StripecastViewersStalling` never fires

**Found by** an independent model-run test of deployments.

**Symptom.** No alert with every viewer stalled.

**Cause.** With the default scrape interval, `increase(...[1m])` is empty, which emptied the whole sum.

**Fix.** That term defaults to 0, the rule group sets its own evaluation interval, and the documented configuration
scrapes every 5 s. The 10 s for which the condition must hold are part of the
expression.

**Failed attempt.** With `for: 10s` and a scrape every 10 s, the alert was pending on a node's counter before the
head-end's gauge had been scraped, which the reproduction reported as a setup failure.

**Cost.** None.

**Test.** `tests/reproductions/deployment/stall_alert_never_fires.py` fails on 0.2.0 and passed with the fix.
