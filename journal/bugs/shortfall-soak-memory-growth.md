# K42: The soak exceeds its memory bounds

**Found by** two soaks of 0.2.0: a node's resident memory grew by 3.2 and 3.8 MiB against 3, and once a head-end's by 4.4 against 2. K53 is the doubt whether those bounds would show a leak.

**No leak was found.** A soak with sessions of 6 s started 26,000 streams in 25 minutes, under random faults that restart only one node and one head-end. A preloaded library logged each process's live heap every 5 s.

| Least live heap in the 2 minutes from minute, MiB | 2 | 6 | 10 | 14 | 18 | 22 |
|---|---|---|---|---|---|---|
| Head-end | 2.0 | 2.0 | 2.2 | 2.3 | 2.3 | 2.3 |
| First node | 3.0 | 3.5 | 2.9 | 3.3 | 3.0 | 3.4 |
| Second node | 2.9 | 3.0 | 3.4 | 3.6 | 3.0 | 3.7 |
| Third node | 3.2 | 3.6 | 3.7 | 3.6 | 3.1 | 3.4 |

A node's heap rises and falls between 2.8 and 3.8 MiB. A leak of 40 bytes for each stream would have added 1 MiB. Resident memory rose in single steps of about 1 MiB, without a change of the
live heap, because a node keeps what it frees after a peak.

**Open.** One run of `open/soak_memory_growth.json` then met its memory bounds, with 1.0 and -1.2 MiB, and stalled no one; nothing was changed for that. It missed two others. `position_bytes_per_stream` was 153
against 120, up from 102, probably because a ticket has gained fields. `etcd_descriptor_growth` was 6 against 5. Neither was examined.

**K53,** judged by a reviewer who had not set the bounds. No check of a promise was lost, but the criticism holds: resident memory cannot show a slow leak, and restarts hide growth.
`scenarios/soak_with_short_sessions.json` is the run above, with the soak's bounds on memory and disks and a tighter one on a head-end's descriptors, all of which that run met. Its largest processes
are never restarted. The runner still does not sample the live heap of nodes and head-ends, and etcd's resident memory has no bound.
