# Deterministic simulation

## Problem

The failover, position and rebuild protocols were unproven, and a test on real processes covers one interleaving in half a
minute.

## Decisions

- **Simulate the three I/O interfaces, not messages.** Framing, RPC, HTTP and retries are then production code, and the
  first bug found was in a retry.
- **Model TCP, not a queue of messages**: backoff, half-open connections, a congestion window when only acknowledgements
  are lost, and a kernel that works while its process is paused. Three of the bugs below need it.
- **Each connection has one segment at a time on a link.** With one queue for each link, an ingest would delay heartbeats by
  seconds, which no real link does.
- **Faults come in episodes**, and a group must recover between two. The checker then knows when a stall is a violation,
  and one run covers both single and multiple faults.
- **Small units and four viewers.** A seed costs about 0.5 CPU-seconds, and up to 1 on a busy host; the profile is flat,
  with 13% in the allocator. The price is that nothing is ever near capacity.
- **One process for each seed**, so that a segmentation fault has a seed too.

## Bugs that it found

| Share of seeds | Bug | Fix |
|---|---|---|
| 32% | A retried resume ran twice, and the second run fenced the only viewer | Requests carry an id and a sequence number |
| 2% | A head-end crashed on an ingest request for a title without a record | Null check |
| 2%, then 0.2% | After a loss of etcd, saved titles and streams "did not exist" | `kUnavailable` during a restore. A window of 8 s failed under clock skew and faults, and one of 5 min kept viewers of deleted titles retrying. It is 90 s for streams, on the local clock |
| 0.7% | Retries of an unrecoverable unit used up the stream's rate limit, so it waited 30 s after the outage | Failed units are refunded |
| 0.3% | **Data loss.** With latent corruption on one node, a 10 s outage of another led to an incomplete rebuild, and the old disk with the only good copy was released | The former holder is kept and reinstated |
| 0.1% | A hop that failed on a half-open connection told no one. The chain hung for 60 s, and later requests joined it | Always notify the last hop |
| 0.1% | While one slot was in hold-down, a slow hop stalled the viewer: lateness was ignored for reconstructions | The slot returns |
| 0.1% | A viewer over its rate limit excluded one healthy node after another as too slow | An announced delay defers that decision |
| 0.05% | Each short unit from another node restarted the timer for a slow node | Other units explain only a bounded delay |
| 0.05% | A node that could not hear a viewer kept reconstructing after the slot had returned | The viewer excludes it |
| 0.1% | A viewer started on a first unit of 1.1 to 1.6 s, and detected a silent node too late | The failover budget allows for one restart of the silence timeout |

Two wrong guesses. For the slow node I first blamed the viewer's estimate of its downlink and took more samples; the seed
still failed at the same time, and I reverted that. For the hung chain I suspected the rate limiter and the disk
scheduler; logging showed that the request had joined a chain from 11 s earlier. The rate limiter's debt was hidden until
the false "too slow" exclusions were fixed, because they had moved the stream to a node without debt.

Four failures were the checker's own: it took a group for repaired although a deleted title that was still playing could
not be verified, expected progress from a closed viewer, treated a node that cannot initialize a
full disk as a bug, and counted every discarded byte as a duplicate. It now counts only units that had already arrived. So
one case is not checked: a node that is cut off when a viewer pauses keeps pushing, and when the partition ends the viewer
receives and drops units beyond its buffer.

## "Not found" after a loss of etcd

A time window was the only protection, and it had three gaps:

- A head-end that started after the wipe did not check that every group it knew had been restored.
- A head-end reloaded the groups before the catalog, took a group that had not registered yet for a removed one, and asked
  its successor for the stream. A pointer to such a group would also have been taken for the record itself.
- Only a restored group with titles began the window.

Now `kNotFound` needs a fresh catalog in which every known group is restored. A group counts as removed at once only by its
removal record, and a renewal for any other unknown group stays retryable without a time limit. An admission by name or a
resume still relies on the 90 s window for a group of which etcd knows nothing, since no evidence can exist for it.

A wrong guess: that every restore after a wipe follows an adoption. Owners restore their groups from the old view, seconds
earlier, and 2 of 10,000 seeds still failed. The head-end that observes the wipe now records it in the new catalog. One more
seed of that sweep refused a viewer "for capacity" in an adopted group whose nodes had not registered their rates.

## Review of the checkers' changes

| Change | Verdict |
|---|---|
| Only units that had arrived count as duplicates | Weaker than needed: two nodes that send one unit at once passed. The exemption now applies only after a pause |
| Corruption excuses stalls of a deleted title | Weaker than needed: corruption on any host counted. Now only the stream's group does. A repaired corruption, or one of another title, still counts |
| The failover budget allows for a restarted silence timeout | A change to the viewer; no check changed |
| A reordered unit is judged by the playhead at its arrival | As strict: the limit is the same, and the test covers both sides of it |
| Early play is a buffer overrun | As strict: the limit is the same, and either key fails a run |

