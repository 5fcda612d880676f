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

A lost group always returns, after at most 25 s: no run abandons one. No run of this check used TLS.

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
