# The CPU cost of a start

Status: the announcements are gone, and an operation of the accounts benchmark needs a quarter of its packets; see [the second round](#the-second-round). **The goals for CPU time are still missed.**

The sections before that one are of the first round. All runs had TLS and one group of 7+1, on eight cores of a host with a load average of 100 to 140. The builds of each table ran at the same time, once. On that host a wakeup costs several times what
it does on an idle one, so only the ratios and counts carry over. Profiles are from `perf record -e cpu-clock` on the servers, without call graphs.

## Problem

With 250 library viewers, the nodes used 19% more CPU time than those of 0.3.0 (0.440 against 0.371 cores), and the head-end's traffic was twice as high.

**Wrong guesses.** `PositionLog::FindEntry` had 0.16% of the samples, and the shards have no poll that matters. The profiles of both releases had the same shape: 55% in the kernel, led by context switches and wakeups. A profile
does not show whose messages those are; counting the requests by method in `RpcServer` did. The scenario's titles were 120 s long, so it started and stopped 2.6 streams a second, and the cost was theirs.

| Requests to one node in 5 s | At 31 starts a second | At 2.6 |
|---|---|---|
| `AnnounceLogVersion` | 1,810 | 245 |
| `AccessShards` | 494 | 54 |
| `PeerHeartbeat` | 175 | 175 |
| `ReadStreams` | 170 | 33 |
| `WriteStreams` | 104 | 33 |

## Changes

| Cause | Change | Its own gain |
|---|---|---|
| Each sync [announced the log's version](bugs/streams-snapshot-validates-old-disk.md) to seven peers. A start has two syncs on eight nodes, which made 112 messages | Not merged, and later replaced: one announcement at once, and then the latest version every 0.5 s | 12% of the nodes' CPU time at 27 library starts a second, 3% at 2.6, none at 0.3. The next two changes do not affect library viewers |
| The limit of a URL without an account has no bucket, so each node read all of its records for each start: 6% of all samples with fewer than 900 streams, and linear in their number | An index of the copies in memory, by the archive's search keys | That scan is gone |
| An admission read a link's revocations, and then its streams, from the same nodes | One request | One round of five; not measured alone |
| `std::map` for the log's entries | `absl::btree_map` | Lookups fell from 1.0% to 0.45% of a direct delivery profile, which is below the noise of its total |

### Why the limit on announcements was not merged

Any change of the messages shifts the simulator's random sequence, and with this one `PathPacingTest.RandomLossOnAShortPathCausesNoLimit` fails with 3 limited units instead of 0. That test passes by the choice of its seed: **19 of seeds 1 to 64 fail,
both with and without the change,** with 1 to 5 units. The simulator lost whole segments of up to 45 packets, so that two losses exceeded `PathPacer`'s allowance of 20 kB.
It now loses single packets, as `loss_percent` says, and all 64 seeds pass. A real path that loses bursts of that size still looks like an overflow.

The change also has a price. A revert of a volume goes unnoticed if its node ends within 0.5 s of the first commit after the snapshot; before, that was the time to send a message. Announcing the periodic commits only every few seconds
would save more, but positions could then fall back that far without an error, so it was rejected.

## Results

Unless a row says otherwise, "after" includes the limit on announcements. Without it, library viewers cost what they did before.

| 250 library viewers; nodes' cores | 0.3.0 | Before | After the first three changes |
|---|---|---|---|
| 27 starts a second, during the ramp | 0.744 | 0.991 | 0.873 |
| 2.6 starts a second (titles of 120 s) | 0.345 | 0.411 | 0.397 |
| 0.3 starts a second (a title of 40 min) | 0.302 | 0.313 | 0.314 |

The head-end's traffic is unchanged: 0.86 against 0.53 Mbit/s in the last row.

A start through a gateway is a new connection, the master playlist of a signed URL without an account, two media playlists and two init segments. It transfers no media segment. Each row is 300 sequential starts, less the idle rate.

| Milliseconds for each start | Gateway | Nodes | Head-end | Times that a node's thread ran |
|---|---|---|---|---|
| Before | 4.2 | 18.1 | 3.3 | 238 |
| After | 3.4 | 8.0 | 2.4 | 180 |
| After, with the master playlist alone | 3.0 | 11.6 | 2.9 | 178 |

A later round had the merged build too:

| Milliseconds for each start | Gateway | Nodes | Head-end | Times that a node's thread ran |
|---|---|---|---|---|
| Before | 4.2 | 17.2 | 3.2 | 235 |
| As merged | 3.5 | 11.4 | 2.4 | 219 |
| With the limit on announcements | 4.2 | 11.0 | 2.7 | 177 |

Builds that give a server the same work differ by up to a third here, so the counts are the better measure. The gateway's code did not change, and its cost for the four files after the master playlist is within that noise.

**The earlier figure of 7.6 ms for the gateway was partly the client's.** The host's OpenSSL configuration made Python offer P-384: that run took 7.4 ms, of which 2.7 in libcrypto. The rows above use P-256; browsers offer X25519.

| 300 loaders, titles of 300 s with tracks; nodes' cores | Before | After the first three changes | After all |
|---|---|---|---|
| 33 starts a second | 1.309 | 1.085 | 1.065 |
| 1.6 starts a second | 0.563 | 0.532 | 0.533 |

The gateway took 0.09 cores and the head-end 0.04 in the last row. `server_gbit_per_cpu_s` was 1.96, 2.00 and 1.95, so it shows no gain; fixed costs dominate at this size. The last profile has the nodes' kernel at 39%, their own code at 13%, libc at 9%,
libcrypto at 8%, AES-GCM at 4.5%, the gateway at about 13% and the head-end at about 5%.

Short runs also include the nodes' CPU calibrations, which repeat after 5, 10 and 20 s in both releases. `MeasureTransfer` tops the node's own symbols for that reason alone.

## The second round

An operation is a signing, a start through that URL with `max_streams`, and a list. The counts follow from the code, for groups of eight. The changes were measured only together, because a build took a quarter of an hour.

| Change | Its own gain for each operation | Its price |
|---|---|---|
| `PeerHeartbeat` carries the log's version | About 150 messages: 21 commits, each announced to seven peers | A revert is not detected if it loses only the commits after the node's last heartbeat, at most 0.2 s. Before, that was the time to send a message |
| A shard's read asks three nodes of each group, and the rest after a failure or a delay | 10 of the 16 requests of each read | A move's imports wait for six nodes instead of four. A node that is paused and not yet suspected costs 30 ms |
| The admission checks the URL, so the gateway does not | One read and one HTTP call | A revoked URL gets 503 instead of 403 from a full gateway |
| A list's read returns the revocations of its URLs | One read, and its round trip | A hash for each copy on each node |
| A commit's write and sync are one job | Two of the four thread switches of each of 21 commits | |
| A list skips the records of a file that lack the account's name | Decoding about 580 records on each node | |
| A gateway finds a URL's unused playback by an index | A scan of all its playbacks for each start | |

That leaves 40 requests of 113: three reads of 6, the owner's operation, 5 writes of the reservation and 16 of the registration.

**Why three nodes suffice.** Every write of a shard already waited for six of eight, since it reads too. A node counts only if it has caught up since its start, so a lost or reverted disk takes no copy away.
Any hidden record, restored disk or failure falls back to the six of before.

**A bug that a test found.** `CallWriteQuorum`'s last parameter became a count, and one caller's `true` became a quorum of one. `ACatchUpCopiesTheOldPositionsOfARemovedGroup` failed.

### Overload

Before, six groups answered 280 operations a second of 1,000. Once the latency passed 100 ms, every request went to a third group, and after 2 s it timed out and the client repeated it at each head-end.

| Option | Outcome |
|---|---|
| Refuse by the lag of the head-end's loop | Rejected: it does not show an overload of the nodes or their disks |
| Refuse with `unavailable` | Rejected: the client repeats that at every head-end, five times a second |
| A limit that adapts to the latency | Rejected: a slow disk looks like a queue |
| 256 requests in progress, a queue for bursts, and `resource_exhausted` (chosen; `LoadShedder`) | The head-ends bound what the nodes get. A request stops counting after 1 s, so a dead group cannot hold the permits |

The delay of a hedge is now four times the mean latency, so hedges stay rare when everything is slow. Nodes refuse nothing themselves.

### Results

`python3 -m tools.benchmark.accounts`, with 80,000 accounts for each group, 1,000 titles (200 in the first row) and phases of 10 or 12 s. Each row is one run. The idle machine had 32 cores and a later build, with the nodes' leases; the busy one is that of the first round.
The last column has the lists too.

| Machine | Groups, head-ends | Phase | Offered, answered a second | Packets for each | Head-ends, nodes; ms | p99 of a start, a list; ms | Failed |
|---|---|---|---|---|---|---|---|
| 2 busy cores, before | 12, 2 | Healthy | 60, 60 | 481 | 3.2, 10.4 | 484, 199 | 0 |
| Idle | 125, 12 | Healthy | 2,500, 2,495 | 112 | 1.8, 4.2 | 126, 61 | 0 |
| Idle | 125, 12 | Healthy | 5,000, 2,497 | 185 | 2.9, 5.8 | 2,129, 4,205 | 45,837 shed |
| Idle | 6, 4 | Healthy | 833, 817 | 89 | 2.0, 4.6 | 159, 1,475 | 0 |
| Idle | 6, 4 | A group down | 833, 498 | 272 | 6.0, 7.3 | 1,565, 5,921 | 2,272 shed |
| Idle | 6, 4 | A head-end killed | 833, 627 | 215 | 3.7, 6.0 | 7,998, 2,501 | 1,489 shed |
| 16 busy cores | 125, 6 | Healthy | 1,000, 998 | 102 | 1.6, 3.9 | 163, 84 | 0 |
| 16 busy cores | 125, 6 | A group down | 1,000, 991 | 154 | 2.1, 4.3 | 396, 195 | 0 |
| 16 busy cores | 125, 6 | A head-end killed | 1,000, 988 | 167 | 2.1, disturbed | 283, 143 | 0 |
| 16 cores, shared with more | 125, 6 | Healthy | 1,500, 1,398 | 125 | 1.9, 3.7 | 1,734, 1,105 | 380 shed |
| 16 cores, shared with more | 125, 6 | A group down | 1,500, 1,456 | 129 | 2.0, 3.6 | 1,188, 863 | 0 |
| 16 cores, shared with more | 125, 6 | A head-end killed | 1,500, 1,344 | 135 | 2.1, 4.2 | 1,579, 906 | 575 shed |

Both runs of 125 groups on the idle machine were cut off after 150 s, before the result of their second phase.

**5,000 a second is missed.** At 6 ms each, they need 30 cores beside the 4 of an idle cluster and the clients, so one machine of 32 cannot show it. The cost at 125 groups is 0.9 times that at six, and the packets 1.25 times. Twice the load that the
machine carries no longer lowers the rate of answers.

**The faults at six groups are missed.** One thread runs 16 of the stand-ins, and lists already took 1.5 s without a fault. After the loss of a group, the clients also repeat the starts of its titles at every head-end for 15 s. Those attempts probably
take the permits of other starts; a longer backoff for them was not tried.

`python3 -m tools.benchmark.starts --duration-s 5`, in three alternating runs on the idle machine. All servers' CPU time, in ms:

| | 0.3.0 | Now | Required |
|---|---|---|---|
| A start through a gateway | 18.4, 17.8, 16.6 | 9.9, 10.9, 9.1: about 3.3 on the gateway, 5.2 on the nodes and 1.4 on the head-end | 3 |
| A library viewer's start, 4 s of playback and end | 16.5, 12.6, 14.8 | 17.3, 17.9, 17.1 | Half of 0.3.0's |
| A report through a gateway | 0.27, 0.23, 0.29 | 0.29, 0.23, 0.37 | |

A library viewer's start is thus 16% dearer than in 0.3.0, which had no shard to register it in. At the cost of a report here, 100,000 playbacks that report every 2 s need about 15 cores of gateways; that load was not run.

### The waits of the evening peak

In the simulator, where CPU time is free, one group of `evening_peak.json` with its pause, its dead node and both bursts had starts of 0.17 s and seeks of 0.13 s at p99. It had three times the starts, and no restart of a head-end.
The protocol and the links thus fit the bounds of 0.25 s. The rest is probably the wait for a core, as the scenario keeps 29 of 32 busy; no real run was made to confirm that.

### A profile of library starts

`tools.benchmark.starts` at 15 starts a second, on two cores of a busy host, with call graphs: the nodes spent 6.2 ms of each start in their eight full handshakes, and the head-end 0.8 ms in its one. That alone is half of 0.3.0's whole start, so
**half is out of reach while a viewer connects to every node with OpenSSL 3.0.** Key generation and the signature are a sixth of a handshake; most of the rest is the library's lookups of algorithms and its allocations.
The hash tables of [the second round on delivery](server-cpu-time.md#the-second-round) do not change a start.

## What remains, in the order of the expected gain

None of these was tried.

1. **The two syncs of a start are sequential.** On [separate machines](real-machines-0.4.md), they are probably most of the admission's 0.19 s. Running them together halves that, but a power loss could then leave a shard's copy
   of a stream that its group never stored. A list cannot tell that from a reverted group, and would show it as playing.
2. **One sync for both** where the stream's group holds its shard, as in every cluster of up to three groups.
3. **A library viewer's eight handshakes.** libcrypto and libssl had about a fifth of the nodes' samples during such starts, and the kernel over a third. A viewer needs every node within 14 s, so lazy connections help only shorter
   sessions. Resumption exists, but a new process has no ticket.
4. **The end of a stream** costs a read, a synced write and a copy, each to eight nodes, in batches of 250 ms.
5. **Batches of shard requests.** At 125 groups and 5,000 operations a second, a head-end sends a group one request in about 35 ms, so only small clusters would gain.
6. **Direct delivery.** The two thread changes of each report and the 16 handshakes of each player remain.
7. The limit of a URL returns all of that URL's active streams from each node, so a start costs time in proportion to them.
