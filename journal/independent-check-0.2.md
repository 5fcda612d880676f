# Independent check of 0.2

## Fourth check: 09e16de

The third check's 14 scenarios and 14 scripted checks ran once more, with TLS and new seeds, on six cores of a busy 32-core host. Timers of the
scenarios' load processes were at most 0.16 s late. Of 154 verdicts, one failed: a shortfall's last stall ended more than 10 s after
capacity had returned. One of four added runs failed too, with seek loops. This pass does not include the soak (finding a).

**Finding d is fixed**, including the third check's finding 3. In four runs that stopped the only head-end for 4 s around a gateway's death,
all 20 paused players could unpause on a full group. So could the 20 of the other four variants.

### Open findings of this pass

1. **Stalls still outlast a shortfall (finding b).** The stalled share was 3 to 8 points above the missing share of the links, and no stall
   began after capacity had returned. In two runs, new viewers were admitted while admitted ones were still stalled. No change addressed this.

   | Links | Stalled | Played in the last 20 s of the throttle | Last stall ends after the return | Admitted before that |
   |---|---|---|---|---|
   | 50%, sessions of 120 s | 53% | 43% | 8.7 s | 80 |
   | 60% | 44% | 53% | 12.1 s | 69 |
   | 60%, feature films | 48% | 60% | 9.0 s | 0 |

2. **Viewers that seek in a loop can cause the refusal of new viewers (finding e).** That follows the documented
   [admission rule](../docs/design/admission.md) on seeks that are queued for 2 s, but contradicts the promise that a misbehaving viewer harms only
   itself. Eight nodes had links of 30 Mbit/s, and a new stream was requested about once a second. No admitted viewer stalled. Each row is one run.

   | Viewers | Seeks a minute, each | Refused of 40 | Note |
   |---|---|---|---|
   | 48 | 0.3 | 0 | The group reported a capacity of 139 at the end |
   | 48 | 600 | 3, the first ones | The group reported a capacity of 103 at the end |
   | 24 | 600 | 0 | Inconclusive: the requests were slow, and the last ones followed the end of the load |

### Promises in this pass

| Promise | Verdict | Evidence |
|---|---|---|
| Continuity | Held | With one faulty node in a group, no viewer with a sufficient downlink stalled. Just above the minimum downlink, the slack was 0.59 s. No buffer exceeded 6 s |
| Integrity | Held | No wrong or misordered unit. With two corrupt pieces of a stripe, export failed, the gateway answered 503 and `play` stalled |
| Position | Held | No violation in 273 resumes. After four power losses, all 40 CLI and four HLS resumes were at `p` or `p - 1` |
| Durability | Held | Titles matched the model after those power losses and nine further wipes or restores of etcd |
| Admission | Finding e | Refusals were explicit, and no admitted viewer was refused. With sessions of 60 s, no start or seek waited over 0.39 s |
| Pipelining | Held | A node received at most 1.0 units for a reconstruction, in groups of 4, 5, 8 and 16 |
| One sender | Held | Of 1,440 exclusions in four pauses, none was repeated or outside a pause. Duplicates were 0.06% |
| Rebuild | Held | Feature films were rebuilt in a full group at 18 Mbit/s of 100, through seek bursts, without a stall |
| Shortfall | Finding b | Every stalled viewer continued |
| Access | Held | 78 pairs of credential and route were right, and six kinds of revocation gave 403 |

The viewer library, CLI, HLS, DASH, HTTP API and runbooks passed the same checks as in the third check. An added run configured four nodes
for 5 Gbit/s, which selects four connections to each peer. None of its 60 viewers stalled through a pause, a partition, a kill and a
rebuild. Its links were under 1% busy, so saturated fast links remain unchecked, as does the rest of the third check's list.

### Changes since 4c99a22, judged by reading

- 09e16de admits all looping viewers of `seek_loop_test.cc` before any starts. Their count and spacing, the disk rate and the bound on
  another viewer's seek are unchanged, so the test is as strict about seek latency. The old setup also asserted that new viewers are admitted
  beside running seek loops. That assertion conflicts with the admission rule and is gone; see finding e. No other test became weaker.
- 8dd4d42 adds no test, so the stopped owner of finding d has no regression test in the repository.
- 8dd4d42 reads the stored record only for a stream that the owner considers playing. If the polls miss an *unpause* before the gateway dies,
  and the player never returns, its reservation lasts until `max_pause_s` instead of `reconnect_grace_s`. This was not run.

## Third check: 4c99a22

Fourteen new scenarios and scripted checks of local clusters ran with TLS, beside other work on a 32-core host. Timers of the load
processes were at most 0.16 s late. The first pass and the soak used 4c99a22. The second pass used new seeds and a build of the
fixes e0e6e15, 6785ee4 and 68d86ad, made shortly before they were committed. Two figures are those of the two passes.

