# Contradictions between the documents

A list of all promises found fifteen places where two statements differed. Where one was stronger, the system had to keep
it; only a statement that was out of date or imprecise was reworded.

| Id | Statements | Settlement |
|---|---|---|
| CON-1 | New viewers are refused while admitted ones are degraded; a group admitted while shed viewers stalled | System: it admits no one until they play again |
| CON-2 | An unpause within 30 min is never refused, and a misbehaving viewer harms only itself; a player without reports had 10 min, and seek loops got others refused | System, in both cases |
| CON-3 | Head-end failures delay three things "and nothing else"; more requests need a head-end | Text: the sentence is about playback, and now lists all of them |
| CON-4 | A loss of etcd drops only the retired nodes; it also dropped preparations and rebalances | System: all three are restored from the nodes |
| CON-5 | No group serves a deleted version; an isolated head-end did | System: the deletion waits for each owner |
| CON-6 | `idempotency_key` always names one stream; only while its replica stayed | System; the limit is deleted |
| CON-7 | `play --from` always decodes; not with absolute data offsets | System: the offsets are adjusted |
| CON-8 | A title is listed only when all metadata is on disk; it is listed before its commit markers | Text: every slot has synced the manifest before the listing. Markers protect only against a loss of etcd, which is promised for acknowledged titles |
| CON-9 | A rebuild gets at least 9%; it goes first up to 9%, while slack remains | Text: both describe one share, which yields only to a unit that could otherwise stall. `empty_disk_without_spare.json` bounds the least favourable case |
| CON-10 | A failed node needs no command, and a resume never guesses; some slow nodes got no spare, and stale disks gave old positions | System, as far as the files of K40 and K1 in `bugs` say. A node that only some viewers cannot reach is not known to be at fault, so the operator decides |
| CON-11 | Recovery from a double fault takes about 20 s; 10 to 22 s | Text: the measured range |
| CON-12 | Four comments in headers differed from the documents | Text |
| CON-13 | Each stream has a log record, and key files are never overwritten; a stopped gateway lost its records, and a rotation rewrites the files | System for the records. Text for the files: the sentence is about the commands that create them |
| CON-14 | Failing scenarios are in `open/`; some were elsewhere. The metric's state `maintenance` was not documented | Text |
| CON-15 | Units are cut at GOP boundaries, and the head-end tracks positions; long GOPs are cut, and nodes store positions | Text. A unit of a 10 s GOP cannot fit a buffer of 6 s. Head-ends answer every request about a position, and the nodes store it so that it stays exact while head-ends are down |
