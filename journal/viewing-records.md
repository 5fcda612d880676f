# Viewing records

## Problem

A service pays royalties by title and month. The only figure was a log line at a stream's end, which a gateway's death lost and a takeover
duplicated. A record must survive any crash and count once, and may add no message to a start or to steady playback.

## Options

These were compared by reasoning, not built.

| Option | Result |
|---|---|
| Head-ends append ended streams to etcd or a file | 5,000 writes a second exceed etcd; a file is a new store without replication, and a resume ends a stream twice |
| One counter for each viewer or gateway, summed | A player that alternates between two gateways is counted twice, and the interval around a gateway's death never |
| The viewer sends a running total | Needs a base at each resume, a change of every player, and trust in its arithmetic |
| Nodes keep a total and the sample up to which it counts (chosen) | No client changes. Library reports have the playhead and the state already, and a gateway adds both to its reports |

The total and its sample merge as a whole, and the higher total wins. So any copy is a valid prefix, and the next report extends it: by the advance of the
position if that fits into the elapsed time, and otherwise, as after a seek, by the elapsed time. That one rule covers lost reports, the library's rotation
among nodes, a gateway's death, and a move from a copy that is 30 s old. It also bounds a dishonest player to the elapsed time plus 2 s.

My first design took the time from the node. Gateways batch ordinary reports for up to 0.5 s but send a seek at once, so each seek would have lost that much.
The gateway now stamps the sample, which also makes all nodes compute the same total.

A player without reports gets a model in the record: it plays while it has media. Its sample travels in the gateway's next lease request, so there is no new message,
but the nodes now log such a stream once for each segment. Counting delivered media instead would add a whole buffer at each seek and exit. The first 10 s
of an estimate are provisional, because a reporting player fetches segments before its first report, and would otherwise be marked as estimated.

The record has one entry for each day and version. With a single total, a resume in February would change January's report.

## Reports

A report scans the account shards, not the groups' own records. A copy has one key wherever the stream has played, survives the loss of a group, and is final
once the stream has stopped; only the others are read from their groups. The scan keeps one range of keys in memory.

## Measurements

Each is one run of a local cluster on a busy host.

| Case | Known | Recorded |
|---|---|---|
| A library viewer plays a whole title, and all nodes of its group die after 14 s, so it moves | 60 s | 60.021 s, reported |
| `ffmpeg -re -t 30` over HLS, in the same cluster | 30 s | 30.0 s, estimated |
| 200 streams of 1.5 s in one group of five | 300 s | 300 s; the report took 0.05 s |

Those 200 streams took 283 bytes each in a node's archive, for the record and its shard copy. By its encoding, `viewing` is about 40 bytes of each.
The cost in CPU time of the samples was not measured.

## Limits

- Records expire with the positions, after 32 days. A longer retention would change every rule of catch-up and expiry, so a range before that is refused.
- A report costs time in proportion to all records, and reads each from up to 24 nodes. At the target's 5,000 starts a second, totals would have to be summed on the nodes.
- Hints and a full disk's import ignore differences in `viewing`, as they do for the update time. Otherwise no hint of a small group would ever be dropped.
- A title without video gets no estimate.