### Open findings

1. **The soak still exceeds its bound on node memory (finding a).** The growth was 3.8 MiB against 3; the largest node went from 33.6 MiB
   at 600 s to 36.7, in steps at seek bursts, partitions and a rebuild (1.3 MiB). That suggests a high-water mark, but one run does not
   exclude a leak. Disk growth was -0.2 MiB, and every other bound held. No viewer of
   624 stalled in 144 events. `scenarios/open/soak_memory_growth.json` is the run.
2. **A shortfall stalls too many viewers for too long (finding b).** One node was dead, and the other links were throttled for 30 s.
   No stall began after capacity had returned. `scenarios/open/shortfall_films.json` is the first run of the last row, with an added
   bound of half the viewers, 214, against the report's 240. No report key bounds the end of a stall.

   | Links | Stalled | Played in the last 20 s of the throttle | Last stall ends after the return | Admitted before that |
   |---|---|---|---|---|
   | 50%, sessions of 120 s | 55%, 51% | 45%, 45% | 4.4 s, 11.6 s | 0, 130 |
   | 60% | 52%, 47% | 54%, 55% | 11.4 s, 10.0 s | 0, 25 |
   | 60%, feature films | 53%, 54% | 58%, 57% | 16.8 s, 13.8 s | 0, 0 |

3. **A paused player can lose its reservation if its gateway dies while the group's owner is paused.** With the fixes, the only head-end
   was stopped for 4 s around the gateway's death. The unpause on a full group, 50 s later, was refused in 6 of 6 runs for a player that
   had paused during that stop, and in 5 of 6 for one that had paused earlier without fetching a segment. The likely cause is that nodes
   report a detached pause for only 2 s, and the owner releases a stream without reading its record. Scenarios have no gateways.

### Findings that were fixed

| Finding on 4c99a22 | Cause | With the fix |
|---|---|---|
| Finding d remained: 9 of 10 paused players were refused after their gateway's death | Nodes took the pause state from the download, not from the player's reports | 68d86ad: none of 25 |
| A playing player that had downloaded its whole title counted as paused, and was refused after `max_pause_s` | The same | All states are right with buffers of 6 to 200 s |
| One viewer that waited for a lost unit made a node lag. A spare replaced it; without one, the repairing ingest was refused | Each retry counted as a failed read | e0e6e15: no suspicion, and the ingest succeeds |
| `nodes retire` was refused directly after `groups remove`, in 2 of 2 runs | The other head-end's cached state | 6785ee4: it succeeds |

Of the earlier findings, c is fixed: with sessions of 60 s, no start or seek in four runs waited over 0.33 s. Finding 1 of the first check did
not recur in nine repetitions of its sequence, where `cluster up` took at most 2.7 s. Its finding 2 is fixed, and 7ff79e9 closes 3, judged by reading.

### Promises

| Promise | Evidence |
|---|---|
| Continuity | No stall in the soak, in a feature film's premiere with a kill and a skip, or beside congested paths. None on downlinks just above the minimum through four kinds of fault, with 0.56 and 0.83 s of slack. No buffer exceeded 6 s |
| Integrity | No wrong unit with corruption, failed reads and three faulty slots; every stalled viewer continued. With two corrupt pieces of a stripe, export failed, the gateway answered 503 and `play` stalled |
| Position | No violation in 189 and 198 resumes through kills of all head-ends and all servers, or in the soak's 1,027. After 12 power losses, all 120 CLI and 12 HLS resumes were at `p` or `p - 1` |
| Durability | Titles matched a model of saves, replacements and deletions after those power losses and 27 further wipes or restores of etcd, many with an empty or stale disk |
| Admission | Refusals were explicit, and no reconnect was refused. With sessions of 60 s, the surviving links were 86% busy. Open finding 3 |
| Pipelining | A node received at most 1.0 units for a reconstruction, in groups of 4, 5, 8 and 16 |
| One sender | Four pauses of 4 s stalled no viewer with a sufficient downlink. Of 3,154 exclusions, none was repeated within a pause or outside one. Duplicates were at most 0.05% |
| Rebuild | Feature films were rebuilt in a full group at 18 and 16 Mbit/s of 100, through seek bursts and a restart of the head-ends, without a stall |
| Shortfall | Open finding 2; every stalled viewer continued |
| Access | 78 pairs of credential and route were right. Six kinds of revocation gave 403 in both renditions, on two gateways, and after a restore of an older snapshot. A removed key gave 401 |

A power loss was a copy of the cluster's loop device image, without the file system's unsynced writes; a control file was lost each time.

