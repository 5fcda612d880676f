# catalog 15: `groups rebalance --wait` never ends while one node is dead

**Found by** an independent model-run test of the catalog.

**Symptom.** It waited silently although the groups were balanced.

**Cause.** A rebalance ended only if every group accepted moves.

**Fix.** It ends if no move would be planned with healthy groups either. Otherwise the command exits 1 after 30 s
without progress and names the nodes. `drain --wait` likewise exits 1 if its drain is cancelled.

**Cost.** One additive field in the summary.

**Test.** `tests/reproductions/catalog/dead_node_keeps_rebalance_running.py` fails on 0.2.0 and passed with the fix.
