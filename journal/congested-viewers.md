# Viewers on congested paths

## Problem

The [independent check](independent-check.md) slowed the network paths of four fifths of a full group's viewers, with no server fault. The
*other* viewers' slack fell to under 0.5 s, and a few stalled. Earlier scenarios had only viewers that read slowly.

Each node's ingress rose from 1 to about 35 Mbit/s of 100 within 4 s. A congested viewer sees its next unit late or its connection silent, and excludes
that slot. Two seconds later it does the same with the next slot. Admission reserves one reconstruction in eight units, but such a viewer may ask for one
with every unit, each with an earlier deadline than any healthy viewer's.

The first guess was the [pacer's backoff](socket-backlog.md), since the worst run (23 other viewers stalled) had links at 60 to 75%. But the hypervisor
withheld 10 of 32 cores in that run, `f923d8f` has no backoff and stalled a viewer too, and the backoff cost a node at most 2.2 of the 33 s.

## Options

| Option | Result |
|---|---|
| The viewer recognizes its own congestion | Not built. The first exclusions come after one or two slow units, which a slow node or a seek burst also causes |
| A budget of exclusions for each stream | Not built. The first exclusion must be free, and by estimate the first wave alone doubles the load |
| Full priority only for slots that the group suspects | Not built. The group never suspects a node that is cut off only from viewers |
| Nodes count the last 4 s of exclusions for each slot. If they are scattered, the new reconstructions get the priority of a seek | No stall in 5 runs. With a node also cut off from the viewers, that slot counted as scattered too: 6 viewers stalled in 1 of 3 runs |
| The same, with a quarter of the backoff; and also 3 s behind the seeks | No clear difference in two runs each: least slack 0.76 to 1.22 s, against 0.77 and 1.00 |
| **Count exclusions, but never treat the most excluded slot as scattered** | Below |

A faulty slot fails for every viewer, and a congested path only for some units, so the faulty slot is normally the most excluded. A seek's priority
costs nothing while the node has slack. A reconstruction that is still waiting starts again with its deadline once its slot is no longer scattered.

## Results

Old (`dc7f16f`) and new (`56be068`) shared the host, up to 20 runs at a time. The figures are those of the viewers on the free path.

| Scenario | Build | Runs | With a stall | Least slack in each run, s | Longest p99 wait, s |
|---|---|---|---|---|---|
| `congested_viewers.json` | Old | 5 | 1 | -3.21, 0.02, 0.22, 0.54, 2.32 | 9.9 |
| | New | 4 | 0 | 0.85 to 1.21 | 6.6 |
| `congested_viewers_and_partition.json` | Old | 7 | 0 | 0.32 to 1.09 | 8.2 |
| | New | 10 | 0 | 0.59 to 1.00 | 7.1 |

## Left

Congested viewers still use the capacity that starts and seeks need, so other viewers wait several seconds for a first frame. A group of three has too few
slots to tell scattered exclusions from two consecutive faults; its reconstructions also cost the least.
