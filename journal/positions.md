# Storing positions and fencing viewers

## Admission waits for a write quorum

The first plan was to admit from the owner's memory, with no round trip to nodes. It has two holes. A stream whose owner
and viewer both crash before the first report cannot be resumed, although it was admitted. And a ticket of a deposed
owner is unknown to the next one, so nodes would need to tell old-term tickets that were recovered from those that were
not. Waiting for three syncs closes both: the next owner's read quorum intersects every completed write, and the ticket
needs no term. The viewer then need not wait for its own start position, so a start still has one sync in it.

## The store

A group at peak ends about 3.3 streams a second, or 8.6 million in 30 days: too many for memory.

| Option | Why not |
|---|---|
| LevelDB or SQLite | Neither runs on the `Disk` interface, so the simulator could not cut its power |
| One sorted table, merged with memory | Each merge rewrites hundreds of megabytes, and a full catch-up needs hundreds of merges |
| Immutable tables by age | Needs Bloom filters, and a many-way merge for catch-up |
| Growing log segments | Each sync of a growing file commits the file system's journal, behind rebuild writes |

Chosen, on these estimates and without building the others: two preallocated log files that alternate, and 4,096 bucket
files for idle records. A lookup of an idle stream reads one bucket, about 200 KB at full size. The log also keeps working
on a full disk.

A restarted node always catches up, since a stale disk looks like a current one. Copying everything each time would take
minutes at full size, and a rolling restart would then leave no read quorum. The log therefore stores when it was last
current; a stale disk carries a stale mark.

## Repeated resumes

The whole-system simulator failed a third of its seeds: the client repeated a resume that a paused head-end still held,
both attempts ran, and the second evicted the viewer that the first had started.

1. Fence the old viewer only when the new ticket is first presented. No client change is needed, but 8 of 60 seeds failed.
   Between the grant and its use, the old viewer could complete a seek, or renew and take the stream back.
2. Fence at once, and put a client id and sequence number in the request and the ticket. A repetition returns the same
   epoch, and a lower sequence is rejected. No position or eviction failure in 120 seeds. Chosen.

What remains: only the latest request is remembered. A delayed attempt of one client that runs after another client's
resume counts as a new resume.
