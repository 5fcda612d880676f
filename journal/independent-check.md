# Independent check of the promises

By a reviewer who wrote none of the system. The runs use groups of 8, links of 50 Mbit/s and titles of 1 Mbit/s, with
more viewers offered than admission takes (about 230 a group). Besides `tools/checker`, a separate script read the raw
histories for play order, gaps between plays, equal checksums across viewers, and resume positions without any excuse.
Each figure is one run on three cores of a shared host. A first batch of three concurrent runs saturated those cores
(load average 150, timers up to 1 s late, stalls before any fault); only its order, bytes and positions count.

## Promises and evidence

| Promise | Faults | Result |
|---|---|---|
| Continuity | `rolling_faults_at_capacity`: seven nodes in turn paused, partitioned, restarted or killed | No stall; least slack 0.94 s; fullest buffer 6.0 s |
| | `corrupt_node_at_capacity`: every piece of a node corrupt, then a rebuild | No stall |
| | `unreadable_node`, `mirrors_through_rebuild` | Findings 1 and 2 |
| Integrity | A kill and a 20 s partition in one of two full groups | 14,115 plays in order, no wrong byte, no stall in the other group; every viewer continued |
| Position | `resumes_during_outages`: seeks and viewer crashes while etcd and all head-ends are down | All 345 resumes at `p` or `p - 1`; findings 3 and 4 |
| Durability | `test_disk_damage.py`, with real `play --json`: five kinds of metadata file corrupt, truncated, empty or missing; a former holder with the only copy | Playback and export are byte-exact; finding 5 |
| Admission | Reconnects in full groups after 37 s without a control plane | None refused |
| | Ten viewers that seek after every first frame, in a full group, with a kill | The other 224 had no stall and 2.56 s of slack; the ten waited up to 21 s |
| Pipelining | All scenario reports | Ingress for each reconstructed unit is 1.0 |
| One sender | `rolling_faults_at_capacity` | 0.11% duplicate bytes; up to 15 switches of one viewer over the seven nodes' faults |
| Rebuild | `mirrors_through_rebuild`: kill, seek burst, rebuild, second kill | Completes at 14% of the link, after the fix of finding 2 |

Not checked here: real power loss, the 30-minute pause and 30-day retention (the simulator has them), full-size links,
the gateway under faults, and that no viewer is refused while capacity remains.

## Findings that are fixed

1. **A live node whose reads all fail stalled a full group.** It reconstructed its own units without prefix XOR, which
   admission does not reserve. It was lagging only while late, so viewers returned to it after each hold-down, and a seek
   burst gave 641 stalls (load average about 100). It now stays lagging for 30 s after most of its reads have failed: 21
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

## Open

- **Recovery from a double fault at full load is not clean.** The second node returned at 40 s, and the last gap ended at
  55 s; 27 viewers stalled after 49 s, nearly all of them not for the first time. The likely cause is that the stalled
  viewers continue in phase. To reproduce: two full groups, kill `node:0.1` at 15 s, partition `node:0.5` from 20 to 40 s.
  At light load (`double_failure.json`) no stall begins later, but the last one still ends 9 s after the restart.
  [Slow nodes](slow-nodes.md#recovery-from-a-double-fault) has the real cause and the fix.
- A group whose owner dies while etcd is down admits and resumes no one until etcd returns (37 s in the run), although
  other head-ends are up. The checker counts that as head-end downtime. [positions.md](positions.md) has the reason, and
  the fixes of two other findings: a delayed resume of a crashed client, and a stale disk in a group of three.
- A damaged `identity.json` stops the node until an operator removes the file. Its data is kept.
