# K3: A torn write lists an unacknowledged title with only some renditions

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** After a power loss and a loss of etcd, one of two renditions could not be exported.

**Cause.** Each marker was a record of its own.

**Fix.** The markers of one write count only if its last one is intact.

**Cost.** One additive field in `markers.log`; earlier files read as before.

**Test.** `tests/reproductions/known/torn_markers_list_incomplete_title.py` fails on 0.2.0 and passed with the fix.
`MarkerLogTest.TheMarkersOfOneWriteSurviveTogetherOrNotAtAll` cuts the power at random times.