## The last failures of 10,000 seeds

**Five waits of over 8 s for a first frame.** A log of the limiter's delays confirmed the stream rate limit in all five. A
start inside a long GOP fetches its pre-roll, so about ten seeks or resumes used up a node's burst of 16 s of media, and each
further unit took up to 14 s to earn. A person who scrubs does the same, so the limit was at fault, not the check.

| Option | Why not |
|---|---|
| Cap the wait at 4 s | A seek loop takes three times as much, also from a full node |
| Send such units in the idle class | A rebuild starves that class for hours. The viewer could not tell such a wait from a slow node |
| Start a stream that is in debt whenever the node is idle | Its next units would stall if the node became busy |

Chosen: once a stream has used half of its burst, its units are not charged while the node's backlog is under 50 ms. All such
streams share a tenth of the node. The thresholds are unchanged, so no stream waits longer than before. In one run on real
processes, three viewers with 90 seeks a minute each waited 7 ms at p99, through a kill. It was not measured at full load,
where a node is less often idle.

**Two corruptions that outlasted their episode.** The harness repaired titles by name, which missed one that was not yet
published (seed 1366) and, probably, a deleted one (seed 8089, which no longer failed on the next commit). It now waits for
running uploads and scrubs every replica on a corrupted disk. That made a stricter check possible: corruption no longer excuses
any stall of a deleted title.

## Bugs beyond 10,000 seeds

Any change of timing gives each seed a new run, so 10,000 passing seeds say little about a bug that 1 in 30,000 finds. A seed
costs 0.15 to 0.3 CPU-seconds, and sweeps of 30,000 to 60,000 found these:

| Seeds | Bug | Fix |
|---|---|---|
| 1 | **Data loss.** After a loss of etcd, the old report of a replaced node was the only one with a configuration. Its adoption removed two current holders | No adoption while a node reports a later version |
| 4 | **Lost title.** An ingest was acknowledged although no node had its commit marker, and then etcd was lost | The marker must be on a write quorum |
| 1 | The same for a deletion, so the title returned | The same |
| 1 | **Lost title.** The restore read the markers just before an acknowledged title's arrived | The head-end reads the catalog again before it answers |
| 1 | An abandoned connection delivered heartbeats 23 s after a partition, and the group suspected a healthy node | Heartbeats have sequence numbers |
| About 20 | A new viewer waited without bound for a slow node, since it had no sample of its downlink | The title's bitrate bounds the wait |
| 2 | Bytes that had arrived in milliseconds still explained a wait of many seconds | They explain no time after their arrival |
| 2 | A node at a third to the whole of the bitrate passed for a slow downlink, and a start took over 8 s | Open: excluding the only sender after 5 s [also hit slow viewers](slow-nodes.md) |
| 1 | A renewal cleared the hold-downs | They stay within one group |
| 1 | A node applied a schedule as new after 3 s of loading a manifest, and announced delays past the deadline | A schedule dates from its arrival |

Three failures were the checker's. In two, a viewer noticed a connection that an earlier, ended fault had broken, so a slot in hold-down
returned as designed, and failed again within 8 s. That return no longer counts if the other slot really had a fault since
the viewer started or last excluded it. A false exclusion of a healthy slot still fails, as the heartbeat bug did. In the
third, a reconstruction from before a slot's return was late, and the viewer gave that unit to the slot too, which no event
reports. Bytes in flight are now allowed after that handover as after any other, once for each return.

One more was the fault injector's. The backlog of a slow disk outlasted its fault by about 30 s, so the next episode was a
second fault. An episode now starts only when no such backlog remains.

A passing seed proves nothing after a fix that changes the run before the failure. Where a fix left the run unchanged up to
that point, it was replayed on the failing commit, and the two logs were compared.

The last sweep, on commit 92d736b, passed seeds 1 to 10,000 and two ranges of 10,000 that had never run, from 600,001 and
1,200,001. The open bug above remains, so a later build can fail a sweep of that size.

## Mutations

`tests/simulation/check_mutations.py`; all 300 seeds pass without a mutation.

| Deliberate bug | Seeds that catch it |
|---|---|
| No fsync before acknowledging a replica | 59 |
| No fsync before acknowledging a position | 13 |
| No fencing of the previous viewer | 104 |
| No fencing of a replaced node | 70 |
| No fencing of a delayed resume | 34 |
| No hold-down | 29 |
| Positions merged by highest unit | 23 |
| Reconstruction from unverified parity | 20 |

## Fuzzing

20 s for each target found nothing: 1.5 million inputs for manifests, 1.1 million for record files, 136,000 for
credentials, 44,000 for servers, 15,000 for the position log and 4,800 for media.
