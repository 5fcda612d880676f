# deployment 1: Clients stay on a head-end that cannot reach etcd

**Found by** an independent model-run test of deployments.

**Symptom.** Starts and commands failed after 15 s although two head-ends were healthy.

**Cause.** A call waited for a whole read of etcd, which took up to 20 s, and a client kept its head-end after a
timeout.

**Fix.** Calls that wait for a catalog operation fail with `unavailable` once it has taken 3 s, so clients move on. A
client also moves on after a timeout.

**Cost.** A lookup gets `unavailable` instead of waiting while a head-end loads a very large catalog.

**Test.** `tests/reproductions/deployment/clients_stay_on_headend_without_etcd.py` fails on 0.2.0 and passed with the
fix.
