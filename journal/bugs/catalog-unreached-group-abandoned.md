# L3 (remainder): A healthy group that no head-end reaches is abandoned

**Found by** a model-run review of the first two fixes of L3.

**Symptom.** With the head-ends' connections to all nodes of a group blocked, the abandonment destroyed its titles.

**Cause.** Only answers to a head-end counted as signs of life. After a loss of etcd, a group that had not been adopted
was not checked at all.

**Fix.** A node can now say whether it hears all of its group but one. It does so in each registration, which it repeats
every 2 s while no head-end polls it, and to `groups abandon`, which asks the nodes from the operator's machine and passes
the answers on. Either refuses the request. A probe older than 6 s, as after a pause of the head-end, is not acted on.

**Rejected.** Requiring refused connections rather than timeouts: a destroyed machine times out too.

**Cost.** An abandonment is retried until 4 s after the last answer of a group that has stopped altogether, and the CLI
waits up to 2 s for silent nodes. One new RPC, and one optional field of the request.

**Later.** A model-run test of this fix found that a running node with a failed disk made that wait endless, and that two unreadable disks
under running processes counted as readable, as in 0.2.0. Neither is evidence of life now. Its scripts are in `tests/reproductions/formation`.

**Probes through other nodes.** A group that only other nodes could reach still looked lost. Each head-end now has every spare and
every node of another group that it reaches ask the group's nodes, and one answer that the group is readable refuses the request.
That costs one RPC to each node and up to 2.5 s for each abandonment.

**What remains.** A group that exchanges no packet with any other server or with the client sends them the same zero bytes as
a destroyed one, so no rule on their side can tell the two apart. `known/totally_isolated_group_is_abandoned.py` shows it.

**After a loss of etcd,** no server had the addresses for those probes. Each group's entry in the stamp now has three, which its owner
rewrites when fewer than two are current. That costs about 60 bytes for each group, and one write for each group after the upgrade.

**Nothing is erased.** The returning nodes became spares, and the next failure in any group gave one a slot, which erased its files. If at most
one slot answers, the group's final configuration now says so and names the nodes that did answer. Any other former node with files is `orphaned`
and no spare until its `data_directory` is emptied, and the command warns. The node stores that configuration, so a loss of etcd changes nothing.
The cost is that manual step, also for a group that was only switched off. The titles still leave the catalog.

**Rejected: leaving those nodes in their slots,** from which a second cluster could export the titles. They would serve streams that no revocation
reaches, and the second cluster's later epoch would make the first discard its catalog if they met again.

**Rejected, by design only: undoing the abandonment when the group returns.** Its nodes keep their files, but those
are of use only if the catalog takes the group back. Meanwhile the cluster has answered 404 to deletions of its titles and to revocations of its streams, and has
acknowledged revocations of accounts without it. A return would bring back those titles and streams, and undo an acknowledged removal.

**Export from the former nodes.** `titles --orphaned` and `export --orphaned` read their markers and files, and `ingest` saves the result as a new version, so nothing that
was acknowledged is undone. The client uses the three requests with which a slot's new holder reads from its former one, now open to an `admin` token, and reconstructs from parity itself.
Two other designs were rejected. Reading the data directories offline needs all disks on one machine. Reconstructing on the nodes needs their chains, which need a group's configuration and slots.
`tests/integration/catalog/test_orphaned_titles.py` follows the runbook, with a corrupt node, a dead one and two dead ones.

**Test.** `tests/reproductions/commands/unreached_group_is_abandoned.py`, `known/isolated_group_is_abandoned.py`, `known/isolated_group_is_abandoned_after_wipe.py`, `UnreachedGroupTest` and
`AbandonmentTest.NodesThatReturnWithAllTitlesKeepTheirFiles` fail without the fixes.
No test forces the pause after the probe.
`test_abandoning_a_lost_group_ends_the_refusals` expected the returning nodes to be spares at once; it now expects them to be orphaned, and spares once they are emptied.

## An independent check of the impossibility argument

**It holds for the abandonment.** Evidence of life must be a packet from the group, and by the trigger none arrives at any server or at the operator's machine. Other groups and boot ids can tell only what they
last heard, which is the same for a destroyed group. A longer wait outlasts no partition, and a lease that stops the isolated nodes does not tell the others that they exist. Refusing every silent group would
make a destroyed one permanent. The operator supplies the missing fact with `--accept-data-loss`, and the later answers are errors, not wrong positions.

**It does not show that the positions must stay lost.** The returning nodes still have their files, and a removal already imports one group's records into another. Imported as stopped streams, they would be
covered by the revocations of accounts and URLs, which are times. Only a revocation of a single stream, which got 404 meanwhile, would be undone, and an import that keeps the position but marks each stream as revoked avoids that too. It was not built.

A model-run test of the runbook recovered a title whose renditions were split between the abandoned group and another (either way), a replaced one, one that had been deleted and saved again under playback,
and a title of the only group after a loss of etcd.

## Second reading for 0.4.0

Another model-run reviewer agrees with both parts. **Telling a totally isolated group from a destroyed one is impossible,** and the command acts only on the operator's `--accept-data-loss`.
**Recovering the positions is only not built:** they remain on the orphaned nodes, as the titles do. Meanwhile a resume that needs one gets an error, not a wrong position.
