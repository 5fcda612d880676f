# A machine is one unit

**Problem.** A storage server has 8 to 24 disks behind one link. Each disk needed its own file, and got a fixed share of the link: a lone
rebuild on an idle machine with four disks ran at 260 of 1,000 Mbit/s. A reboot took a spare for each disk after 15 s.

## Identity

A node stays one process for one disk, so a hung disk or a crash still costs one slot. The machine's name is the default failure domain, and a
disk cannot override that, so the existing rule of one slot for each domain needed no change.

A node with its own file is a machine of its own. Deriving the machine from the advertised host was rejected: local clusters, and deployments that
gave one host several failure domains on purpose, would have had several slots of a group on one "machine", whose maintenance is always refused.

Ports rise by one for each disk, from bases that are 100 apart, which gives a firewall one range for each role. A stride of 10 from the old ports
would have given the second disk the gateway's 7420.

## Sharing the link

| Option | Verdict |
|---|---|
| Every node paces to the whole link, and TCP divides it | Not built. A rebuild's connections would take a sibling's reservation, and the queue would leave the schedulers |
| Nodes exchange their rates, and raise their limits | Not built. A sibling gets its share back one report late, which is longer than a port's 20 ms queue |
| A process that grants slices | Not built. It adds a round trip to each slice, and a fault that stops the machine |
| One clock in shared memory, as in a hierarchical token bucket | Chosen: `MachineLink` |

A node spends its own bucket exactly as before, and never waits for the clock. Every byte also advances the clock, at 90% of the link's goodput. With an empty
bucket, a node may send while the clock is less than 6 ms ahead, or 4 ms for a rebuild, so viewers borrow first. The only shared state is one atomic
integer that time repairs. Admission still uses the share. Exports, copies and requests beyond a reservation never borrow.

Three other things assumed the share:

- The disk scheduler stops reading when 25 ms of data waits for the link. At 24 times the rate that is 1 ms, so the limit follows the borrowed rate.
- A rebuild's window is 0.4 s of the link. It now covers up to eight shares. With more, a window at the guaranteed 9% of one share could outlast a chain's 60 s.
- Rebuilds whose senders are on different machines could together exceed the receiving link. `RebuildPacer` charges each request to the same clock. That treats
  the link as half duplex, which is safe, and costs nothing unless the machine sends much too.

They were added with the clock, so their separate gains were not measured.

All runs have TLS, and all but `machine_loss.json` and the one at 10,000 Mbit/s shared their cores with builds.

| Lone rebuild, `idle_machine_rebuild.json` | Limit, Mbit/s | Fixed shares | Borrowing |
|---|---|---|---|
| 4 disks, three seeds | 1,000 | 260 | 799, 763, 843 |
| 4 disks | 10,000 | | 8,400 |
| 8 disks | 2,500 | | 1,940 |
| 24 disks | 1,500 | | 1,166 |
| 4 disks of 60 MiB/s on 1,000 Mbit/s | 503 | | 518 |

| Under load, without a stall in any run | Fixed shares | Borrowing |
|---|---|---|
| 150 viewers of one title seek within 1 s: wait at p99, s | 0.38 | 0.06 |
| `machine_peak.json`, two seeds: rebuild, Mbit/s | 14, 19; unfinished | 43, 39 |
| The same: seek wait at p99, s | 0.82, 0.39 | 0.66, 0.77 |
| The same: least slack, s | 2.20, 2.27 | 1.92, 2.10 |
| `machine_loss.json`: seek wait at p99, s | 0.81 | 0.81, 0.81, 0.81 |
| The same: rebuild, Mbit/s | 131 | 126, 131, 140 |

With every group rebuilding twice, `machine_loss.json` has no idle capacity to borrow, and passes either way. At peak, the faster rebuild costs about 0.2 s of slack, which
stays above the guard of 1.5 s.

**A wrong guess.** I expected that a slow link would stop borrowing by itself, since a node whose estimate falls suspends it for the machine. But with a link
throttled from 500 to 150 Mbit/s at peak, all four nodes lagged, "recovered" within 2 to 5 s, and lagged again; starts waited 1.25 s at p99, against 0.42 s with fixed shares.
An excluded node has no viewers, so its estimate recovers, and its throughput probe then borrowed and won the link for the 250 ms that it needs. A probe now stays within its share. All four then
remained excluded until spares replaced them, as with fixed shares, and starts waited 0.67 s. No viewer stalled in any of the three runs.

## The spare delay

`machine_spare_delay_s` applies while no node of the machine reports, and the group survives another fault. Taken literally, that ends when the first node of a rebooted
machine reports, and its siblings, suspected for minutes by then, would lose their slots in the second before they start. So a machine counts as down for `spare_delay_s` longer. A head-end that has
just started has no reports, and may therefore wait that long once more, but only for a group that survives another fault.

A 7+1 group never waits. Five minutes without redundancy after a real loss is worse than a needless rebuild, and the returning holder gets its slot back if that is sooner.

## Maintenance

A machine's slots are in groups with different owners, and each owner already orders and stores its slots' commands. The CLI therefore sends one command for each slot, and ends those that it began
if one is refused. A route on the head-end would have needed a transaction across owners. Two operators can make each other fail, but cannot both succeed in one group. A spare on a machine in maintenance is the last choice.

## The guide

The shell blocks of `docs/deployment.md` were run unchanged, apart from the library's path, with the Debian package in 15 network and mount namespaces. Stand-ins replaced `ssh` and
`systemctl`; the latter ran each unit's `ExecStart` as its user, without systemd's sandbox. The first run showed a new group as `unavailable` at the last step, so the guide now waits. In the second, a title
exported identically after two machines were killed.
