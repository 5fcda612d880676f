# LIM-14 (remainder): A key file of 0.2.0 leaves etcd open, and a default password locks out other clusters

**Found by** a model-run review of the first fix.

**Symptom.** An upgraded cluster only logged a warning. A new cluster on a shared etcd enabled authentication with a password that
no other user of that etcd knew.

**Cause.** Only `keys generate` made a password, and a head-end took every etcd for its own.

**Fix.** Without `etcd_password`, the password is derived from the oldest key. Every command that edits the file writes it there, so
a rotation does not change it, which was the reason for rejecting a derived one before. With a default password, a head-end neither
enables authentication on nor uses an etcd that has keys outside its cluster's prefix, and names the remedy.

**Cost.** Three upgrade steps. All head-ends need the same key file when they are upgraded. Clusters that share an open etcd must set one
`etcd.password`. A cluster whose client certificates for etcd have a common name must set `etcd.user = ""`, or get new ones.

**Test.** `KeyRingTest.AFileWithoutAPasswordForEtcdHasOneThatARotationReplaces` fails without the fix.
`OpenEtcdTest` runs the check against a real etcd; it does not compile without the fix.
