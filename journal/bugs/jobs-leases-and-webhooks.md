# A cancelled job replaced a later title, and silent webhooks stopped the queue

**Found by** an independent test of the ingest jobs on local clusters.

| Symptom | Cause | Fix |
|---|---|---|
| A worker was paused, its `replace` job was reported `cancelled`, and the title was ingested by hand. The worker's child then published over it | Only the worker checked its lease | The publish request names the job and the lease, and the head-end checks both |
| With a receiver that never answers, one worker finished 2 of 4 jobs of a second each in 55 s | Every webhook that was due preceded every ingest, and each of its 10 attempts takes 10 s | A retry waits for the ingests that were queued before it was due. The first attempt still goes first. All 4 then finished in 44 s |
| With a `lease_s` under 10, another worker could take a webhook that was still being sent (by reading) | Its lease is not renewed | It lasts at least 15 s |
| A redirect to a `file:` URL was refused with ":0 is not in the worker's allowed_hosts" | The scheme was not checked first | The error names the scheme |
| The dashboard advised `nodes replace` for a dead node that a spare had replaced | One remedy for all dead nodes | Without a slot, it advises `nodes retire` |

**Options for the fence**, compared by reasoning. A renewal by the child just before it publishes leaves a gap for a pause. A condition on the job's key in the
catalog's transaction would conflict with each renewal, and fail the other titles of its batch. So the head-end extends the lease to at least 10 s, and the catalog's edit
fails after that end. An edit runs again whenever the catalog has changed before its commit, so it cannot follow a later change. This trusts the head-ends' clocks, as the lease does.

**No fault found.** Titles such as `-h`, `[a,b]`, `{}` and `a%2Fb?c#d`; URLs without a path, or with `%ff`; two renditions with two subtitle files; playlists and concat
scripts under a video's name, which made no request to an unlisted server.

**Tests.** `test_ingest_of_a_paused_worker_does_not_undo_a_later_change`, `JobStoreTest.OnlyTheHolder*` and `JobStoreTest.Webhook*`.
