# Splitting large archive files

**Problem.** All copies of an account are in one bucket file, so that one read lists them. A guest account with 180,000 streams made that file larger than an RPC message, and
[blocked every scan](bugs/large-account-blocks-rebuild.md). Each page of the account's list read the whole file: 0.5 s for 20,000 streams, 5 s for 100,000 and over 15 s for 200,000.
Each request of a restore rewrote it, and blocked the node for 0.5 s.

| Option | Result |
|---|---|
| Only let a cursor point into a bucket | My first plan. It ends the hang, but a rebuild then rewrites the whole file for each page: 180 pages from each of four peers, at 0.5 s each, is minutes of a blocked loop. Not built |
| Also cache the decoded file, and encode it on a worker thread | The loop is free, but the writes stay quadratic, and the account stays in memory. Not built |
| Spread an account's copies over several buckets | Changes every stored key, and every list reads several files, also for small accounts. Not built |
| Split a file by key range | Chosen. Keys, the frame and small files stay as they are, and each step handles at most 512 KiB |

**Crash safety needs no index.** A part's name has its first key, and it ends where the next begins. A split writes the upper part first, so each key's part has its record at any moment.
Two cases needed more:

- A write that reports a failure may still have renamed the upper part. If later records then went to the lower part, a restart would hide them. The part therefore remembers the split, and its next write repeats it.
- After a crash of the process, the upper part's name may be visible but not durable. The archive syncs its directory before it lists it.

Parts are never joined. An empty one costs one small read for each visit of its file, and deleting one would look like a lost file after a crash.

**One operation keeps its place in the queue** while it visits its parts. Reads rely on that order: a record leaves a recent file only after its bucket has it.

**Pages.** A scan used to return a whole recent file with the first of its 256 buckets. Now every page is a key range over memory, one recent file and up to 32 bucket files, as a search already was.
It lists the recent file again for each page, but needs a thirtieth of the requests where buckets are small. Nodes end their pages at different keys. Asking only the slowest node would have made a
group's scan sequential, so each node may be one page ahead.

**Result.** Storing 180,000 streams of one account, a report, a backup and a rebuild took 86 s together, with the whole cluster on two cores.

## What grows with the data

| Message or response | Bound |
|---|---|
| Scans, searches and the reservations of a new owner | 1,000 records or 1 MiB from each of memory, a recent file and the buckets |
| An owner's writes, copies to shards, and revocations to other holders | 1,000 records |
| Imports and hints | 2,000 and 1,000 records, as before |
| Markers from a node or an owner | 1 MiB, plus the markers of one title in a delivery |
| `GET /v1/titles` | 1,000 titles or 1 MiB |
| `GET /v1/positions` and `GET /v1/viewings` | 2 MiB and 10,000 rows, plus one step of the scan |
| `GET /v1/viewing-totals` and `GET /v1/revocations` | No pages. They are formatted on a worker thread, and a client reads 512 MiB |
| Viewers in a poll, and a peer's recent revocations | None, but at about 10 bytes each a message holds 3,000,000 |

Still linear in one step: a checkpoint of the position log, which has every revocation and reservation, and the sort of an account's streams for its list.
