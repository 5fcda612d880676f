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

## Open

The last sweep was stopped after about 2,400 of 10,000 seeds. Four failed: two with the last bug above, and two as in the first item.

- For a few seconds after a total loss of etcd, a head-end can still answer that a title or stream does not exist. It appears
  to be one that has just started or has not yet noticed the loss, so that its window has not begun.
- In an earlier sweep, a viewer that started a one-unit title 16 times in 50 s waited over 8 s for its rate limit. That is
  the intended penalty, but the liveness check does not allow for it.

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
