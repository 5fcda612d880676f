# storage 2: Reinstating an old holder discarded the spare's share of newer titles

**Found by.** An independent model-run test of storage.

**Symptom.** After a rebuild with one lost piece, the returning old holder evicted the healthy spare. A title saved in
between was then lost to a single fault.

**Cause.** Damage belongs to pieces, but the head-end swapped whole disks and released the loser.

**Fix.** No slot is swapped for damage any more. Its holder reads missing pieces from every running former holder
(`ReadLayerRangeRequest`), whose addresses it learns from their heartbeats, and verifies them against the manifest. All
former holders stay reserved until the slot is verified without damage, so a reinstated node also repairs itself from
the spare that it displaced.

**Cost.** One new RPC between nodes. A displaced spare stays reserved while a title of the slot is damaged.

**Tests.** `tests/reproductions/storage/reinstatement_discards_newer_titles.py` fails on 0.2.0 and passed with the fix.
So did its `--kill` trigger. `SlotRecoveryTest` covers both directions.
`SpareTest.ARebuildWithDamageKeepsTheFormerHolderAndReinstatesItOnce` asserted the swap and the release of the spare,
which are this bug; its replacement asserts that both disks are kept.
