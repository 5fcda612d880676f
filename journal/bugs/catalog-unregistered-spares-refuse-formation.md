# Lead: `groups add` answers 409 after a wipe of etcd, although there are enough spares

**Found by** a model-run test of formations, and reproduced in the simulator.

**Symptom.** "Cannot form 1 more groups ... start more nodes", which clients do not retry, in the first seconds after the wipe.

**Cause.** A spare that had yet to register again counted as absent. `nodes replace` made the same mistake.

**Fix.** A lack of spares is `unavailable` while a spare that was heard in the last 4 s has no record, or one has yet to answer its first poll. In a
cluster that has lost etcd before, it is so too for 4 s after a head-end has reached etcd.

**Cost.** A true refusal can come up to 4 s later.

**Test.** `UnregisteredSpareTest` fails without the fix.
