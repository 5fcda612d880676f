# claims-4: A replacement makes a title unreadable if only the replaced node has its manifest

**Found by** an independent model-run test of the storage fixes.

**Symptom.** In a group of three with two corrupt copies of a manifest, `nodes replace` of the third node left the title
unreadable, although that node kept running with its disk.

**Cause.** A rebuild read pieces from former holders, but manifests only from peers and other replicas.

**Fix.** A former holder serves the manifest of its old slot, and a node asks it after its peers. The copy is checked
against the commit marker's SHA-256.

**Cost.** One new RPC.

**Tests.** `tests/reproductions/claims/former_holder_manifest_is_not_used.py` failed before the fix.
