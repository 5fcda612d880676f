# procedures-6: A key rotation with the CLI of 0.2.0 locks the head-ends out of etcd

**Found by** an independent model-run test of the upgrade. It is a regression of the default password.

**Symptom.** After `keys remove 1`, every head-end got "authentication failed" from etcd for good.

**Cause.** That CLI writes a key file without the current and previous passwords, and a head-end forgot the one that had just worked.

**Fix.** A running head-end keeps the passwords of its earlier key files, and uses them to set the new one.

**What remains.** A head-end that starts with such a file lacks them. That matters if none was running during that step, or for an earlier snapshot
of etcd; a wipe of etcd then restores service. The upgrade therefore includes the CLI that edits the keys.

**Cost.** None.

**Test.** `EtcdStoreTest.ReplacesADefaultPasswordThatTheKeyFileNoLongerLists` replaces the tester's script, which needs the programs of 0.2.0.

**Removed in 0.4**, with its test, because it served only the CLI of 0.2.0. The upgrade steps require the new CLI for key commands.
