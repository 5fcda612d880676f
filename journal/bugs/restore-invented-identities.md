# A restore gave titles new identities

**Found by** an independent test of the operator's tools, by a model, on the real programs.

Each restored title got a random id, version 1 and one revision with all its tracks, and each stream was assigned to that version.

| Effect | Fix |
|---|---|
| A player of a replaced version got the new version's bytes under its old URLs and ETags | A stream keeps its version, and a gateway compares each ticket's title id and version with its URL's |
| One request of a paused player made its stream belong to no title | The title keeps its id. The saved ticket is released, so the nodes make the player renew it |
| After a loss of a group and etcd, the shards' copies named a title that did not exist | The title keeps its id. If it cannot, the restored record outranks the saved epoch |
| An idempotency key started a second stream, and a revoked one played | The title keeps its id, from which the key's stream id derives |
| Restored streams outranked later ones if a clock had once been ahead | A restore advances the start clock beyond its streams |
| Streams whose home group does not exist needed etcd | Their shard's holder coordinates them, as it does when the home group is down |
| A stream resumed in another rendition after a removal | It keeps its track revision |
| Tracks changed their order, so a repeated restore reported other content | A restore moves no default track |
| `ingest` of the original source advised a replacement | The title keeps its revisions, whose first tells the original tracks |

See [the design](../restore-identities.md).

**Tests.** `tests/integration/backup/test_restored_identities.py`, `tests/compatibility/test_stored_backup.py`, `position_backup_routes_test.cc` and `restored_identity_test.cc`.
