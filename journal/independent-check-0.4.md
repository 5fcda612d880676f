# Independent check of 0.4

A model-run reviewer who had written none of the code listed the new promises, extended the [history recorder](../tests/README.md#the-history-recorder), and ran it on 16 cores of a
32-core host whose load average was 90 to 150. The reviewer wrote the fixes below, which have had no second reader. Its review of changed tests is in [changed-tests-0.4.md](changed-tests-0.4.md#fourth-review).

## What 0.4 promises, and what checks it

The promises of the [earlier checks](independent-check.md) still apply, and their rules run in every seed.

| Promise | Source | The recorder |
|---|---|---|
| Each rendition of a title with tracks has the ingested samples, through replacements, drains and restores | tracks.md | `BRIEF-2`, `CAT-1`, `CAT-3`. Audio is compared only for library viewers |
| Tracks can be added and removed under playback | tracks.md | **Not checked** |
| A node's unit is the ingested one, also by reconstruction; a revoked stream gets none | unit-requests.md | `BRIEF-2 unit bytes`, `SEC-2` |
| A loader does not stall through a node's or a gateway's fault | loader.md | **Not checked**; it has no loader. The scenarios and browser tests do |
| The gateway's cache gives a revoked or resumed playback nothing, and mixes no versions | security.md | `SEC-2`, `GW-2`, `BRIEF-2 segment bytes` |
| With two parities, two faulty nodes in each group stall nobody, fail no call and lose nothing | failure-handling.md | New: `--parity-count 2` allows two faults in each group, and loses two disks in a power loss |
| With three groups, the loss of one fails no signing or list, and no start of a title that another group serves | accounts.md | New: `ISO-2`, `ISO-3`, from 5 s after a group is killed, paused or cut off |
| It stalls no viewer of a title that it lacks | accounts.md | New: `ISO-1` |
| A list marks a position stale only without its group | accounts.md | `POS-1 stale` |
| A stream leaves a lost group with its id and position; a drain stalls nobody; a revoked viewer does not move | failure-handling.md | New: `MOVE-1` and `MOVE-2` allow 15 s. `POS-1`, `BRIEF-1` and `SEC-2` apply during moves |
| The viewers that a shortfall sheds move | failure-handling.md | **Not checked**; no fault slows a link |
| An edge serves the right bytes, accepts a current playback, and refuses a revoked or resumed one after 10 s; the gateways do so at once | cdn.md | New: `CDN-1`, `CDN-2`, `BRIEF-2 edge bytes`, with nginx or Varnish |
| The CDN's origin reservation, and positions from CMCD | cdn.md, players.md | **Not checked** |
| Viewers of a partial copy play from any position, through faults | catalog.md | New: `--crowd-size` admits a crowd, and then plays four streams and eight segments at random positions. It does not record which group served them |

A lost group always returns, after at most 25 s: no run abandons one. No run of this check used TLS; the [second](#second-check-with-tls-and-machines) did.

## Runs

| Seed | Code | Groups | Faults | Violations | Checks |
|---|---|---|---|---|---|
| 711 | `eaed5cc9`, the earlier recorder | 3 of 4 | 55 of all kinds | 0 | 175,166 |
| 712 | The same | 4 of 4 | 45 | 0 | 162,001 |
| 1 | With the CDN mode | 3 of 4 | None: an error in the new recorder | Only that | 66,563 |
| 801 | With the first version of moves | 4 of 4 | 11 outages of a group | 2 positions, and 11 starts (below) | 189,769 |
| 802 | The same, and Varnish | 3 of 5+2 | 70 | 0 | 158,832 |
| 801 again | With findings 1 to 3 fixed | 4 of 4 | 11 outages of a group | 0 | 223,870 |
| 803 | The same | 4 of 4 | 47 | 4 statuses of the edge | 256,533 |
| 804 | With partial copies, without the fixes; 5 of 7 crowds used one | 3 of 4, 30 Mbit/s | 28 of nodes, head-ends, etcd and gateways | 1 status | 222,922 |
| 805 | With partial copies, and findings 1 to 4 fixed | 4 of 3 | 45 | 1 needless `is_stale` | 234,406 |
| 806 | The same | 3 of 5+2 | 42, with outages of groups and of all gateways | 0 | 243,042 |
| 807, for 90 s | The same; 4 of 4 crowds used a partial copy | 4 of 4, 30 Mbit/s | 6: kills of a node, a group or all gateways | 1 resume got 404 | 78,248 |

The new fault kinds changed the sequence that a seed draws. `mutate` detects all 32 falsifications in the second record of seed 801. No run had a wrong byte, a lost title or revocation, or an unexcused stall.

Ten files of `scenarios/faults` with slow links, partitions, spares and groups of three and four passed in the simulator with the peer leases, one seed each.

## Findings

| | Finding | State |
|---|---|---|
| 1 | [A rolling restart stalled the viewers](bugs/cluster-restarted-node-without-leases-is-active.md) | Fixed |
| 2 | [A list had the position from before a seek](bugs/streams-move-hides-seek.md) while its stream moved | Fixed. The fix caused the violation of seed 805 |
| 3 | The first report after a move was not durable; the same file | Fixed |
| 4 | While no gateway was up, nginx answered 500 to a miss with a stored authorization | It answers 503. Only the recorder checks this |
| 5 | [A start gets 400 during a restore](bugs/catalog-stub-rendition-lasts-no-time.md) | Open |
| 6 | [Two groups never exchange a missed idempotency key](bugs/shards-unknown-after-two-faults.md#second-reading) | Open |
| 7 | [A resume got 404 during a replacement](bugs/streams-resume-during-replacement-is-not-found.md) | Open, without a test |

The 11 starts of seed 801 were for a title that a rebalance had just moved to the lost group. Its complete old copy was still pinned in a healthy group, but a retiring replica takes no new streams,
as the API documents. The rule now counts only the other replicas. Using such a copy in an outage would be an improvement.

## Second check, with TLS and machines

Another model-run reviewer repeated the check on six cores that it shared with CI, at load averages of 12 to 200. It wrote the fixes below, which have had no second reader. Its review of changed tests is the [fifth](changed-tests-0.4.md#fifth-review).

| New promise | Source | The recorder |
|---|---|---|
| A machine counts as one node of each group | deployment.md | `--disks-per-machine` kills, pauses, isolates, partitions, wipes, reverts and maintains machines, one for each parity. All rules for tolerated faults apply |
| A window lasts through faults; no start or media follows an end or a title's revocation; positions stay | rights-and-reports.md | `RIGHTS-1` to `RIGHTS-5` |
| Each stream has one viewing record, which neither loses nor repeats time | rights-and-reports.md | `VIEW-1` to `VIEW-3`, for library viewers only. The lower bound omits plays during outages |
| A CDN's origin uses TLS | cdn.md | The edge now also runs with `--with-tls` |
| An unsaved title's window survives etcd | guarantees.md | Not in the recorder. A random sequence of windows, ingests and deletions at `2b871327` had no wrong answer in 237 reads after 51 losses of etcd |
| Loaders, shortfalls, link borrowing, height limits, downloads, backups, ingest jobs, the rolling restart | | **Not checked**; no fault slows a link |

Each run has faults for 240 s. All but 901 have machines, and all but 925 have TLS. The code is named by the findings that it has fixed.

| Seed | Code | Groups | Faults | Violations | Checks |
|---|---|---|---|---|---|
| 901 | `1675f8b2`, the earlier recorder | 4 of 4 | 35 | 0 | 82,258 |
| 902 | `1675f8b2` | 3 of 4 | 42 | 10 of finding 1; 74 of the recorder | 132,914 |
| 903 | The same; crowds. A first start had an invalid group size | 3 of 5+2 | 30 | 13 of finding 3; 10 of finding 8; 1 of the recorder | 257,474 |
| 904 | The same; outages of groups | 4 of 4 | 16 | 2 of finding 7; 244 of the recorder. Its totals showed finding 2 | 228,781 |
| 905 | 1 | 2 of 5 | 42 | 4 of finding 7; 1 of the recorder | 266,947 |
| 906 | 1, 2; outages of groups, crowds | 4 of 4 | 14 | 1 of the recorder | 225,633 |
| 907 | The same | 3 of 6+2 | 44 | 0 | 238,611 |
| 908 | 1 to 4; partitions and pauses | 3 of 4 | 25 | 8 of the recorder | 204,189 |
| 909 | The same; crowds | 3 of 5+2 | 61 | 1 of finding 5 | 239,277 |
| 910 | `de0b8713`; crowds | 4 of 4 | 47 | 2 of finding 5 | 216,758 |
| 911 | The same; power losses | 3 of 3 | 4 | 2 of finding 6, which ended its faults | 117,269 |
| 912 | `dfce0cc0`, 1 to 5; crowds | 4 of 4 | 23 | 0 | 186,028 |
| 913 | The same; power losses and bursts | 3 of 5 | 56 | 0 | 148,078 |
| 914 | The same; crowds | 3 of 5+2 | 33 | 0 | 173,275 |
| 921 | **`2b871327`, after the last fix** | 3 of 4 | 44 | 0 | 107,129 |
| 922 | The same; crowds | 3 of 5+2 | 38 | 0 | 99,200 |
| 923 | The same; outages of groups, crowds | 4 of 4 | 20 | 1 lookup took over 1 s, while the host's load made 1 s the median | 103,091 |
| 924 | The same | 2 of 8 | 22 | 2 of finding 9 | 187,987 |
| 925 | The same; outages of groups, Varnish | 4 of 4 | 17 | 4 of finding 10; 34 of finding 11; 2 lookups took over 1 s after a machine's death | 274,865 |

No run had a wrong byte, a lost title or position, media or a start after a revocation, or an unexcused stall. `mutate` detects all 40 falsifications in the record of seed 906.
The simulator passed 100 new seeds each with `--moves`, `--shards` and `--rollbacks` after finding 1, and 20 with `--shards` after finding 5.

| | Finding | State |
|---|---|---|
| 1 | [A node without the grant counted up to 10 s too much](bugs/positions-node-without-the-grant.md) | Fixed |
| 2 | [A move from a lost group lost a stream's first seconds](bugs/viewing-time-lost-with-a-group.md) | Fixed; a limit remains |
| 3 | A delayed stop ended a restarted stream; the file of finding 1 | Fixed |
| 4 | A gateway never reset its abandoned connections; the same file | Fixed |
| 5 | [A list had a stopped stream as playing](bugs/shards-outdated-copy-lists-stopped-stream.md) | Fixed while its group is available |
| 6 | [A new group of three stayed unavailable](bugs/cluster-new-group-of-three-stays-unavailable.md) | Open, with a test |
| 7 | A head-end signs with its own copy of the catalog, so a ticket from just after a new window lacks its end: 22 of 36 did at once, and none of 36 after 0.3 s. Like an earlier stream, it needs a head-end to end on time | Open |
| 8 | Lists failed for 0.6 s while the shards moved to a new group, just after the faults of two machines | Not traced |
| 9 | `max_streams` was still exceeded after 2 s, twice, in a cluster that went from two groups to one and back while a machine restarted | Open, not traced, without a test |
| 10 | The active list had a revoked stream as `paused` with `is_stale` while its group was cut off; the file of finding 5 | Open, without a test |
| 11 | A removal failed, and the drain was cancelled. The group then refused its streams' calls for 27 s, which fits the export's `kFreezeTimeout` of 30 s | Open, without a test |

Findings 9 to 11 came after the last change of code.

**Changes of the checker, each after a failed run.** None has had a second reader.

- The new rights client had three errors: it did not expect 401 after a hard end, signed ends that had passed, and left a paused playback at the end.
- A window's end now allows a player's buffer, as the guide says, instead of nothing. That hides finding 7 while a head-end runs.
- A viewing report may fail while the shards move.
- An existing rule now permits `is_stale` from a head-end that was cut off from etcd while the stream's group was added.
