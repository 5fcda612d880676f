# Many head-ends starve a slow one's catalog writes

**Seen** [on separate machines](../real-machines-0.4.md): of 5,000 titles that 150 clients saved through 24 head-ends, 96 failed with "cannot update the catalog in etcd within 5 s".

**Cause.** Every transaction is conditional on the state key. A head-end wins only if no other commits between its read and its write, and the random delay after a commit did not grow with the number of writers. A refresh or
a new update also skipped that delay. With enough writers, a head-end with a higher latency never finds such an interval.

**Fix.** After a commit, a head-end counts the writers that have committed since its previous one, which the stamp already lists. From four on, it pauses for six round trips for each. A head-end with a backlog, as in a restore, does not pause.

`ContendedCatalogStoreTest` gives each head-end six clients, and one head-end 20 ms to etcd instead of 5. Updates that succeeded and failed in 12 s:

| Head-ends | Before | With the pause |
|---|---|---|
| 5 | 4,182, 0 | 2,634, 0 |
| 8 | 6,576, 12 | 2,568, 0 |
| 24 | 11,928, 12 | 2,730, 0 |

The last column is from the variant that paused from three writers on. **Wrong guess:** that five would do; six head-ends then failed, because the five fast ones each count four others. With four slow head-ends of 24, 56 updates failed before, 42 with two round trips for each writer, and none with four. **The price is the peak rate:** about 220 updates a second, or 110 titles.
Forwarding all writes to one head-end would keep both, but an edit is a closure that cannot be sent. The fix has not run on separate machines.
