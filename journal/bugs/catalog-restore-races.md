# Two races with a restore of the catalog

**Found by** `test_prepared_copies_get_an_added_track_and_survive_a_loss_of_etcd`, in 3 of 80 runs with eight at once on two cores. It passed 32 runs on idle cores.

| Symptom | Cause | Fix |
|---|---|---|
| A lookup got 503 just after `cluster up` | The command waited for the groups, which admit before the catalog is complete | It also waits until each head-end lists titles |
| A title with two prepared copies had three | Groups are restored one by one. The planner saw the preparation and one copy, and started another | A copy that replaces none waits for a complete catalog. Drains and copies for demand do not wait |

**Test.** `test_restore_does_not_replace_a_prepared_copy_that_it_has_yet_to_find` pauses one group during the restore, and fails without the second fix.
