# LIM-14: The example configuration leaves etcd open to anyone

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** An anonymous `etcdctl del` erased the catalog.

**Cause.** `etcd.password` was empty by default.

**Fix.** `keys generate` puts a random password in `keys.json`, and it is the default of `etcd.password`.

**Rejected.** A password derived from a signing key would change with each rotation and lock the head-ends out of older
snapshots. Refusing to start would stop clusters that rely on client certificates.

**Cost.** One optional field in the key file. Earlier key files got [a later fix](catalog-etcd-open-with-old-keys.md).

**Test.** `tests/reproductions/known/example_configuration_leaves_etcd_open.py` fails on 0.2.0 and passed with the fix.
