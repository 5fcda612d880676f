# Review of the structure

One unit was followed through the splitter, `StripeEncoder`, `UploadReceiver`, `ReplicaStore`, `StreamPusher`, `UnitDelivery`,
`ChainExecutor`, `UnitAssembler`, `Viewer` and the gateway's `SegmentFeed`. The cluster and browser tests, the checker, the scenario
runner and the benchmarks were mostly read; the simulator, the unit tests and the web pages were not. Scripts searched the whole tree for
repeated lines, unused names, tests without assertions, broken links, and names in the manual that the code lacks.

They found no dead code and no test that asserts nothing. No file needed a split: the longest outside tests has 268 lines.

| Duplicate | Result |
|---|---|
| Allocating a zeroed buffer | `Buffer::AllocateZeroed` |
| Parsing a typed API response, in both API clients | `CallApi` |
| In tests and tools: fixture types, title lists, pausing a process, destroying a node, reading CPU time | The shared helpers are used |
| In the manual: two settings tables, the mirror costs and the steps of an ingest | Removed from the other pages |
| The head-end and the nodes each choose a group's fields for a viewer | Kept. The generic JSON conversion writes unset fields too, which would enlarge every grant |
| Position frames and record files both frame bytes with a length and a checksum | Kept, because they are different stored formats |
| The simulator and the load tool each have a seeded generator; `InputFile` and `File` each have a read loop | Kept. They share about three lines |

## Faults

**An ingest that waited 30 s after a power loss** ([real-machines.md](real-machines.md)). A retry excludes the group that failed. If no
other exists, the head-end answers `unavailable`, which the client repeated for 15 s before it waited 2 s and dropped the exclusion.
That request now gets 2 s, or 8 and 18 s after further failures, and the one without exclusions gets 30 s. The simulator's test
fails with the former 17 s; it was not repeated on real machines.

**`cluster up` returned while the slots had old addresses.** The head-end already reached each node at its new address, so the group
looked healthy. The status now has `has_stale_address`, for which the command waits.

**A node aborted while it stopped**, once in 290 tests, with `double free or corruption (fasttop)`. Workers were detached, and the pool
waited for their jobs but not for their thread-local destructors, so OpenSSL's could run during its cleanup at exit. Deriving the gateway
key once, when the key file is parsed, had put an HMAC on a worker in every daemon. A plain reproduction passed 6,000 times. With a random
delay before that destructor, 2 of 20,000 runs gave the same message, and none did once the pool joined its threads.

## The review for 0.2

`ReplicaStore` had accessors for the node's context, loop, membership, directory and marker log, and 14 classes reached those
through it, two of them on the delivery path. The node now owns the directory and the marker log. The storage components share a
`StorageContext`, like the subscriptions' `DeliveryContext`, and the throughput probe names its four dependencies. Passing each
dependency separately was rejected for the storage components, because a rebuilder would forward six references through two levels.

The gateway includes nothing from `src/headend`. A search for repeated runs of six lines found two literal ones, an HTML head
and a list of imports, and otherwise only declarations of the same shape. The longest sources, `membership.cc`, `title_edits.cc` and
`chain_executor.cc`, each hold one state machine and were not split.
