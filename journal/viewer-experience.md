# Reporting what viewers experience

With two nodes dead and every viewer frozen, the dashboard showed 4.0 s of slack. Nodes measure only the units that they send, so only
viewers know of a stall. The options were compared on paper; only the last was built.

| Option | Drawback |
|---|---|
| Viewers report to a head-end | A connection for each viewer, and nothing is recorded during an outage |
| Every node derives stalls from the schedules | Eight records for each stream, and none sees the whole start wait |
| Store the totals with the position | A new disk format for data that may be lost |
| **Totals go with a schedule to one node, and the group's owner collects them** | One more poll of each node each second |

A report has totals and a sequence number, so losing one costs nothing in the log. Metrics use the report's changes and are counted
on the node, so they work without head-ends; a lost report loses those. The viewer's state is derived from the schedules that it
already sends, which needs no code in the playback clock. A gateway's schedules follow downloads, so it runs the same recorder on
its players' reports, or on a model player if there are none.

Some viewers always stall on their own downlinks. The thresholds of 1% and 5% are a judgement, not a measurement.

"Titles with lost units" after a head-end's restart came from counting nodes that had not yet answered as faulty. Such groups
are now left out for the first 2 s. Gateways send heartbeats, and their names are in etcd, or a restarted head-end would forget a dead one.

## Watched time included reporting delays

A browser test on an overloaded host logged 8.3 s watched at position 7.3 s. The gateway counted from its first served segment, or from a `playing`
report, until the next report arrived. Directed late reports gave 2.4 s for 0.5 s played. The total is now limited by the playhead's advance. A limit for each
interval was rejected, because jitter would then only subtract. Below normal speed, the record has media time instead of wall time.
