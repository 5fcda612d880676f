# deployment 3: A head-end without etcd made a dead node look `active`

**Found by.** An independent model-run test of a deployed cluster.

**Symptom.** The new owner listed a killed node as `active`, and granted the maintenance of a second one.

**Cause.** A relayed report erased the deposed owner's only evidence of the later term. Both head-ends then relayed each
other's reports as new ones.

**Fix.** Every report names its node's term, which ends the ownership of a head-end with an older one. Only direct
reports are relayed, an owner ignores relayed reports of its own term, and none replaces a recent direct one.

**Cost.** One new field in the node's report.

**Tests.** `tests/reproductions/deployment/slow/isolated_headend_keeps_dead_node_active.py` fails on 0.2.0 and passed with
the fix. That script depends on timer phases and takes 165 s; `DeposedOwnerTest` steps through ten phases on the
simulated clock; all ten fail on 0.2.0.
