# Independent check of 0.2

## Third check: 4c99a22

Finding d remains: the nodes take a gateway stream's pause state from its download, not from the player's reports. The other
results are pending.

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
