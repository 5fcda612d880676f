# A replaced slow node is reinstated, or delays its successor's rebuild

**Found by** CI: `scenarios/ci/small_slow_node.json` ended with a degraded group. Both symptoms are regressions since 0.2.0.

**Symptom.** With 8 to 20 copies on four cores of a loaded host, 6 of 56 runs failed, and 5 more passed with the slow node back in its slot.
0.2.0 passed 8 of 8, with a whole group at 30.5 to 34.9 s. The detection was as fast in both: the spare got the slot at 29 to 36 s.

**Causes.** The spare's first chains can fail, because the old holder resets its connections to the peers when it learns that it has lost
the slot, and a peer then fails every hop that involves that slot. The rebuild turned to the former holder, with a whole window of requests.

1. Those batches waited for the link of 2 Mbit/s although the chain worked again: 12 to 18 s for 4.4 MB, instead of 1 s (4 failed runs).
2. The former holder's replies counted toward its throughput probe as soon as a socket had accepted them: 2.6 MB in 0.25 s, on that link.
   It stopped lagging and had more data than the spare, so it was reinstated, and suspected again some seconds later (2 failed runs, and CI's).

**Fix.** A batch that waits for another source tries the chain every 0.5 s. A node without a slot counts only the probe bytes that its peers
have confirmed. It also waits until it has heard a majority of the slots: the idle spare alone would set a rate of 0, which reading found.

**Wrong guess.** CI's timeline looked like a node whose first suspicion never led to a spare.

**Not changed.** The failure of the first chains, which now costs 0.5 s. Any brief fault of a peer has the same effect.

**Cost.** Up to one window can be fetched from both sources. A former holder that is busy with its successor's reads passes its probe later.

**Tests.** `SlotRecoveryTest.BatchesThatWaitForASlowFormerHolderReturnToTheChain` failed before the fix, and each `ReplacedNodeTest` case fails without its half of the probe's fix.
Their first version stored no file, so every probe passed; one of them was committed failing.

**Runs.** The unchanged scenario passed 64 of 64 runs with this fix, but [the positions](delivery-position-import-delays-rebuild.md) left no margin on a busy disk. With both fixes it passed
64 of 64 again, 8 to 11 at once on four cores, and the group was whole at 30.4 to 39.0 s (median 32.8) of 45. The other files of `scenarios/ci` passed 12 of 12 each with the first fix.
