# K5 (remainder): Listings omit a title after a snapshot is restored while its group is down

**Found by** a model-run review of the fix of K5.

**Symptom.** The title had been saved while the witnesses had no quorum. Listings omitted it, and lookups answered 404.

**Cause.** The nodes that had stored the stamp of a first version did not have to overlap those that a starting head-end asks.

**Fix.** A first version is acknowledged only if half of the witnesses have its stamp. A head-end lists titles, or reports an unknown
name as absent, only after more than half have answered it once. `titles --damaged` answers in any case, because the runbook for
a lost group needs it, and says when it may be incomplete.

**Rejected.** Requiring an answer of every group would stop listings in any cluster that restarts with one lost group.

**Cost.** Availability. With exactly half of the witnesses since its start, as when the second of two groups is down altogether,
a head-end answers those requests with `unavailable`. With fewer than half, as when two of three groups are down, it saves no new name.

**Test.** `UnwitnessedTitleTest`; its first case fails without the fix.
