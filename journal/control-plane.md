# The control plane: ownership, liveness and spares

## Problem

Several head-ends must share 125 groups, resume admission within 5 s of an owner's failure, keep admitting while etcd is
down, and assign spares without ever giving up the last copy of a slot. The cost for each node must not grow with the cluster.

## Choices

These were decided by reasoning; only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Head-end liveness | etcd leases: an owner cannot tell an outage of etcd from its own expiry, and a restarted process has to wait for, or revoke, its old lease | A heartbeat key, aged in successful reads, together with direct polls |
| Following etcd | Watches: 3.4 can lose events | One range read with `min_mod_revision` twice a second. Keys are never deleted, and the absence of the reader's own key reveals a wipe |
| Node reports | Nodes push to their owner: after a takeover, each must first find the new one | The owner polls; the same call delivers the configuration. Other head-ends fetch its reports in one batch |
| Fences | The revision of the group's record, which an address change or a maintenance period also raises, and would fail a publish | Two keys compared by value |
| The 15 s delay | Measured by the owner: each takeover would restart it | Measured by the nodes |
| Silence | Elapsed time: a node that wakes from a pause would find all peers silent | A count of its own heartbeat intervals |
| When a former holder is reinstated | Whenever it answers the head-end: a node that is cut off from its peers only, or lags only under load, would flap | It reaches a majority, has more bytes than the spare and was not evicted |

All of a group's state is in its `GroupConfig`, which every member stores, so one adoption path handles both a wiped etcd
and one that was restored from an old backup.

## What failed

1. A head-end that was cut off from its nodes lost its groups, then took them back: it counted the reports that the new
   owner relayed as proof that it could reach the nodes. Reachability now uses direct responses only. Found in the simulator.
2. In a group of three behind a one-way partition, suspicion lapsed briefly: the faulty node's own vote expired before the
   third node had reported the silence. A peer's last heartbeat now counts for three more intervals. Found in the simulator.
3. Former holders were released when the rebuild reported completion, but a rebuild also completes when some pieces are
   unrecoverable. With latent corruption on another node, the old disk had the only copy (3 of 1,000 seeds of the
   whole-system simulator). They are now kept, and reinstated once, while the slot reports damage.
4. On a host with a load average near 200, where etcd needed 0.5 to 1.8 s for each request, a takeover took 9.5 s. Death
   needed four rounds, each a read, a write and then 500 ms, and the takeover followed one more write. It now needs two
   rounds, which start at fixed intervals, and the takeover is committed beside the heartbeat. The 2 s without a direct
   response still sets the minimum. About four sequential etcd writes remain, so 5 s needs writes below about 1 s.

## Evidence

`tests/simulation/control_plane` ran 1,000 seeds before fixes 3 and 4, each with 40 steps that start or end a kill, pause or partition, up
to five at once, and occasional wipes of etcd. Every seed ended with one owner for each group, even shares, one holder
for each slot and no spare lost. The test suite runs 20 of them.

Real processes on one shared 32-core host with a load average above 120; five head-ends, no viewers, one 10 s sample for
each row. CPU is the share of one core, for the whole process.

| Nodes | `cluster up` | Node | Head-end | etcd | From a head-end's death until all groups admit |
|---|---|---|---|---|---|
| 8 | 2.0 s | 0.53%, 15 MiB | 0.7%, 15 MiB | 12% | not measured |
| 48 | 3.0 s | 0.56%, 15 MiB | 1.4%, 15 MiB | 13% | 2.8 s |
| 240 | 5.9 s | 0.57%, 15 MiB | 3.8%, 17 MiB | 15% | 2.5 s |

With three head-ends, a viewer was admitted 2.3 s after the owner was killed and 4.1 s after it was paused (one run each).

## Cost up to 1,000 nodes

`python3 -m tools.scenario.scaling`, one run each on one 32-core host: five head-ends, and 20 viewers and 5 titles for each
node. The smaller sizes had 8 of its cores, beside other work. [The plot](images/scaling.svg) has the same figures.

| Nodes | Node: CPU, memory, control traffic | Head-end: CPU, memory, traffic |
|---|---|---|
| 8 | 2.1%, 17 MiB, 196 kbit/s | 1.1%, 15 MiB, 0.2 Mbit/s |
| 48 | 2.0%, 17 MiB, 194 kbit/s | 2.1%, 15 MiB, 0.6 Mbit/s |
| 240 | 1.8%, 16 MiB, 191 kbit/s | 6.3%, 21 MiB, 2.3 Mbit/s |
| 1,000 | 1.9%, 17 MiB, 203 kbit/s | 21.5%, 32 MiB, 8.9 Mbit/s |

- A node's profile shows no waste: it is wakeups, sends and receives, for heartbeats and viewers.
- A head-end rebuilt its view of every node about eight times a second, with new strings, and collected a group's reports
  once for each slot. It now overwrites the view before last. At 240 nodes on another machine, alternately, a head-end
  took 5.8, 5.9 and 5.4% of a core before, and 4.6, 4.4 and 4.5% after.
- At 1,000 nodes the runner started events up to 5 s late. Each second it read every process's counters and scraped 250
  nodes, from threads that share one interpreter lock. Both rates are now bounded. The row above predates that.

## The rules as built in 0.4

### Head-ends

Each group has one owner, and the live head-ends share the groups evenly. Twice a second, a head-end reads what has
changed in etcd, writes a heartbeat there, polls the nodes of its groups, and fetches the other groups' reports from
their owners. It takes a group by compare-and-swap, which starts a new *term*. An owner's writes to etcd are conditional
on its term, and nodes reject its new tickets once they know a later one, so a paused owner does no harm when it wakes.

Heartbeats age only while the observer can read and write etcd, so an outage of etcd deposes no one; the status then lists a
head-end as `down` if it does not answer. A head-end that starts during one answers 503 until etcd is back.

### Losing etcd

Start an empty etcd at the same endpoints. The head-ends enable its authentication again, the nodes register again, and
each group is restored from the latest configuration on a majority of its nodes, with its drain flag and maintenance
periods, under a higher version and term. The catalog is then restored from the nodes. It includes preparations, a running rebalance and the retired nodes.
A group without a running majority counts as `unavailable` in `stripecast status` and the metrics until then.
