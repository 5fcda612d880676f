# A restore sent more than the server accepts

**Found by** independent tests of the operator's tools and of sizes, by a model, on the real programs.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| 512 or more revocations | Every backup exited 0, and `restore` and `ingest` restored nothing | A batch had 1,000 entries, and the server parsed at most 4,096 JSON tokens | The token limit is gone. A batch's size follows from the limit of a request's body |
| A title with 73 or more tracks | It could never be restored | Its publish exceeded the same limit | The same |
| 2,700 positions, six groups, syncs of 8 ms | `restore` timed out, also when it was repeated | A request was bounded only in bytes, so it touched thousands of files, in one group after the other | Client and head-end share one limit of 64 buckets for a request. Groups import at the same time, and the client's timeout is twice that of a node's request |
| Many revocations (by reading) | Quadratic time, and every group stored every restored revocation | Each batch read all stored ones, and the client dropped the shard | A batch reads only its own keys, and keeps the shards |

The client now sorts all positions together instead of each 100,000, so a node replaces each file about twice in a restore instead of twice for each 100,000.
That costs memory: the records stay serialized in the client.

**Tests.** `tests/compatibility/test_stored_backup.py` restores a backup of 0.4.0 with 600 revocations and 84 tracks.
`tests/integration/backup/test_restore_limits.py` checks the buckets of each request.
