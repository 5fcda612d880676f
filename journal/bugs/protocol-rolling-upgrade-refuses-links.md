# accounts-2: in a rolling upgrade from 0.2.0, no link opens until the nodes are upgraded

**Found by** an independent model-run test of the fixes of revocations.

**Symptom.** A new head-end beside nodes of 0.2.0 answers every link with 503, and tells the operator to replace a node.

**Cause.** The fixes changed what nodes must answer and merge, and the quorum of positions, while the protocol's version
still said that both versions may run together.

**Fix.** RPC has version 3, so old and new servers refuse each other with an error that names both versions. Viewers keep
version 2. The changelog has the steps.

**Cost.** The upgrade from 0.2.0 stops the cluster once.

**Tests.** `src/rpc/protocol_version_test.cc`.
