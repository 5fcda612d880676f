# Independent checks of the promises

Six checks, the latest first. Each was made by a model that had written none of the system. The sixth read `dc7f16f` and the changes from
`e52d6db` to `ffdfbad`, and wrote no fix. It began on `56be068`, and its findings led to four more commits. It made 450 scenario runs, 151 of them
on the last commit, `ffdfbad`.

## Method

It reused the earlier checks' real clients, history script and verdict on each refusal, and added:

- **108 scenarios with new seeds.** Most congest the paths of one to four fifths of a full group's viewers: steadily, in bursts or almost
  completely, with each kind of node fault, in groups of 3 to 16. The *other* viewers are judged, and also how soon the congested ones recover.
  Twelve copy a hot title, over links down to 10 Mbit/s, through congestion or faults of its source or target.
- **Exports over links of 8 to 30 Mbit/s,** three at a time, in groups of 3, 8 and 12. Nodes pause, die, are corrupted or erased, and the
  exports are paused or killed.
- **Continuous resumes in a full group** through six wipes of etcd.

The runs on `ffdfbad` were all 64 files of `scenarios/faults` and `scenarios/ci`, 38 new scenarios (mostly those that had failed or come close), and 23
designed and 26 random ones of earlier checks. The hypervisor withheld less than one core on average.

## Promises and evidence

| Promise | `ffdfbad`: 151 runs, **6 failed** |
|---|---|
| Continuity | No stall in the 93 runs with at most one fault and no congested path; least slack 0.52 s; fullest buffer 6.0 s. **See finding 4** |
| Integrity | 2,481,808 units correct and in order; after double faults, every viewer continued |
| Position | 13,377 resumes at `p` or `p - 1` |
| Durability | No title lost and no ingest failed |
| Admission | No resume refused, nor any of 4,979 through the wipes; the longest wait for a first frame with one fault was 6.7 s; every kind of release freed its capacity. **See finding 7** |
| A slow viewer harms only itself | **Broken in 4 of 28 runs with congested paths: finding 11** |
| Pipelining | Ingress of at most 1.0 for each reconstructed unit, apart from the two collector baselines |
| One sender | At most 0.6% duplicate bytes with one fault, but up to 14% with congested paths |
| Rebuild | Completed at full load, at 11% of the link or more; at 19% with four fifths of the viewers congested |

| Promise of the documentation | `ffdfbad` |
|---|---|
| `play` writes exact units, and `--resume` starts at `p` or `p - 1` | 451 starts; no stall |
| An acknowledged ingest, replacement or deletion survives the loss of etcd and a disk | 154 ingests, 27 killed ones, 33 deletions; 121 exact exports; 9 ingests and 3 exports exited with an error |
| Exports and copies survive a fault | 147 exact exports over slow links; the copy served in all 7 runs |
| Any gateway continues a playback | 3,976 segments, 24 takeovers; no late segment |
| An ended stream keeps its position, and a revoked one stays revoked | 12,992 lookups and 480 resumes |
| Recovery from a double fault takes up to about 20 s | After partitions, throttles and slow disks, the last stall ended within 15.4 s |

Not checked: real power loss, the 30-minute pause, 30-day retention, full-size links, paths with delay or random loss, DASH and browsers, and a soak.
Time ran out before 94 of the 120 earlier random scenarios and most earlier designed ones, including most of those for admission.

## Findings

