# K6: A head-end that is cut off admits viewers to a deleted or replaced version

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** A viewer that started after the acknowledged deletion got the whole film.

**Cause.** The acknowledgement ignored a failed refresh of another head-end.

**Fix.** It requires the refresh of the owner of each group with a withdrawn replica, since only owners admit. An owner
that cannot read etcd loses its groups, and the client's retry then succeeds.

**Cost.** Availability: a replacement or deletion gets `unavailable` until the takeover, which takes about 2 s for a
dead owner and 8 s for one without etcd.

**Test.** `tests/reproductions/known/isolated_headend_admits_to_deleted_title.py` fails on 0.2.0 and passed with the
fix.
