# The dashboard at 1,000 nodes

With one panel for each group, 125 groups were over 10 screens, and a dead machine with 21 disks was 21 node names and 21 red panels, none of which named it.

The banner now names the machine and a remedy. Each machine is a card with a cell for each disk, the faulty ones first. With more than six groups, the groups are
cards too, and only the two worst and a selected one get a panel. 1,050 nodes on 50 machines fit two screens of 1080 pixels, which a test checks with a
synthetic status. A table with filters was the alternative; it hides the faults behind an input.

| Wrong figure | Cause | Now |
|---|---|---|
| "Viewers" included players that had left | It counted reservations | The owner also counts those that are paused or have had no connection for 5 s. They are shown as idle |
| "Refusals" was 0 while a group was unavailable | The owner counted refusals, and such a start fails before any owner, or without one | The head-end that answers counts them, and tells the others in its report |
| Egress flickered with few viewers | A node measures 1 s, and sends a viewer one unit in each stripe | The page shows the mean of ten answers. The nodes' figure stays, because admission uses it |
| Missing slack was drawn as 0 | | A gap |
| A woken head-end showed an outage | Its reports had timed out during the pause | A gap of 1.5 s between its own polls sets `is_starting` for 2 s |
| Events vanished with their head-end | Each sent only its own | A starting head-end asks its peers for all events. An open page keeps what it has seen. Writing them to etcd was rejected: the most useful ones occur while etcd is down |

The Grafana dashboard's queries run against a real Prometheus in `test_monitoring.py`. No test loads the file into Grafana.
