# Independent checks of the promises

Three checks, the latest first. Each was made by a model that had written none of the system. The third read the changes from
`da4d913` to `33d2827`, the last commit that changes `src`, and wrote no fix. It did not read the gateway's and the media code's changes.

## Method

It reused the [second check](#second-check)'s 28 designed and 60 random scenarios, its real clients and its history script, and added:

- **20 designed scenarios** aimed at the changes: downlinks at the documented minimum and at the threshold for a second startup unit,
  mildly slow nodes in groups of 3 and 4, slow disks during bursts in a group of 12, small units, a hedged failover followed by another
  fault or a seek, look-ahead and TLS with slow nodes, an overload of every node, head-ends and an etcd member that miss two
  compactions, and 14 resumes of a whole premiere. Two files of `scenarios/faults` ran with them.
- **20 random scenarios** with new seeds, more slow disks and links, and downlinks from 6 times the mean bitrate.
- **Ended streams.** About 1,500 streams end while nodes restart, and 30 are revoked. All are looked up and some resumed: after archiving,
  a restart of every server, stale position files on each node in turn, corrupt archives on three nodes, and each disk erased in turn.

Up to 20 runs shared 22 cores, which were then about 85% busy. Repetitions measured failure rates, and every run is counted.

## Promises and evidence

| Promise | `33d2827`: 50 designed and 71 random scenarios, all passed | `e02428a`: 50 and 80, one failed |
|---|---|---|
| Continuity | No stall with one fault; least slack 0.33 s, and 0.68 s or more in every other run, second units included; fullest buffer 6.0 s | No stall; 0.72 s. **See finding 4** |
| Integrity | 3,060,147 units correct and in order; after double faults, every viewer continued | 3,233,221; the same |
| Position | 40,247 resumes at `p` or `p - 1` | 41,397 |
| Durability | No title lost and no ingest failed | The same |
| Admission | No resume refused; the longest wait for a first frame with one fault was 8.0 s | None refused; **12.6 s** |
| Pipelining | Ingress of at most 1.0 for each reconstructed unit | The same |
| One sender | At most 1.2% duplicate bytes; 5 switches over ten throttles of one node | 1.5%; 6 |
| Rebuild | Completed at full load through seek bursts, at 10 to 40% of the link with a healthy spare | 10 to 30% |

Time ran out before nine of the new random scenarios, and any repetition, had run on `33d2827`.

Seven scenarios exceed one fault in a group and allow stalls. Their stalls all began during that period or within 5 s of it, except as listed below.
The duplicate bytes peak where a few viewers meet a slow node that its group does not notice, so each hedges by itself.

| Promise of the documentation | One run of real clients and one of ended streams, on `33d2827` |
|---|---|
| `play` writes the init segment and exact units, and `--resume` starts at `p` or `p - 1` | 381 starts; no stall |
| An acknowledged ingest, replacement or deletion survives the loss of etcd and a disk; a killed ingest leaves the old or the new title | 164 ingests, 30 killed ones, 38 deletions; 118 exact exports; 8 ingests exited with an error |
| Any gateway continues a playback, with the same bytes, and a reported position is durable | 3,810 segments, 30 takeovers; no late segment |
| An ended stream keeps its position, and a revoked one stays revoked | 11,840 lookups and 480 resumes |

On `e02428a`, two runs of real clients and three of ended streams, in groups of 3, 8 and 12, agree. A 30-minute soak with seed 7
passed, flatness included. The script found no stall or wrong position in its 444,752 units and 616 resumes. It flagged four buffers of
just over 6.05 s, because it counts from `play` events, and a load process ran late then.

Not checked: real power loss, the 30-minute pause, the move to bucket files and 30-day retention (simulated tests have them), full-size
links, DASH and browsers, and that no one is refused while capacity remains.

## Findings

| | Finding | State |
|---|---|---|
| 1 | Every unlisted `errno`, such as the block layer's `ENODATA`, counted as transient and started no repair. Found by reading | Four such codes now count as data loss (`cede708`); not run |
| 2 | With look-ahead, the last resort could hedge a unit that had arrived, and never end that hedge. Found by reading | Fixed in `076c475` |
| 3 | With look-ahead and one slow node, a queued unit kept its deadline when the unit before it came to depend on it. The last resort also blamed the arrived payload, not the missing unit | Fixed in `076c475` |
| 4 | Viewers that had not stalled do so up to 9 s after a throttle has ended, while another node is dead | **Open** |
| 5 | With look-ahead, two payloads needed each other, and the viewer discarded the one that was sent again unchanged, until its exclusion ended | Fixed in `076c475`. The scenario failed 4 of 4 runs before and none of 5 after |
| 6 | When every viewer of a full, degraded group seeks within 1 s, the longest wait can exceed 10 s | Changed in `0fed604`; one run then had 5.9 s, which is too few to confirm a fix |

Two guesses of this check were wrong. Finding 6 was first blamed on `e02428a`, but `cb90021` has it too. Finding 4 was first blamed
on peers ignoring a lagging node's backlog.

## Every failed run

| Build | Run | Failure |
|---|---|---|
| `cb90021`, 43 scenarios | Look-ahead with slow nodes | 5 stalls of up to 1.5 s: finding 3 |
| | A throttled and a dead node | One stall of 0.06 s: finding 4 |
| A trial fix | Look-ahead with slow nodes, 3 of 3 | 6 stalls, one until the end: finding 5. One, of 0.18 s, was plain backlog in a burst |
| | A throttled and a dead node, 1 of 8 | One viewer: finding 4 |
| `e02428a` | A throttled and a dead node, 3 of 9 | 1, 1 and 3 viewers with a stall of up to 0.39 s, or no first frame for 10 s: finding 4 |
| `cb90021`, `e02428a` | Every viewer seeks, 1 of 8 and 1 of 9 | 1 and 29 viewers waited over 10 s, at most 12.6 s: finding 6 |
| `e02428a`, `33d2827` | Real clients, 1 of 2 and 1 of 1 | 2 and 3 resumes, and as many exports, exited after 15 s without a head-end. Later resumes had the right positions |
| `cb90021` | Ended streams, 1 of 2 | An error of the driver: it assumed that units begin at exact multiples of 2 s |

## Open

- **Finding 4 breaks continuity in its strict reading,** not only the checker's allowance of 5 s. The link is healthy again, one node is
  dead, and the backlog is the system's own. The affected streams never needed an unrecoverable unit, and some were admitted during the
  recovery. It needs an earlier double fault, and bytes, order and positions stay right. `throttled_and_dead_node.json` therefore fails
  in some runs; [last-resort.md](last-resort.md) has the cause and the attempts. Refusing new viewers during the recovery was not tried.
- **Bursts of all viewers have the least margin.** With 14 resumes of a premiere, the least slack was 0.72 s on `e02428a` and 0.33 s on
  `33d2827`, one run each. The later commit lets waiting starts compete with playing streams, which may be the cause.
- Look-ahead can stall a viewer in a burst during a fault, as [documented](../docs/admission.md). It is off by default.
- The last three items of the second check's [list](#left-open) remain. Its first two did not recur: random scenarios 11 and 20 passed
  on all three commits, and no stall began later than 3 s after an overload of every node.

## Changed tests, from `da4d913` to `33d2827`

No scenario that existed before has changed, nor has any rule of `tools/checker` for a history.

| Change | Verdict |
|---|---|
| The emulated downlink catches up for at most 0.5 s after its process ran late | Less strict on a busy host, where the old one fell below the scenario's rate. The mean rate still cannot exceed it, and a new test bounds it from both sides. A reader that closes while backlogged leaves idle time as credit for the next. Accepted: six slow-downlink scenarios, random 20 among them, also passed on `e02428a` with the old emulation, with 0.59 s of slack or more |
| `PushScheduleTest`: an excluded slot finishes its missing unit | One assertion is reversed, as hedging requires. It still forbids any new push, and now requires cancellation on receipt. Accepted: duplicates remain limited to work begun before the failover |
| `ViewerClockTest` uses a shared fixture | As strict: the same steps and assertions. Its units are now zeros, but it never compared bytes |
| `PositionStoreTest` waits 6 h instead of 3 h | Looser only on when an expired record is deleted, as a bucket is now visited every 4.6 h. Retention is checked as before; new cases are stricter on memory, moves, power loss and corruption |
| A soak must be flat | Stricter: there was no bound, and the earlier growth fails it. Bounds were loosened after one calibration run, before the commit, and then held on three more runs. Accepted as a regression test, with limits: 3 MiB in 20 minutes would pass a leak of 216 MiB a day, restarts during the soak hide a process's growth, and head-end descriptors vary almost as much as their bound (34 of 40) |
| etcd is judged by its live heap | Acceptable, as its disk use is bounded too. It does not show that etcd's resident memory is flat: that rose by 9 and 11 MiB in two of three runs |
| The runner's etcd has `snapshot-count` 1000 | Neutral: `cluster up` has the same setting |
| The stored-cluster test asserts new addresses at once; `test_media` checks HLS conformance | Stricter |
| The key ring fuzzer compares serialized rings | Slightly different: it covers more fields, but not one that serialization would omit. Accepted |
| Moved playlist tests, shared helpers, type aliases, new tests and scenarios | As strict or stricter |

## Second check

It read the changes since `ec41bbf`, recorded client histories under new
combinations of faults, and wrote the fixes below, except the second.

### Method

- **28 designed scenarios** of 70 to 120 s. Examples: resumes at the onset of a fault, resume bursts while the owner is paused
  repeatedly, flapping links and disks, a rebuild through a wipe of etcd, stale disks in turn, two crashes of all servers just
  after a resume, crowds of slow viewers, groups of 3 and 16, TLS and look-ahead. Four exceed one fault in a group.
- **60 random scenarios** with groups of 3 to 12. One node gets up to three faults in a row, with bursts or restarts of the
  control plane at their edges, and the next node's fault follows 3 to 8 s later.
- **Real clients** on `cluster up`, for 280 s at full admitted load: 12 `play` processes that are killed and resumed, 10 HLS
  clients on two gateways, and three loops of `ingest --replace`, `delete` and `export`. Each round combines a node fault with
  one of a head-end, etcd or a gateway. At the end, every process is killed, etcd and one disk are erased, and after the
  rebuild another node is killed. Every position and title is then checked again.

More viewers were offered than admission takes. Besides `tools/checker`, a throwaway script that shares no code with it read
the raw histories. Its only excuse is the position at a loss of contact. Two runs at a time shared a 4-core virtual machine.

### Promises and evidence

`96cf785` is the last commit that changes `src`. It differs from `9f3cb8d` in the head-end's allocator and one timeout.
The two scenarios that this check added ran on both.

| Promise | `96cf785`: 30 designed and 11 random scenarios | `9f3cb8d`: 30 and 60 |
|---|---|---|
| Continuity | No stall with one fault; least slack 0.44 s, second units included; fullest buffer 6.0 s | **Two stalls in one run**; otherwise 0.46 s |
| Integrity | 992,505 units correct and in order; after double faults, every viewer continued | 2,177,621; the same |
| Position | 8,944 resumes at `p` or `p - 1` | 15,897 |
| Durability | No title lost and no ingest failed, through three wipes of etcd too | The same |
| Admission | No resume refused; slow viewers made no node lag in `slow_viewers_in_phase` | The same |
| Pipelining | Ingress of at most 1.0 for each reconstructed unit | The same |
| One sender | At most 0.29% duplicate bytes; 5 switches over ten throttles of one node | 0.37%; 5 |
| Rebuild | Completed at full load through seek bursts, at 9 to 35% of the link with a spare | 10 to 37% |

A rebuild of an emptied disk in a group without a spare has no reservation. With three interruptions, one averaged 3%.
Rebuilds through a wipe of etcd averaged 11% on the last commit. The longest wait for a first frame with one fault was 7.1 s,
when every viewer of a full, degraded group sought within 1 s. Simulator seeds 1 to 10,000 passed on `9f3cb8d`.

| Promise of the documentation | Real clients, one whole run on `96cf785` |
|---|---|
| `play` writes the init segment and exact units, and `--resume` starts at `p` or `p - 1` | 414 starts; no stall |
| An acknowledged ingest, replacement or deletion survives the loss of etcd and a disk; a killed ingest leaves the old or the new title | 250 ingests, 32 killed ones, 52 deletions; 165 exact exports; 4 ingests exited with an error |
| Any gateway continues a playback, with the same bytes, and a reported position is durable | 3,804 segments, 30 takeovers; no late segment |

Three whole runs on `9f3cb8d` agree. One more run on each commit ended early, for the port conflict below.

Not checked: real power loss, the 30-minute pause and 30-day retention (the simulator has them), full-size links, DASH and
browsers, a 30-minute soak ([slow-nodes.md](slow-nodes.md) has those), and that no one is refused while capacity remains.

### Findings that are fixed

1. **An ingest could be acknowledged without its commit markers.** A retry or second run got "already saved" from the catalog
   alone, and a loss of etcd would then lose the title. That answer now waits for the markers too (`CommitMarkerTest`).
2. **Slow viewers discarded their first unit after 5 s.** Duplicate bytes rose from 0.01% to 14% with no fault. The rule was removed.
3. **Slow viewers made healthy nodes lag,** two at once while a third was partitioned, and other viewers fell to 0.26 s of slack.
   They are no longer sampled. `slow_viewers_in_phase.json` had 9 sender switches before and 3 after.
4. **A fast ramp stalled viewers with no fault,** at 60 kbit/s on links of 10 Mbit/s. The pacer did not charge handshakes and
   timelines, which probably overflowed the shaper. Over 20 seeds, one run failed and 43 exclusions were false; after the fix, none
   failed, 2 were false and the least slack was 1.29 s. `small_units_fast_ramp.json` bounds the start wait, which fell from 0.43-0.52 s
   to 0.10-0.12 s. A first bound of no sender switch failed in 1 of 4 runs with the fix.
5. **Nodes sent each viewer the whole group configuration at every change,** internal addresses included. They now send only
   the version and the viewer addresses. With small units, the least slack through changes of owner rose from 0.51 to 1.0 s and
   from 0.88 to 1.29 s, one run each, together with fix 4.
6. **With look-ahead, a viewer combined two reconstructions that each needed the other,** after its excluded slot had changed. The
   checksum caught it and no wrong byte played. It now requests the first unit again.

### Every failed run

| Build | Run | Failure |
|---|---|---|
| `6ec5a27`, `96cf785` | A throttled and a dead node, 2 of 4 runs | 10 and 1 stalls over 5 s after the double fault had ended |
| `6ec5a27` | Random 11: 12 nodes, a slow disk and resumes | One stall of 0.54 s. Its reconstruction took 1.45 s; the cause is unknown. Four runs alone on a machine passed |
| `6ec5a27`, `9f3cb8d` | Random 20: 12 nodes, downlinks of 25 Mbit/s | Two stalls each, of up to 0.32 s, with 3.4 to 3.9 of 4 cores busy. Two runs alone passed |
| `6ec5a27`, `bb5e8c1` | Fast ramp, 1 of 4 and 1 of 20 runs | Finding 4 |
| `236eaa3` | Look-ahead | Finding 6 |
| `236eaa3` | Small units, a corrupt and a paused node | 613 viewers stalled, nearly all after the second fault had ended. Nine runs after fix 5 passed |
| `bb5e8c1` | Servers and 2,040 offered viewers on one core | 377 stalled and a start took 59 s; late timers counted as buffer overruns. Bytes, order and 928 positions were right |
| `9f3cb8d`, `96cf785` | Real clients, 2 of 6 runs | `cluster up` could not restart a node: its port was in use |
| `bb5e8c1` | Real clients | The checker had not been told of a 9 s outage of the head-ends, and counted a wait as a stall |
| `6ec5a27` | Real clients, 2 runs | The driver failed to run `tools/checker`; its own checks had passed |

### Left open

- **The last resort has no damping.** When a whole group's slack fell below 1.1 s, viewers excluded healthy slots 350 times a
  second, and the added reconstructions kept the group late for 20 s. Fix 5 shrinks one trigger. A viewer should probably stop
  once both a sender and the chain that replaces it are late; that was not tried.
- **The second unit after a start has the least margin.** It is due in 2 s. Four of the five stalls in random scenarios 11 and 20
  were second units, in a full, degraded group of 12. Neither scenario ran on the last commit.
- **Recovery from a double fault takes about 12 s at full load,** while the returned node's link is saturated.
- `cluster up` takes ports from 11,000 to 31,999, below the default ephemeral range. These machines had the range 16,384 to
  32,767, so an outgoing connection could take the port of a stopped node.
- `play --resume` and `export` exit with an error after 15 s without a head-end. A later resume had the right position.
- A damaged `identity.json` stops the node until an operator removes the file. Its data is kept.

### Changed tests, from `ec41bbf` to `96cf785`

No scenario that existed before has changed, and `tools/checker` has changed only in its plot.

| Change | Verdict |
|---|---|
| Load processes reserve memory before second 0 | Same workload, seeds, limits and clock, also for MinIO and nginx. It removes the viewers' own page faults, so a gain from it is not a gain of the servers |
| The runner derives `reserved_memory_mib` from `cache_mib`, and no longer sets a malloc tunable | As strict: the memory limit is the same |
| The runner samples and scrapes large clusters less often | Histories are unaffected. Memory peaks are sampled less often above 128 nodes, where no scenario bounds them |
| `tools/benchmark` runs three seeds at every count; the admission benchmark offers 10,200 a second | As strict or stricter. Its stand-in nodes are cheaper, and report the same streams |
| `measure-ingest` reads its source from `/dev/shm` | Easier, for the roofline too: its figures include no source disk |
| `every_node_rebuilt.json` lowered `viewers_mean` from 400 to 320 | Less strict; restored. Runs without a stall gave 390, 407 and 408, so 400 is within the variation of admission |
| `GroupOfThreeTest` no longer resumes an idle stream after a power loss with a dead node | Less strict on availability, stricter on positions: that case cannot be told from a stale disk. Accepted; [documented](../docs/positions.md) |
| `ArrivalMonitorTest`: a slow viewer waits over 4 s, not over 12 s | Less strict when made. A later case requires no exclusion at all below the bitrate |
| `SpareTest` keeps the node lagging | As strict; a new case covers the changed behavior after a recovery |
| `2eeb951`: the stale HTTP connection | Stricter: a POST in flight still fails, and one after an idle close must succeed |
| `5ac1733`: the simulator scrubs between episodes | Stricter: it removes the excuse for deleted titles |
| `20aaf28`, `bcc3887`: two exemptions from "one sender" | Slightly less strict. Each needs a real earlier fault or a late unit, and stalls still fail. Accepted |
| `92d736b`: no new fault during a disk's backlog | Changes timing, but only removes overlaps that were two faults. Accepted |
| `8f067d3`: the repair test waits for a copy, not for 100 streams | As strict on repair; the premiere test still requires admissions across copies |
| `f9a22f5`: parallel tests, fuzzers and linters; a sharded power-loss test | Same cases, seeds and durations; failures still propagate |
| Storage budget of 1.37 instead of 1.39; the moved rate limiter test; changed signatures; added assertions | As strict or stricter |

## Findings of the first check

An earlier check, with groups of 8 on links of 50 Mbit/s, led to these fixes.

1. **A live node whose reads all fail stalled a full group.** It reconstructed its own units without prefix XOR, which
   admission does not reserve. It was lagging only while late, so viewers returned to it after each hold-down, and a seek
   burst gave 641 stalls (load average about 100). It then stayed lagging for 30 s after most of its reads had failed: 21
   stalls, while a kill in its place gave none. The rest came from repairs that could never be written, at the rebuild's
   share, which is not reserved without a spare. More than eight damaged pieces now use idle capacity: no stall in two
   runs, with least slack 0.17 s and 1.97 s.
2. **The busiest-link limit did not set aside the rebuild's share.** With 8 titles that limit decides, so a link could
   carry 99.5% plus the rebuild. One viewer missed a deadline by 61 ms on an idle host. With the share set aside, the
   least slack is 2.15 s, for 221 viewers instead of 235.
3. **A repeated resume evicted a later client.** The record now keeps the last eight superseded requests.
4. **In a group of three, a stale disk copied from the faster peer only,** and never from the other. It now copies from
   both, and counts with one only after 2 s.
5. **A read error in `markers.log` or a position log kept a node from starting,** although peers have both. They now
   count as corrupt. `EBADMSG` and `EUCLEAN` count as data loss, like `EIO`.
6. **The checker had blind spots.** `stalls_allowed` excused other groups and viewers that never continued; see
   `unexcused_stalled_viewers` and `stalled_viewers_at_end`. Positions were excused with two of eight nodes down, although
   both quorums exist then.
7. **Playlists.** Target durations differed between renditions (RFC 8216, 6.2.4), languages were not RFC 5646 tags, and
   the DASH `minBufferTime` was shorter than a segment.

Findings 3 to 7 come from reading the code. No mismatch turned up in the etcd client (limits, paging, compaction, token
expiry, no retry of a write with an unknown outcome), short reads and writes, failed syncs, `accept` errors, or the
demuxer's libavformat callbacks. The muxing code was not read.
