# K11: If an owner fails while etcd is down, its group admits and resumes nobody

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** The other head-end answered 503 until etcd returned.

**Cause.** A new term needs etcd.

**Fix.** A head-end without etcd claims the group from its nodes, if a read quorum has had no request from the owner for
4 s. The fence is now (term, claim number). Nodes sync a claim before they answer, and pass other head-ends' operations to
its holder. The three problems of the earlier design:

- A claim is in the position log, so it survives a node's restart.
- An owner that wakes takes the group back with a higher claim and recovers its table. It reports pins, and lets a group
  be removed, only while enough nodes have answered a poll of the last 3 s that no claim can exist.
- A deletion waits only for the configured owner to read it. Nodes therefore refuse a claim whose catalog stamp or group
  configuration is older than theirs. The holder is checked again each second.

**Regressions**, found by an independent model-run test of this fix and repaired:

- A claim of a draining group made its paused owner start over, frozen, until etcd returned. See below.
- After a claim, other head-ends relayed through a random node for the rest of the term, so one cut-off node failed some
  operations. They now call the holder directly.
- An owner that reached a few nodes took those back each second. It now asks first whether a read quorum answers.
- If the owner was restarted, the claimant had no reports of the nodes, so it admitted beyond their CPUs and with two of
  them dead. Without etcd, a head-end now polls each group whose reports nobody relays.

`group_claims_test.cc` shows the first three, and `takeover/claimant_without_reports_ignores_dead_node.py` the last.

**Draining groups** were not claimed at first, since only etcd knew whether the owner had removed one. The owner now stores a mark on a write quorum
before it lets a removal go to etcd. A holder that reads no mark under its own fence serves the group.
`known/owner_failure_without_etcd_blocks_draining_group.py` failed before and passes, and `group_claims_test.cc` has both outcomes. It costs one write for each removal.

**Left.** A head-end that starts during the outage has no catalog, so it claims nothing, and neither does one that missed
the last change before it (`known/headend_restart_without_etcd_blocks_group.py`). It would have to restore the groups and the catalog from the nodes' markers
into memory, and keep that copy from ever being written over etcd's.

A prototype in the simulator gave such a head-end an empty store of its own, so that the recovery from a wiped etcd ran unchanged. A single head-end then admitted viewers within 10 s.
With two, each had its own owners and catalog, and lookups failed for the whole minute. If one head-end had etcd and the other did not, they adopted a group from each other over twice a second, and its term reached 154,155 in a minute.
A head-end cannot tell an outage of etcd from its own isolation, so this was not kept. A safe version needs a second, read-only recovery of the groups and the catalog, whose mistakes would give wrong answers, while
the present answer is `unavailable`.

The removal mark was at first never erased, so after an unfinished removal, a claimant did not serve the group during any later drain. A holder now cancels the mark's number once etcd has
confirmed that the group remains, and a later removal stores a higher one. Both only rise, so a delayed cancellation is harmless. It costs one read in each term.
Naming the drain's command in the mark was rejected by design: a repeated `groups drain` changes that number while a removal may be on its way to etcd, and a claimant would then accept positions that the removal loses.

**Cost.** One more call a second for each owned group, and for each group during an outage of etcd. Replicas of a group
whose nodes do not answer polls are not reclaimed until they do. A field in the position log.

**Test.** `known/owner_failure_without_etcd_blocks_group.py` failed before and passes, as do `group_claims_test.cc` and
`test_another_headend_serves_a_group_whose_owner_fails_while_etcd_is_down`.
`test_reservation_outlasts_an_outage_of_the_owner_and_etcd` asserted the limit. Its other assertions are now in
`test_reservation_outlasts_an_outage_of_every_headend_and_etcd`, with the same grace and outage.
