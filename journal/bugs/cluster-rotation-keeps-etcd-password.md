# runbooks-4: A key rotation leaves etcd's default password valid

**Found by** an independent model-run test of the runbooks.

**Symptom.** After all three steps, the `keys.json` of a removed server still wrote to etcd as `root`.

**Cause.** The fix of LIM-14 put the password into the file that every node holds, and never changed it, because snapshots
of etcd contain its hash.

**Fix.** Removing the oldest key derives a new password from the next key, and keeps the old one in the file for snapshots.
A head-end that gets in with a previous password replaces it. One whose file is a step behind derives the next password and
uses it, but never sets it back. The first version moved to the next member after each wrong password, and so never
finished beside a dead member; the unit test showed it.

**Cost.** Scripts that use etcd's default password must read it from the current key file. Each wrong password costs etcd
one hash.

**Tests.** `tests/reproductions/runbooks/rotation_keeps_etcd_password.py` failed before the fix.
`EtcdStoreTest.ReplacesAPreviousDefaultPasswordButNoNextOne` runs against a real etcd.
