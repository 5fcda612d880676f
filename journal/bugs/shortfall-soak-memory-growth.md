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

| Runs of `open/soak_memory_growth.json`; neither stalled a viewer | Node, MiB | Head-end, MiB | Bytes for each position | etcd's descriptors |
|---|---|---|---|---|
| Bound | 3 | 2 | 120 | 5 |
| After the first fixes | 1.0 | -1.2 | **153** | **6** |
| With [smaller records](streams-archived-record-size.md), and idle HTTP connections that each expire | **3.4** | -1.2 | 108 | 0.5 |

**Open.** A node's resident memory thus misses its bound in some runs. The figure needs 20 minutes of samples, so no test in CI shows it.

**Not kept:** `malloc_trim` every 10 s. One soak with TLS then gave 0.8 MiB and met the other bounds on growth, but failed with 722 stalled viewers, most of them in one interval of 75 s. It had two cores of a host with a load average
of about 200, and the viewers' own timers were up to 1 s late, so the stalls are probably the host's. The run shows little, since one without the call gave 1.0 MiB. The call also has costs:

- It holds the lock of the node's only arena, so there is no thread or moment in which it cannot delay a unit. For nodes of 33 MiB, 3,048 calls took 1.0 ms of CPU time at the median, 4.4 ms at p99 and 20 ms at most; the longest lasted 162 ms.
- It discards every free page, also those that the node [reserves on purpose](../buffer-allocation.md), whose page faults once stalled thousands of viewers. The attempt protected them with `mlock`, which needs a larger
  `RLIMIT_MEMLOCK` than the default above 130 Mbit/s. It was not measured at full size.

That is a risk of stalls, against a few MiB that are no leak.

**K53,** judged by a reviewer who had not set the bounds. No check of a promise was lost, but the criticism holds: resident memory cannot show a slow leak, and restarts hide growth.
`scenarios/soak_with_short_sessions.json` is the first run above, with the soak's bounds on memory and disks. Its largest processes are never restarted. It now also bounds the live heap, which the runner samples
through a preloaded library, and etcd's resident memory. Those bounds were set before their first run, which passed: -0.9 MiB against 1 for nodes, 0.08 against 0.5 for head-ends, and -0.2 against 25 for etcd.

**Cost.** None; only the runner and a scenario changed.
