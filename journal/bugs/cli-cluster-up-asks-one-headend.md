# Test failure: `cluster up` returned before every head-end knew its new groups

**Found by** a run of the test suite.

**Symptom.** `test_parallel_ingests_are_spread_evenly_and_listed_in_pages` got 5, 4 and 3 titles once. 48 repetitions
passed.

**Cause.** `cluster up` asked one head-end. In 34 of 40 starts with three, another still took a new group for unavailable,
and so placed no title there. A first guess, that an ingest's estimate differs from its stored size, was wrong.

**Fix.** After forming groups, it waits for every head-end.

**Cost.** Up to about a second for each new cluster.

**Tests.** `test_every_headend_knows_the_new_groups_when_the_cluster_is_ready`.

**Later.** An independent model-run test of the runbooks found the same on an existing directory, where the first fix did not apply. Every start
now asks each head-end. `tests/reproductions/runbooks/slow/cluster_up_returns_before_headends_are_ready.py`, which restarts a cluster 20 times, passed with that.
