# Backing up the whole library

## Problem

An operator had to loop over `export --backup`, which copied every title each time, and nothing saved positions.

## Options

The rejected ones were not built.

| Question | Options | Choice |
|---|---|---|
| What makes a run incremental | A state file, version numbers, or names from content | Names from content. A title's name is a hash of its manifests' hashes, so one listing shows what is missing, an interrupted run needs no state, and a restored cluster, whose ids and versions are new, continues the same backup |
| The unit of a copy | A track, or a title in the existing format | The title. `ingest` can restore any one file by itself. The cost: a new subtitle copies the film again |
| The index | One that each run replaces, or numbered snapshots | Snapshots, and no deletion without `--keep`. With one index, a scheduled run after a wrong deletion, or on a rebuilt and still empty cluster, destroys the backup |
| A title's settings | In its file, or in the snapshot | The snapshot, since they change without the media |
| The source of positions | The account shards, or the groups' own records | The groups. The shards have three copies, which are up to 30 s old. They supply only the streams of abandoned groups |
| Restoring a stream that the cluster has | Read each record first, or make the restored one lose every merge | The latter: its resume epoch is one lower, and its position keeps its version. It needs no read, and a live viewer cannot race with it |
| The order of imports | One request for a record and its shard copy, or two sorted passes | Two passes. Their keys are unrelated, so a request of 4,000 records would rewrite most of each node's 4,096 files |
| Restoring from a bucket | Download each file, or read by range | By range, through `VirtualFile`, which `ingest URL` uses too |

libcurl 7.88 signs a query as it is given, and takes the payload's hash from the request's header. So the code sorts each query, and hashes each
part itself, which also makes the service check the upload.

## Figures

One group of eight nodes, MinIO and the CLI share 16 cores, with all data in memory and 10 Gbit/s for each node. Each figure is one run, in seconds, with the CLI's peak memory.

| Library | Location | Backup | Unchanged | Restore |
|---|---|---|---|---|
| 10 titles, 0.47 GiB, 10,000 positions | Directory | 1.6 (159 MiB) | 1.4 | 3.0 (269 MiB) |
| | MinIO | 2.1 (226 MiB) | 1.4 | 3.3 (332 MiB) |
| 100 titles, 4.7 GiB, 100,000 positions | Directory | 4.0 (150 MiB) | 2.0 | 7.9 (464 MiB) |
| | MinIO | 7.1 (222 MiB) | 1.8 | 10.2 (486 MiB) |
| 1 title, 190 MiB | Directory | 0.24 (96 MiB) | 0.04 | 0.29 (89 MiB) |
| | MinIO | 0.76 (118 MiB) | 0.06 | 0.36 (140 MiB) |
| 1 title, 1.9 GiB | Directory | 1.9 (99 MiB) | 0.06 | 2.0 (100 MiB) |
| | MinIO | 6.5 (118 MiB) | 0.07 | 2.7 (134 MiB) |
| 150 titles of 77 kB | Directory | 0.16 | 0.06 | 0.54 |
| | MinIO | 0.21 | 0.07 | 0.70 |
| 1,500 such titles | Directory | 1.1 | 0.11 | 4.0 |
| | MinIO | 1.3 | 0.19 | 5.2 |

One title uploads one part at a time, at about 2.4 Gbit/s here; `--jobs` multiplies that.

## Wrong guesses

The scan of positions first reused the shard mover's loop, which asks one node at a time. Once every file of the archive exists, that is 32,768 requests for a group of eight, and an unchanged
backup took 6.0 to 8.8 s whatever the number of positions. A backup now asks all nodes at once, which takes 1.4 to 2.0 s. A move still asks one, because it is in no hurry.

Viewing records were first left out, for fear of counting a stream twice after a restore into a live cluster. A report reads only the one copy in the shard of the stream's id, so they are restored.
A restore also set each title's window unconditionally, which would have reopened a licence that was shortened after the snapshot. That now needs `--replace`.

The first version wrote a snapshot of an empty cluster and only skipped `--keep`. A plain `restore` would then have restored nothing, and succeeded. It is now refused.

## Sources at URLs

`ingest` registers each URL as a `VirtualFile` with 1 MiB blocks, so no splitter knows about it. Each response must have the first one's size and `ETag`. A failure is
permanent and is reported in place of the ingest's error, since libavformat turns any failed read into "corrupt", and some probes ignore it.

For `--encode`, FFmpeg must seek, because most masters have their index last. A download needs room for the master. A presigned URL needs a signer of our own, shows in the process list, and
lets FFmpeg join two versions of an object. So the CLI serves the checked blocks on loopback, under a random path that FFmpeg reads from its standard input.
The source's hash is a separate pass, so the bytes are fetched more than once: for a file of 190 MiB, 1.1 times if it is stored unchanged, 1.5 to 3.0 times if it is remuxed or MPEG-TS, and 2.0 to 2.1 times with `--encode`.

## The OpenAPI files

`@redocly/cli` needs Node.js 20 from version 2 on, and its version 1 made the example's packages 237 MB. `openapi-typescript` runs the same rules before it generates, in 47 MB. They found one
real error: an unquoted comma had turned half of a description into a key. Internal fields are marked with `x-internal` instead of moved to other schemas, since the server takes them in the same object.
