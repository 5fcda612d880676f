# A rebuild stays on a slow former holder after a brief failure of its chain

**Found by** a run of the test suite on a loaded host.

**Symptom.** `scenarios/ci/small_slow_node.json` ended with a degraded group. The spare rebuilt at 1.2 Mbit/s instead of
about 80, while the replaced node sent at the 2 Mbit/s of its throttled link. Four further runs passed.

**Cause.** After any failure of the chain, the rest of a replica came from the next source. A former holder is that source
since the fix of storage 2, and it was often replaced for being slow. What made the chain fail in that run is not known.

**Fix.** Each batch tries the chain first while no other slot is suspected. The first two versions of the test passed on
the old code: on a fast link the whole title was requested at once, and the former holder's timeout of 30 s ended the
attempt.

**Cost.** A rebuild from a fallback source keeps making failed attempts while the chain fails.

**Tests.** `SlotRecoveryTest.ARebuildLeavesASlowFormerHolderOnceItsPeersAnswer` failed before the fix.

The batches that had already been requested still waited; see [delivery-replaced-slow-node-returns.md](delivery-replaced-slow-node-returns.md).

**Regression.** Reading found that each batch then waited for its own failed attempt, which can take a timeout of 60 s beside a peer that is hung but not suspected. With one link between
two nodes down, a simulated rebuild took 24.6 s. Until the chain succeeds, only one batch at a time now tries it, and that rebuild takes 12.6 s. The end of a replica can still wait for one attempt.
`SlotRecoveryTest.ARebuildFromAFormerHolderDoesNotWaitForAFailingChainInEachBatch` shows it.
