# record-6 and runbooks-10: A node with a wrong clock or an expired certificate stays active

**Found by** an independent model-run test of the core, and one of the runbooks.

**Symptom.** A node whose clock was 13 h ahead rejected every ticket, and one with an expired certificate got no new
connection. Its group stayed `full`, the maintenance of a second node was granted, and viewers then stalled.

**Cause.** Only keys and disks were checked for whether a node that answers its peers can serve viewers.

**Fix.** A node reports its clock and its certificate's expiry. It counts as suspected, and is no spare, if the certificate
has expired or its clock is over 11 h ahead; tickets last 12 h, and viewers renew one that is refused. A head-end that is
that far behind most nodes stands down, like one with other keys.

**Cost.** Two fields in the node's report. No spare replaces such a node, since its data is intact and the operator must
correct it.

**Tests.** `record/node_with_wrong_clock_stays_active.py` and `runbooks/expired_node_stays_active.py` in
`tests/reproductions` failed before the fix.
