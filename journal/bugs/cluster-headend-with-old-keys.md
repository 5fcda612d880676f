# runbooks-2 and runbooks-3: A head-end that has missed a key rotation keeps its groups and its clients

**Found by** an independent model-run test of the runbooks.

**Symptom.** A running owner with only the old key made its group answer every admission with 401. A head-end that was down
during the rotation returned as healthy, and a gateway that used it failed 20 of 20 starts. It also accepted tokens of the
removed key.

**Cause.** Liveness came from heartbeats in etcd, whose password is not a key. A 401 is final for clients, so they never
tried another head-end. The first case was a regression: since nodes with other keys count as suspected, the outdated owner
took all of its nodes for faulty.

**Fix.** A head-end compares itself with the nodes. If more of them refuse its token, or report other keys, than agree, it
marks its heartbeat, so that the others take its groups, and answers every route and `/healthz` with 503. Comparing
head-ends with each other was rejected: one that received step 2 before the nodes received step 1 would have stopped all
others. Answering 503 for every unknown key id was rejected too, since an invalid token must get 401.

**Regression (formation-1),** found by a model-run test of this fix. Spares voted too, so enough spares with an old file stopped
healthy groups. Only slot holders vote now. A head-end also stands down only while another one is accepted, since the groups
that have the right keys would otherwise stop with the rest.

**Cost.** A misconfigured head-end still answers 401 for up to about 2 s after its start, until nodes have answered it.

**Tests.** `runbooks/running_owner_with_old_keys_stops_its_group.py` and
`runbooks/headend_with_old_keys_fails_playbacks.py` in `tests/reproductions` failed before the fix. The first lost a log
line that read the outdated head-end's status.
`formation/spares_with_old_keys_stop_healthy_groups.py` shows the regression.
