# `tracks add`, `tracks remove` and `titles convert` exited 0 for a change that no node had stored

**Found by** an independent test of storage, by a model.

**Symptom.** With the title's group down, each command succeeded after 45 s. After a wipe of etcd, the removed track played again, the conversion was undone, or a lookup lacked the added track.

**Cause.** After `unavailable`, the command looked the title up, found its own change in etcd, and reported that the title already had it. A repetition of the command did the same at once, as did `titles convert --all`.

**Fix.** Each of those answers now needs `POST /v1/titles/{name}/confirmation`, which succeeds only once the nodes have the current version and track revision.

**Cost.** One request for a command that changes nothing. `titles convert --all` sends one for each title with tracks whose version is above 1.

**Tests.** `test_repeated_change_of_tracks_fails_until_every_copy_has_stored_it` and `test_repeated_conversion_fails_until_the_nodes_have_stored_it`.
