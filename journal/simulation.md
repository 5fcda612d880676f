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

## Open

In 2 of 10,000 seeds, a viewer that had restarted at the same units many times waited over 8 s for a first frame. The logs
fit the stream rate limit: after a burst of 16 s of media, one 3 s unit takes 13.5 s to earn in a group of 10. That is the
intended penalty for a seek loop, but the liveness check does not allow for it. Capping the wait at 4 s would let a looping
viewer take about three times as much, so neither was changed.

The sweep after these fixes had no "not found" failure, and 7 others in 10,000 seeds:

- Five waits of over 8 s. Their viewers had started 7 to 17 times; the rate limit is not confirmed as the cause.
- An export failed on corrupt parity after the final kill. The log shows the parity corrupted at 38 s, during an ingest whose head-end was
  paused until 53 s, and no verification of that replica. The kill was therefore a second fault, and the harness is at fault.
- A viewer could not continue, because a unit and the parity of one stripe were both corrupt, on two nodes. The run had
  deleted a title, which verification skips; that it is the same title is not confirmed.

## Mutations

`tests/simulation/check_mutations.py --count 60`; all 60 seeds pass without a mutation.

| Deliberate bug | Seeds that catch it |
|---|---|
| No fsync before acknowledging a replica | 9 |
| No fsync before acknowledging a position | 1 |
| No fencing of the previous viewer | 17 |
| No hold-down | 1 |
| Positions merged by highest unit | 55 |
| Reconstruction from unverified parity | 1 |

Three are caught rarely, so the script's default is 300 seeds. Fencing of a replaced node has no mutation.

## Fuzzing

20 s for each target found nothing: 1.5 million inputs for manifests, 1.1 million for record files, 136,000 for
credentials, 44,000 for servers, 15,000 for the position log and 4,800 for media.
