# catalog 4 (remainder): Late formations, removals, rebalances, retirements and deletions

**Found by** a model-run review of the fix of catalog 4.

**Symptom.** A late `groups add` formed a group again after its removal, and a late `nodes retire` retired the node that had
rejoined with an empty disk. A request whose client had given up long before still ran, which included a `DELETE` of a title
without its version.

**Cause.** These routes had no command number. No route of the catalog checked its connection, although the README said so.

**Fix.** They take numbers. The catalog's stamp keeps the number of each removal, of each name's last retirement and of the last
rebalance, so the order survives a loss of etcd. Every command, and a deletion without a version, is dropped if its connection
has closed. While that is open, the client is still waiting, so the request is concurrent with the others and any order is right.
[The audit](../repeated-catalog-requests.md) lists every request.

**Rejected.** A node id as the precondition of a retirement: the CLI has none for a name that the status does not list yet.

**Cost.** One more request and etcd write for each of these commands. Additive fields in the stamp. A client that closes its
sending side before the response gets `unavailable`.

**Test.** `LateCommandTest` and `AbortedRequestTest` fail without the fix; the first only because the parameter is refused.
