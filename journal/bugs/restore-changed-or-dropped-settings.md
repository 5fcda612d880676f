# A restore did not apply settings and names as they were saved

**Found by** independent tests of the operator's tools and of the manual, by models, on the real programs.

| Effect | Cause | Fix |
|---|---|---|
| `restore --replace` kept a window that the snapshot lacks | Only the snapshot's settings were visited | It removes the others, after the content is replaced |
| A plain `restore` prepared a released title again | Only windows were checked for an existing title | An intact title gets a warning instead of any setting. The cost: after an interruption between a title and its preparation, that needs `--replace` |
| `restore --title`, `--replace` and `backup` missed a name in the other Unicode normalization | Names were compared as bytes | They are matched as the catalog matches them |
| A failed `restore --replace` left an embargoed version under the snapshot's open window | The window was set before the content | Until the content is replaced, the title has the times at which both windows are open |
| A cluster that had restored an abandonment's revocation of all URLs signed revoked ones for two hours | Only a cluster with an abandoned group read that revocation | Every signing reads it. The cost: a URL without an account takes one read of a shard, which may fail |
| `export --backup` and `ingest` dropped an embargo | The file had no window | Its header has one, which `ingest` sets before it publishes |

**Tests.** The last five of `tests/integration/backup/test_restored_identities.py`.
