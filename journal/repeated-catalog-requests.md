# Late and repeated requests for the catalog, the cluster and storage

What makes a late or repeated execution of each mutating request harmless; [streams and accounts](repeated-requests.md) have their own
table. Tests without a path are in the simulator or beside the source, and paths are in `tests/reproductions`. A row without a test was
checked only by reading. Every request with a command number is also dropped once its connection has closed (`AbortedRequestTest`).

| Request | Guard | Test |
|---|---|---|
| `POST /v1/commands` | Only raises the counter | |
| `POST /v1/groups` | Names the total, and is refused below the number of any removal | `AFormationDoesNotUndoALaterRemoval` |
| `PUT`, `DELETE .../drain` | The group's `drain_command` | `ALateRequestDoesNotUndoALaterCommand` |
| `DELETE /v1/groups/{group}` | Refused below `drain_command`; final, and indexes are not reused | `ARemovalDoesNotFollowALaterDrain` |
| `POST .../abandon` | Probes the group when it runs, and commits within 6 s of that; final | `AbandonmentGuardTest` |
| `PUT`, `DELETE .../maintenance` | The slot's `command` and `request_hash`. A repetition succeeds and changes nothing | `leads/paused_headend_ends_later_maintenance.py` |
| `POST .../replace` | The same | `ARepeatedReplacementSucceeds` |
| `DELETE /v1/nodes/{name}` | The name's `retirement_command` spares a node that has joined since | `ARetirementSparesTheNodeThatHasRejoinedWithAnEmptyDisk` |
| `DELETE /v1/headends/{name}`, `/v1/gateways/{name}` | Refused while the server runs, and its next heartbeat lists it again | |
| `PUT /v1/gateways/{name}` | None. A late one shows old figures until the next, or lists a retired gateway again | |
| `POST /v1/catalog/rebalance` | Starts nothing at or below `rebalance_command` | `ARebalanceDoesNotStartAgain` |
| `POST /v1/catalog/restore` | Stores nothing | |
| `PUT`, `DELETE .../preparation` | The title's `preparation_command`, which its markers keep | `AReleaseDoesNotUndoALaterPreparation` |
| `DELETE /v1/titles/{name}` | `version`; without it, dropped once its connection has closed | `AbortedRequestTest` |
| `POST .../ingests` | Publishes nothing, and a surplus ingest expires. A retry after a lost publish names the last version that it saw | `catalog/lost_publish_response_undoes_later_changes.py` |
| `POST .../publish` | The ingest id: a repetition returns the first result, and an aborted or expired ingest is refused | The same |
| `POST .../renew`, `DELETE .../ingests/{id}` | Affect only that ingest, and only until it is published | |
| `RegisterNode` | Compare-and-swap; a retired disk is refused. After a late one, the poll's hash of the record makes the running process register again | `storage/moved_disk_returns_as_retired.py` |
| `ReserveSpare` | The latest wins, and a release names its group. A late one delays an assignment by 10 s | `LostFormationTest` |
| `PollNode` | A configuration needs a higher version, and may lack no assignment, term or command. `lost_group_id` moves only an empty node, which can rejoin | `catalog/paused_headend_repeats_cancelled_drain.py` |
| `RelayGroupProbe` | Stores nothing | |
| `PeerHeartbeat` | The process's sequence number, and the same rule for its configuration | |
| `ExchangeStamp` | A node keeps the stamp that includes the other | `stripecast-simulate --rollbacks` |
| `PutMarkers` | The stamp's epoch, the marker's revision, and a tombstone is final | The same |
| `BuildMirror` | Merges its marker in that way; layers above the newest marker's level are collected | |
| `CopyReplica`, `WritePieces`, `PrepareReplica` | A replica id is used once, and complete files are immutable. Files without a commit marker are collected | |
| `ScrubReplica` | Writes only pieces that match the manifest | |
| `AwaitDamageRecord` | Records the node's latest report, not the request | |
