# Scenarios on separate machines

## Problem

The runner controlled every process and link from one Python process on one host. On separate machines, only `stripecast-load` could be
used, with faults applied by hand and observations written by hand ([real-machines.md](real-machines.md)). So no scenario file had ever run
unchanged on more than one machine, and no such run could fail for a lost title or an unexcused stall.

## Options

| Option | Result |
|---|---|
| A controller that reaches machines through a remote shell or an agent | Rejected without building it. It ties the tool to a provider's access method, and a partition cuts the controller off from the machine that must undo it |
| A second runner for machines | Rejected. Targets, overlapping limits and the ledger would exist twice |
| Every machine runs the one runner over the whole timeline, and acts only on its own host | Chosen. `Host.is_local` and a second `Network` are the whole difference during a run |

## What follows from having no channel

- **Setup is ordered by what the head-ends report.** Spares start when the groups admit viewers, so formation cannot choose them; the
  single-host runner now does the same, which also keeps spares on their own hosts. A snapshot for a stale disk is taken when the catalog has half of the titles.
- **The end is a time.** Servers cannot learn that the read-back has finished, so they run for `--read-back-s`. A marker title was
  considered as a signal, but a scenario may leave the cluster unable to save one.
- **The ledger consumes a recorded timeline.** Faults from outside are known only at the merge, so it replays the entries. The single-host
  run does too, which keeps one path. The first plan was to trust the coordinator's copy of the timeline. That is wrong for
  `metadata:leader`: the coordinator may ask a few milliseconds after the leader's own machine has killed it, and find no leader. The merge therefore takes
  each server's faults from its own machine, and the coordinator's only where that record is lost.
- **The read-back no longer asks the ledger which titles to retry.** It retried only titles that no fault excused, and dropped the others from the report:
  `lost_titles` was 0 while 16 titles were unreadable. It now retries all, and records each one's groups; the merge decides what is excused.

## Links

A namespace host is shaped at both ends of its veth pair. A machine has only its own end, so arriving packets go through an `ifb` device
with the same `tbf`. Blackhole routes, which partition namespaces in their router, do not work on the machine itself: the local table
takes arriving packets first, and `connect` fails at once instead of timing out. nftables drops both directions.

On a host with several nodes, `partition` and `throttle` of one node affect all of them, and the ledger counts all as faulty. Matching one node's
outgoing connections would need a group id for each node and a firewall rule on every packet, for a fault that real links do not have.

## A machine that vanishes

Its viewers are counted from the shard assignment, which the merge recomputes, so the count does not depend on any file of that machine.
They fail the run even if the loss was declared: nothing is known about what they received. Sums over all machines become null instead of too small.
`tests/integration/scenarios/test_separate_machines.py` runs seven namespaces as machines, with a `PATH` that has neither etcd nor `tc`.
No run on real machines has used this yet.