Numbers continue from the [fifth check](#fifth-check). The paced replies gave no wrong byte, and reading found no error in them.

| | Finding | State on `ffdfbad` |
|---|---|---|
| 4 | Viewers begin to stall more than 4 s after a double fault has ended | **Open,** in 2 of 24 runs, both after partitions from the viewers: 2 stalls until 5.3 s with a dead node, and 10 until 7.0 s after a one-way partition of every node. There a node still followed an old schedule, probably during TCP's backoff |
| 7 | Viewers of a hot title are refused beside idle groups | **Open,** and documented. With a dead node in the title's group, the first copy served after about 45 s; on `0ba4b55`, with the same code for copies, after 50, 95 and 110 s. With a dead node in every group, none did |
| 11 | Viewers on congested paths harm others | **Open.** One or two other viewers stalled for up to 2.5 s in 4 of 28 runs, each with one node fault. Three had four fifths congested and titles of 2 Mbit/s. One had **two fifths** and small units, and its fault had ended 8 s earlier. Without a node fault, none stalled in 7 runs, but the least slack was 0.06 s |
| 12 | Refusals with one dead node and another cut off from the head-ends | Fixed in `dc7f16f`: no refusal in two runs |
| 13 | On `56be068`, the exclusion of a node that was really cut off could count as scattered. Its reconstruction then took nearly 4 s | Narrowed by `c258b2f` and `956ae28`. Some remaining stalls also follow such an exclusion; the histories cannot tell demotion from overload, so they count under 11 |
| 14 | Retries left a debt in the stream's rate limit. Viewers stayed stalled for 45 s after their path had recovered, and for 41 s after a throttle of all nodes. `dc7f16f` has it too | Fixed in `956ae28`: at most 7.7 s, and 10.2 s on `0ba4b55` |
| 15 | Congested viewers made a healthy node declare itself lagging, which turned one fault into two | **Rarer** since `956ae28`: in none of 28 runs, but in 2 of 43 on `0ba4b55`, with the same detector and no stall |
| 16 | A resume was refused for capacity while the catalog was empty after a wipe of etcd. A real client met it; the new test then had 2 and 3 such refusals | Fixed in `0ba4b55`: none in two runs |
| 17 | After the fix of 14, a playing viewer's next unit could wait as a retry. 19 stalls began 4 to 13 s after a throttle of all nodes | Fixed in `ffdfbad`: none began after it, in one run |
| 18 | The `export` of `dc7f16f` fails against later nodes with "wrong checksum", because paced replies kept `kProtocolVersion` | Accepted: no version has been released |

**These runs do not show that demotion reduces stalls.** On the same eight scenarios with bursts of congestion, other viewers stalled in none on `dc7f16f`
(least slack 0.12 s) and in one on `56be068`. Later samples favor the hardest scenarios, so their failure rates cannot be compared.

## Every failed run

| Build | Run | Failure |
|---|---|---|
| `ffdfbad`, 151 runs | Congested paths, 4 of 28 | Finding 11 |
| | `partitioned_and_throttled_node.json` | Two viewers that sought within 0.6 s of the double fault's end waited 10.2 and 10.6 s, like one in the fifth check |
| | `flash_crowd.json` | A mean of 948.4 viewers, not 950: new viewers were refused after the kills. Nobody stalled. Two earlier builds had 967 and 978 |
| `0ba4b55`, 142 runs | Congested paths, 5 of 43 | Finding 11, for up to 3.7 s. One is `intermittent_congestion_and_partition.json`, which passed its other run |
| | All nodes throttled | Finding 17 |
| | The fifth check's congested paths, 6 of 6 | The runner counts the congested viewers' own stalls there. The others kept 1.25 s of slack |
| `c258b2f`, 63 runs | Congested paths, 5 of 41 | Findings 11 and 13, for up to 3.0 s. One run had no node fault |
| | `dead_node_and_viewer_partition.json` | One stall began after 5.3 s: finding 4 |
| `c258b2f`, `956ae28` | Real clients, 1 of 2; resumes through wipes, 2 of 2 | Finding 16 |
| `56be068`, 84 runs | Congested paths, 4 of 70 | Findings 11, 13 and 15: up to 5 viewers and 4.2 s |
| | Real clients | Before any fault, one viewer stalled for 0.08 s, and later all ten HLS clients were 2 to 4 s late at once. The driver's own timer was then 6 s late, and a full-size run was starting on the host. The cause is not proven |
| | Exports, 1 of 6 | The older `export` of finding 18 had not ended after 100 s |
| `c258b2f`, `ffdfbad` | Exports in a group of three, 1 each | `verify` had not ended after 180 s, probably because three exports shared its idle capacity. The driver then stopped the cluster |

The runner passed every run that showed finding 14. The history script flagged one buffer of 6.08 s in a TLS run on `0ba4b55`, whose load timers ran 0.4 s late.

## Changed tests, from `e52d6db` to `ffdfbad`

No existing scenario has changed.

| Change | Verdict |
|---|---|
| The action `congest`, in the runner and the checker | As strict without that action. With it, bytes, order, buffers and positions are still checked for all viewers, and its verdicts on the others agreed with the history script, which misses a stall that ends in a seek. **It has a blind spot:** congested viewers count as slow before and after the congestion too, even for `stalled_viewers_at_end`. No scenario file would therefore catch finding 14 again |
| `MakeRequest` in `stream_rate_limiter_test.cc` asks for a new unit each time | As strict: the assertions are the same, and would otherwise test the budget for retries. Its seek loop never changes the generation, so that reset has no test |
| `TestCatalog` can restore a title; new unit tests; three new scenarios | Stricter. No unit test covers when a viewer marks an exclusion as uncertain, or the demotion itself |
| `74befff`, which the fifth check left open | **Less strict, and its condition does not appear to hold.** Congested viewers alone made nodes back off in 5 of 7 runs. The new test describes the code correctly, but nothing now keeps viewers' paths from slowing a node. What that adds to finding 11 was not measured |

## Fifth check

It read the changes from `8a2979c` to `74befff` and wrote no fix. It ran `7263d38` and `929781d`, and read `dc7f16f` without running it.
The states of its findings are those at that time.

### Method

It reused the earlier checks' designed scenarios, real clients, history script and verdict on each refusal, and added:

- **52 designed and 20 random scenarios** with new seeds. 27 are double faults, in groups of 4 to 12, with links of 15 to 300 Mbit/s and
  titles of 0.12 to 6 Mbit/s. Others have one-way partitions, cuts between just two nodes, shared chains that seeks cancel, and crowds that
  seek, pause or resume.
- **12 scenarios with congested paths to viewers.** `downlink_mbit` only slows a viewer's reads, so a node sees a closed window and no
  congestion. Here a `tbf` on the router limits one to four of five load hosts, and only the viewers of the other hosts are judged.
- **38 files of `scenarios/faults`.** Time ran out before the others, and before the earlier checks' 100 random scenarios.

The history script dated a stall too late if the viewer paused during it. That is corrected, so **the fourth check's times for finding 4 may be
too high.** The finding was real: the column for `f923d8f` below was measured again.

### Promises and evidence

| Promise | `929781d`: 193 designed and 20 random scenarios, and 2 repetitions; all passed |
|---|---|
| Continuity | No stall with one fault; least slack 0.07 s, in a TLS run whose load timers ran 0.36 s late, and otherwise 0.60 s; fullest buffer 6.0 s. **See finding 4** |
| Integrity | 3,745,178 units correct and in order; after double faults, every viewer continued |
| Position | 38,234 resumes at `p` or `p - 1` |
| Durability | No title lost and no ingest failed |
| Admission | No resume refused; the longest wait for a first frame with one fault was 7.7 s; every kind of release freed its capacity. **See findings 7, 8 and 12** |
| A slow viewer harms only itself | In the 12 further runs with congested paths, no other viewer stalled. **See findings 10 and 11** |
| Pipelining | Ingress of at most 1.0 for each reconstructed unit, apart from the two collector baselines |
| One sender | At most 1.3% duplicate bytes; 5 switches over ten throttles of one node |
| Rebuild | Completed at full load through a seek of every viewer; 9% of the link or more with a healthy spare |

| Promise of the documentation | `929781d` |
|---|---|
| `play` writes exact units, and `--resume` starts at `p` or `p - 1` | 476 starts; no stall |
| An acknowledged ingest, replacement or deletion survives the loss of etcd and a disk | 181 ingests, 24 killed ones, 46 deletions; 124 exact exports; 4 ingests and one export exited with an error |
| Any gateway continues a playback | 3,840 segments, 12 takeovers; no late segment |
| An ended stream keeps its position, and a revoked one stays revoked | 12,512 lookups and 480 resumes |
| Recovery from a double fault takes up to about 20 s | In the new scenarios, the last stall ended after at most 12.7 s |

Not checked: real power loss, the 30-minute pause, 30-day retention, full-size links, paths with delay or random loss, DASH and browsers, and a soak.

### Findings

Numbers continue from the [fourth check](#fourth-check). Reading found no error in the cancellation of shared chains.

| | Finding | State |
|---|---|---|
| 4 | Viewers begin to stall more than 4 s after a double fault has ended | Not seen after a throttle on `929781d`. **Still seen after a partition from the viewers;** `dc7f16f` addresses that, and was not run |
| 7 | Viewers of a hot title are refused beside idle groups | **Open, and perhaps worse.** With a dead node in the title's group, copies served after 50 and 60 s on `7263d38`. On `929781d` none served in 120 s, and three healthy nodes backed off; one run each. From a healthy group they serve after 10 and 20 s |
| 8 | A reservation keeps the playhead of its admission | Fixed in `1355ee4`: 1 unexplained refusal, against 1,408 on `f923d8f`. With eight seeks of every viewer in a degraded group, 4,772 remain of 6,892, probably by the rule of finding 9 |
| 10 | On `7263d38`, congested paths to a fifth of the viewers made healthy nodes back off. With four fifths and no server fault, 7 other viewers stalled for up to 6.9 s | No such stall on `929781d`. Nodes still back off in 8 of those 12 runs, and in 8 of 90 runs without any network fault |
| 11 | Viewers with congested paths exclude healthy slots, and their reconstructions load the group | **Open.** With four fifths congested, the others fell to 0.42 s of slack and waited up to 7.5 s for a first frame; on `f923d8f`, 0.02 s and 11.2 s. With two fifths they kept 3.1 s |
| 12 | With one dead node, and another cut off only from the head-ends, `929781d` refused 989 requests at a load of 0.59. Nobody stalled, and `f923d8f` refused none | `dc7f16f` requires two suspected slots; not run |

| Finding 4 | `f923d8f` | `7263d38` | `929781d` |
|---|---|---|---|
| Scenarios with a stall that began later than 4 s | 7 of 10 of the harder ones | 1 of 22 | 1 of 27 |
| The latest stall | 7.4 s | 5.6 s, after a throttle to 1 Mbit/s | 5.7 s, after a partition from the viewers; 3.0 and 5.3 s in two repetitions |
| The latest in the other scenarios | 3.9 s | 2.2 s | 3.7 s |

Fewer stalls begin late, but each lasts longer, since an overdue unit yields: the late ones lasted up to 8.2 s.

Read, not run:

- Since `dc7f16f`, one late slice that the local queue refused slows the pacer, without a warning. That could renew finding 10, so the
  scenarios with congested paths need another run.
- Keepalives in both directions change the peer protocol, but `kProtocolVersion` is the same. Nodes from before and after `dfc671b` should not share a group.

### Every failed run

| Build | Run | Failure |
|---|---|---|
| `7263d38`, 94 runs | A partitioned and a throttled node | One viewer waited 10.3 s for a first frame, from 0.6 s before the double fault ended |
| | Real clients | One `play --resume` exited after 15 s without a head-end, as in the second check |
| `f923d8f` | A dead and a throttled node, with modest downlinks | One unexcused stalled viewer; stalls began until 9.1 s. The shaping below disturbed its timing; a later run passed with 6.8 s |
| All three | Congested paths: 40 of 41 completed runs | The runner counts the congested viewers' own stalls. Other viewers stalled in three runs on `7263d38` (1, 1 and 7: finding 10), and in one disturbed run on `f923d8f` (2) |

A first attempt shaped each connection with its own `tbf`. Thousands of them blocked the host's network configuration for nine minutes, so
20 runs were killed, and the timing of the others of that period is unreliable. The tables of findings use no throttle or partition timing
from it. 18 runs did not start, for an error in a script. 16 runs on `929781d` were stopped when `dc7f16f` replaced it.

### Changed tests, from `8a2979c` to `74befff`

| Change | Verdict |
|---|---|
| `egress_scheduler_test.cc` was replaced with its mechanism | As strict: both old properties remain, and cases were added. Its bound on idle time is wider, 0.25 ± 0.15 s instead of ± 10% of a slice, but fails without a backoff. It no longer covers a channel that blocks and continues |
| `74befff` replaces `IgnoresAMinorityOfCongestedSockets` | **Less strict, by design.** A minority of locally refused slices must now cause a backoff. The case for a minority of congested peers is as strict, and that for congested viewers is unchanged. Acceptable only if viewers cannot cause local refusals, which no test shows |
| `dc7f16f` changes `RecoveryCapacityTest` | As strict: it asserts the rule that finding 12 asks for |
| Two scenarios gained a bound on `last_underrun_s` | Stricter: the same seeds, workloads and other bounds, and exactly 4 s. The key agreed with the history script to 0.25 s |
| Five new scenarios; new unit, checker and simulator tests | Stricter. The scenarios come from these checks |

## Fourth check

It read the changes from `d3165ca` to `f923d8f` and wrote no fix. It was the first to check that no one is refused while there is capacity.
The states of its findings are those at `f923d8f`.

### Method

It reused the earlier checks' scenarios, real clients and history script, and added:

- **22 designed and 20 random scenarios,** such as a throttle that deepens in steps, sub-second pauses, a restart of a throttled
  node, a seek of every viewer during a rebuild, and four orders and kinds of double faults.
- **29 admission scenarios,** mostly with sessions of 25 s, so that a leaked reservation shows quickly. Viewers close or crash during
  outages of head-ends, nodes and etcd; spares are used or lost; one hot title has idle groups beside it.
- **A verdict on each refusal,** from the histories alone. A group's *load* is the cost of the streams that clients hold, over its
  [documented capacity](../docs/design/admission.md#capacity) without mirrors. A refusal counts as *unexplained* if some group is below 0.8 and
  no crowd at that playhead accounts for it. The margin is for the variance and busiest-link limits, so this misses small leaks.
- **Exact counts,** for those leaks. A client fills a group through the HTTP API after each kind of release.
- **A real pause of 29.5 minutes,** by four players in a full group, while every node restarted and one was then killed.

### Promises and evidence

| Promise | `f923d8f`: 103 designed and 100 random scenarios, and 27 repetitions; all passed |
|---|---|
| Continuity | No stall with one fault; least slack 0.38 s, in resumes of a whole premiere, and otherwise 0.59 s; fullest buffer 6.0 s |
| Integrity | 5,052,446 units correct and in order; after double faults, every viewer continued |
| Position | 46,025 resumes at `p` or `p - 1` |
| Durability | No title lost and no ingest failed |
| Admission | No resume refused; the longest wait for a first frame with one fault was 7.1 s. For refusals, see the next table |
| Pipelining | Ingress of at most 1.0 for each reconstructed unit |
| One sender | At most 1.1% duplicate bytes; 7 switches over ten throttles of one node |
| Rebuild | Completed at full load through a seek of every viewer; 9% of the link or more with a healthy spare |

| Case | Refusals on `f923d8f` |
|---|---|
| Steady churn, mass crashes of viewers, a rebuild, the loss of a spare, pauses of all nodes | None unexplained; the median load at a refusal was 1.06 to 1.23 |
| Revocations, closes, crashes, unused grants, crashes during a head-end outage, expired pauses | 179 of 179 streams fit again each time. Frozen viewers with open sockets took 70 s |
| Slow viewers or frequent seeks at moderate load | None |
| Hundreds of viewers arrive as the head-ends return; all viewers seek at half load | Up to 20 unexplained in a run, within 5 s, probably by the rule of finding 9 |
| Viewers close while every server is down | For about 35 s at a load of 0.64. The servers cannot tell them from viewers that will reconnect |
| A hot title beside idle groups; a crowd that has sought away | Findings 7 and 8 |

With a dead node, the survivors of a group that refused viewers sent 84 to 94% of their raw link rate (three runs on `33d2827`).

| Promise of the documentation | Real clients on `f923d8f` |
|---|---|
| `play` writes exact units, and `--resume` starts at `p` or `p - 1` | 391 starts; no stall |
| An acknowledged ingest, replacement or deletion survives the loss of etcd and a disk | 89 ingests, 30 killed ones, 14 deletions; 62 exact exports; 9 ingests exited with an error |
| Any gateway continues a playback | 3,848 segments, 10 takeovers; no late segment |
| An ended stream keeps its position, and a revoked one stays revoked | 12,104 lookups and 480 resumes |
| An unpause within 30 minutes is not refused (on `33d2827` only) | All four continued with exact bytes, while new viewers were refused |

The history script flagged four buffers of up to 6.08 s in two TLS runs. It counts from `play` events, and the load process ran 0.7 s late.

Not checked: real power loss, 30-day retention, full-size links, DASH and browsers. The links were too slow to reach the smaller
rebuild window of `d75ce03`, and no soak was run.

### Findings

Numbers continue from the [third check](#third-check).

| | Finding | State |
|---|---|---|
| 4 | Viewers begin to stall after a throttle has ended, while another node is dead | **Shortened, not removed,** by `678fd7c`; see below |
| 6 | Waits over 10 s when every viewer of a full, degraded group seeks | Fixed: at most 8.2 s in 12 runs on `33d2827`, 7.7 s in 21 on `b93849c`, and 6.6 s in 10 on `f923d8f` |
| 7 | With one dead node in a hot title's group, 275 of 420 viewers were refused for all 120 s beside two idle groups. Admission left no idle capacity for the copies | Improved by `1573741`, `b93849c` and `f923d8f`: copies serve after about 65 and 75 s. From a healthy group they serve after 10 and 20 s, instead of both after 17 s |
| 8 | A reservation keeps the playhead of its admission. A crowd that had sought away caused 1,957 unexplained refusals in 20 s; without seeks, 4 | **Open** |
| 9 | With sessions of 25 s and one fault, a first frame took 11.8 s. Units that are never played are not reserved, so the survivors stayed saturated | Fixed in `a036400`, which refuses new viewers while starts queue: at most 5.5 s in 9 runs |

| Finding 4: failed runs; latest start of a stall after the throttle | `33d2827` | `b93849c` | `f923d8f` |
|---|---|---|---|
| Throttled first, then another node dies | 1 of 10; 10.9 s | 0 of 21; 4.2 s | 0 of 10; 3.4 s |
| Dead first, so that the throttled node cannot be excluded | 6 of 7; 12.2 s | 0 of 7; 4.9 s | 0 of 2; 6.4 s |

A unit is released 4 s before its deadline, so stalls within 4 s concern units released during the double fault. Later ones break
continuity in its strict reading. A passed run does not exclude them: the runner ends a throttle's fault only when a status requested
3 s later shows the node healthy, so `unexcused_stalled_viewers` allows about 9 s, not 5 s.

### Every failed run

| Build | Run | Failure |
|---|---|---|
| `33d2827`, 90 runs | A throttled and a dead node, 7 of 17 | 1 to 4 viewers: finding 4 |
| | One random scenario | 95 viewers stalled before the first fault, while other programs kept 31.7 of the host's 32 cores busy |
| `b93849c`, 165 runs | Short sessions and a node cut off from viewers | Finding 9 |
| | Three large random scenarios | 26, 35 and 218 viewers stalled, while 21 runs shared 22 cores and load timers ran 0.4 to 1.0 s late |

All four random scenarios passed on `f923d8f` with idle cores left, one run each, so lack of CPU time is the likely cause.

### Open

- **Stalls can begin up to 6.4 s after a double fault with a throttled link has ended** (finding 4). With the dead node first, 23 stalls
  began later than 4 s in each of two runs on `f923d8f`, against 0 to 8 on `b93849c` and 16 to 41 on `33d2827`. The last commits may
  have lost part of the gain; two runs cannot tell.
- **Viewers are refused beside idle groups** until a copy is complete. With a faulty node in every group, no copy is made at all: about
  two thirds of the viewers were refused for the whole run.
- Seeks do not update the flash-crowd limit (finding 8).
- Read, not run: a viewer that reports no transfer margin and reads in bursts can be charged to the link up to twice since `678fd7c`.

### Changed tests, from `d3165ca` to `f923d8f`

No existing scenario has changed, nor has the runner or `tools/checker`.

| Change | Verdict |
|---|---|
| `IngestRun` moved to a header; a test double follows a changed signature | As strict: the same code |
| The new test of a copy's reserve waits 3 s before it fills the group again | As strict: the reserve now outlasts a request, and an added assertion requires that |
| `everyone_seeks_at_capacity.json`, `short_sessions_at_capacity.json` | Stricter. The first is finding 6 unchanged; the second is finding 9 with shorter sessions, and ends with the partition |
| New unit and simulator tests | Stricter |

## Third check

It read the changes from `da4d913` to `33d2827` and wrote no fix. It did not read the gateway's and the media code's changes.
The states of its findings are those at `33d2827`.

### Method

It reused the [second check](#second-check)'s 28 designed and 60 random scenarios, its real clients and its history script, and added:

- **20 designed scenarios** aimed at the changes: downlinks at the documented minimum and at the threshold for a second startup unit,
  mildly slow nodes in groups of 3 and 4, slow disks during bursts in a group of 12, small units, a hedged failover followed by another
  fault or a seek, look-ahead and TLS with slow nodes, an overload of every node, head-ends and an etcd member that miss two
  compactions, and 14 resumes of a whole premiere. Two files of `scenarios/faults` ran with them.
- **20 random scenarios** with new seeds, more slow disks and links, and downlinks from 6 times the mean bitrate.
- **Ended streams.** About 1,500 streams end while nodes restart, and 30 are revoked. All are looked up and some resumed: after archiving,
  a restart of every server, stale position files on each node in turn, corrupt archives on three nodes, and each disk erased in turn.

Up to 20 runs shared 22 cores, which were then about 85% busy. Repetitions measured failure rates, and every run is counted.

### Promises and evidence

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

### Findings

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

### Every failed run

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

### Open

- **Finding 4 breaks continuity in its strict reading,** not only the checker's allowance of 5 s. The link is healthy again, one node is
  dead, and the backlog is the system's own. The affected streams never needed an unrecoverable unit, and some were admitted during the
  recovery. It needs an earlier double fault, and bytes, order and positions stay right. `throttled_and_dead_node.json` therefore fails
  in some runs; [last-resort.md](last-resort.md) has the cause and the attempts. Refusing new viewers during the recovery was not tried.
- **Bursts of all viewers have the least margin.** With 14 resumes of a premiere, the least slack was 0.72 s on `e02428a` and 0.33 s on
  `33d2827`, one run each. The later commit lets waiting starts compete with playing streams, which may be the cause.
- Look-ahead can stall a viewer in a burst during a fault, as [documented](../docs/design/admission.md). It is off by default.
- The last three items of the second check's [list](#left-open) remain. Its first two did not recur: random scenarios 11 and 20 passed
  on all three commits, and no stall began later than 3 s after an overload of every node.

### Changed tests, from `da4d913` to `33d2827`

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
| `GroupOfThreeTest` no longer resumes an idle stream after a power loss with a dead node | Less strict on availability, stricter on positions: that case cannot be told from a stale disk. Accepted; [documented](../docs/design/positions.md) |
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
