# A rolling restart is a client of the status API

**Problem.** An upgrade was a loop for each node, by hand: maintenance, restart, watch for a new process id, end the maintenance. With 24 disks in each of 40 machines,
nobody follows that, and nothing checked that a restart had happened.

## Decisions

| Question | Choice | Alternatives, none of them built |
|---|---|---|
| Who runs it? | The CLI, with the operator's command | A head-end would need credentials for every machine, and must restart itself |
| Has a process restarted? | Its `instance_id` in the status has changed | A process id repeats in containers and after a reboot. A start time compares two clocks. The command's exit says nothing after `reboot` |
| Where is a node's id? | In its report, twice a second | In its properties, it would be the last registered process's, also while the node is down |
| May the machine stop? | The CLI waits for a healthy status, but the head-end decides, by granting maintenance | The status alone races with a second operator |
| How does it continue? | A local file of completed machines, and `--continue` | With "restart whatever is older than T", a process that crashed before its upgrade counts as done. Continuing without a flag would let a forgotten file skip machines in the next upgrade |
| The machine at which it stopped | The command runs again, in any state of that machine | Waiting for full redundancy would wait for the very machine that needs the command |
| Maintenance after a failure | It stays until its timeout | Ending it would start a rebuild of every disk while the operator corrects a typing error |
| Head-ends and gateways | The setting `machine`, by default the server's name | The host name is the same for all processes of a local cluster, and need not be that of a machine file |

- Machine names come from the servers, and a gateway's needs only a `backend` token. The CLI starts no shell, but `ssh {}` does, and takes a leading `-` as an
  option. So the CLI refuses any name but letters, digits and non-leading `-`, `_` and `.`, before it runs anything.
- A process of another machine whose id changes during a step stops the run. Either the command has restarted more than it was asked to, without
  maintenance, or a machine that was upgraded earlier has crashed. A second change on the same machine, during the settling time, is a crash loop.
- The settling time is the 10 s for which a viewer avoids a node that has failed.
- Machines that share no group could restart together. That is not built: one machine at a time takes the sum of their restarts, and about 12 s more for each.

## Measured

`scenarios/rolling_restart.json` with `--tls`, with more viewers offered than fit, of all three kinds. The checker is not told of the restarts, so they excuse nothing.

| Cluster | Down for | All machines took | Viewers | Stalled | Least slack | Seeks, p99 |
|---|---|---|---|---|---|---|
| The file: two groups of 7+1 on eight machines, one of spares, two head-ends, two gateways; 16 cores | 4 s | 215 s for 13 | 579, a `link_efficiency` of 0.586 | 0 | 1.99 s | 0.21 s |
| Seed 144: 3+1 nodes of 150 Mbit/s, a spare, two head-ends, two gateways; 2 cores | 20 s | 283 s for 9 | 64 | 0 | 2.36 s | 0.17 s |

In the second, each node was suspected for longer than `spare_delay_s`, and the head-ends logged no assignment of the spare. No run used `ssh`, systemd, a real reboot or two different versions.
