# The queue of ingest jobs

**Problem.** A CMS could not start an ingest: it needed a shell on a machine with the CLI, and had to keep that process
alive for the hours of an encode. The options below were compared by reasoning; only the chosen ones were built.

## Where jobs are stored

| Option | Result |
|---|---|
| In the nodes' record store, like positions | Survives a wipe of etcd, but has no compare-and-swap, which a claim needs |
| In the catalog's title records | Each progress report would be a catalog change that every head-end loads |
| **One etcd key for each job** | Chosen. A job can be queued again, so it is not irreplaceable data |

The head-end has no timer and no cache for jobs. An expired lease is noticed by the next claim, and old jobs are deleted
by the next creation. So there is nothing to take over after a head-end's death, and a cluster without workers sends no
message for jobs. The cost: without a free worker, a dead worker's job still shows `running`, and webhooks wait.

Jobs with work left have their own prefix, so an idle worker's poll reads an empty range. Creations share one guard key
for the limit of 1,000, and each head-end runs them one at a time, since a burst of N would conflict N² / 2 times.

The worker chooses the lease's id. A repeated claim, whose first response was lost, then returns the same job. A lease
can be renewed after its expiry until another worker claims the job, so an outage of the head-ends need not end an
encode. Leases compare the head-ends' wall clocks; an error there costs an attempt. The lease
[fences the publication](bugs/jobs-leases-and-webhooks.md).

## How a worker ingests

It runs `stripecast ingest` as a child process. A call in the worker's process would need no protocol, but a demuxer's
crash would end the worker, and a read that blocks in libcurl could not be cancelled. The child prints progress and its
failure as JSON lines. It gets an `ingest` token and never the key file, with which it would sign an admin token for a
source that is a backup.

Only temporary failures are retried. The first plan retried all, but a changing source would then be published by the
second attempt, in place of failing its job.

## Hosts

libcurl has no callback between a redirect and its connection, so `TransferClient` follows redirects itself, and checks
each URL with libcurl's own parser: another parser could disagree about `http://allowed@other/`. Entries include the
port, because a listed host may run other services. The list has names, and trusts their DNS records. FFmpeg reads a
master only through the child's loopback server, and packages, whose manifests name further files, are refused.
