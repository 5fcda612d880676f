# The revocation of a lost title's streams was only in etcd

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `titles revoke-streams` succeeded for a title of an abandoned group. After a wipe of etcd and a `restore`, its streams resumed.

**Cause.** A title without a current version has no replica whose markers could store its rights, and the stamp stores only windows.

**Fix.** The command waits until `RightsCopier` has stored the rights in a tombstone, and fails if no group can.

**Test.** `test_the_revocation_of_a_lost_title_survives_a_loss_of_etcd`.
