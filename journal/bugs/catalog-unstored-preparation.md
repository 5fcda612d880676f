# K2 (remainder): A preparation that no node has stored is acknowledged

**Found by** a model-run review of the first fix of K2.

**Symptom.** A title was prepared or released while its groups were down. After a loss of etcd, that command was forgotten.

**Cause.** The route ignored the result of sending the markers. `groups rebalance` likewise ignored whether any node had stored its stamp.

**Fix.** Both succeed only from a state that the witnesses have confirmed. A preparation or release also needs its marker on a write quorum
of one group for each rendition. One group suffices, because a restore reads all groups and takes the latest marker's count. The edit is refused while
a group is unread, since that group's markers would overwrite it.

**Rejected.** Keeping the counts in the stamp would let the command succeed, but every marker request would carry them.

**Cost.** These commands are `unavailable` while the title's groups, or the majority of the witnesses, are down. They may still take effect later.

**Test.** `known/etcd_wipe_drops_unstored_preparation.py`, `UnstoredPreparationTest` and `UnstoredRebalanceTest` fail without the fix.