| Interface | Evidence |
|---|---|
| Viewer library | A separate player made 11 seeks through node faults, with 45 exact units and no stall |
| CLI | `play` was exact and had no stall through node faults, also near the end of a 2 h title, and through a key rotation |
| HLS and DASH | On a full group, 1,680 segments were exact and on time for a 6 s buffer, through seeks, rendition changes, and the loss of nodes, head-ends, etcd and a gateway. FFmpeg decoded the source's 360 frames from each protocol |
| HTTP API | Invalid requests got 400 or 404, and eight concurrent requests with one idempotency key got one stream |
| Runbooks | Node and disk replacement, a rolling restart, an etcd wipe, and adding, draining and removing a group stalled none of 110 viewers. A backup restored a title of an abandoned group |

Not checked: browsers, CPU and disk shortfalls, links above 200 Mbit/s, a pause of 30 minutes, and the 30 days for which positions are kept.

Two verdicts of the first pass were errors of the check. It allowed six sender switches where four pauses need eight; it now also allows each
viewer only one exclusion for each pause. And it had not declared an outage of the head-ends, so nine new viewers' waits counted as stalls.

### Changed tests

The changes from 71c93b7 to 5d331e9 are as strict as before, or stricter. 44f6fc7 had removed the bound on `viewers_mean` from
`premiere_long_film.json` without a reason, and 5d331e9 restores it. That scenario was not run.

## Second check: 5ca6596

| Finding | Observation |
|---|---|
| a | In the 30-minute soak, node memory grew by 8.0 MiB (bound 3) and node disks by 3.8 MiB (bound 1) |
| b | After a group-wide link shortfall with a node dead, stalls lasted up to 23 s beyond the return of capacity, while new streams were admitted. 62% of the viewers stalled where 40% did not fit |
| c | With sessions of 60 s, a group admitted too many viewers, and starts waited up to 10 s |
| d | A paused HLS player whose gateway had died was refused its unpause on a full group after 30 s |

## First check: 24ad98f

Commit 24ad98f was checked on local clusters with TLS, under light load.

### Findings

1. **`cluster up` did not return within 90 s in one run; the cause is unknown.** Two groups of three nodes, no spare.
   With title changes before each step: kill all nodes and restore an old etcd snapshot; wipe etcd and one node's disk;
   then restore the old snapshot together with an old copy of another node's disk. The logs show the catalog restored
   and that node's rebuild complete within a second, but no `rebuild_completed` on the head-end. The titles were not
   read afterwards. The opposite order passed.
2. After corruption in two slots, `verify` fails at once, but `titles --damaged` stays empty for 4 to 8 s. After an
   ingest of the source in that interval the export still failed. A later ingest repaired the title.
3. `PlaybackChecker::OnUnitHedged` excuses duplicates of any unit for 5 s, and the checker does not bound hedges.
   That is weaker than before, when exclusions were at least 8 s apart.

### Promises

| Promise | Result |
|---|---|
| Continuity, rebuild | A 4 s pause, a lost disk, a rebuild, a second dead node, no head-ends or etcd: 6 viewers had no stall and exact bytes; 121 HLS segments were exact |
| Integrity | One corrupt slot: exact export. Two: an explicit error. Two dead nodes: one stall, then exact bytes |
| Position | After killing every process and restoring a snapshot, unit 4 resumed at 3; a backward HLS seek was kept |
| Durability | 6 of 7 rounds of etcd and disk faults matched the model; the seventh is finding 1. A backup restored both renditions, and a corrupt one was refused |
| Admission | An explicit refusal at 21 reservations; with a dead node, seeks and a resume succeeded, and the playing viewer had no stall |
| Access | Roles and links granted nothing extra. A revocation held on two gateways and renditions, also after a snapshot restore |
| Pipelining, one sender, shortfall | Not measured; neither were power loss and rebuild at peak load |

FFmpeg decoded the same 200 frames from HLS, DASH and the source.

### Changed tests

No existing scenario changed, and the scenario checker is stricter. The catalog wipe test expects a new epoch and is as
strict. The gateway tests drop pacing and a playback's expiry with its link, both documented changes. The push schedule
tests are as strict. The lag detector's slow link test and the bound on the joint gain of seek loops have no direct unit
test replacement. The arrival monitor, overload limit and reservation tests were compared by name only, and the
simulator's runtime was not read.

### TLS

Reading found no error in nonces, key derivation or key updates, and no race in `Channel`'s use of threaded writes.
`ThreadedConnection::Write` ignores `is_writing`, so callers must not mix it with `WriteBuffers`. Deviations from RFC 8446:
the record layer sends no alerts, including `close_notify`; a server ignores a `NewSessionTicket`; and application data
between the fragments of a handshake message is accepted.
