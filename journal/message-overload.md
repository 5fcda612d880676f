# An overload of the CPU by viewers' messages

## The problem

At 50 kbit/s, a viewer costs its group four position reports and one unit every 2 s. The profile is flat, and mostly cache misses: about 150 µs for each viewer and second, an estimated two thirds of it for the reports.
A group that admission had filled by CPU time [collapsed](bugs/delivery-messages-sustain-cpu-overload.md) after one kill or 3 s of lost time. A lower limit would only move that point.

A node needs no message to push a playing viewer's units, because it extrapolates the playhead. Reports also get cheaper when they wait, since one read returns several. So an overload can take its
time from the reports, and that feedback is negative.

## The design

| Change | Where |
|---|---|
| **Queue.** The loop's pass only queues ready connections. Each is read in a task of its own | `InputScheduler` |
| **Read before push.** A node decides on a push only after the last message that has arrived, and reads that connection out of turn | `RunAfterInput` |
| **Read by deadline.** A waiting message may start the playhead or exclude a suspected slot, so it is read by the time at which that would matter | `StreamPusher::ScheduleRead` |
| **Arrival time.** A schedule counts from when its connection became readable | `TakeDelay` |
| **Views by need.** A suspicion goes first to the viewers that soon need the slot, and to the others when no input waits | `BroadcastView` |
| **Deferral.** A backlogged node of a late group tells a viewer not to probe for 4 s. A deferred viewer does not renew its ticket | `SendNotice`, `ExclusionController` |
| **Kept connections.** A connection whose bytes the node's kernel has acknowledged lasts 20 s instead of 4 s while the whole group is slow | `IsQueuedInSlowGroup` |
| **Reports by need.** An exclusion goes to each node 1 s before its next unit, unless a position report has carried it. A keepalive goes only to the node that is due | `QueueForSenders` |
| Rebuilds and mirrors wait while input has waited for 50 ms. Short cached reads stay on the loop. One timer serves all streams that lack a lease. The search for stalled viewers runs less often with more viewers. A late group starts no throughput probe | |

The queue is in the node, not in `SystemLoop`. The loop cannot tell a viewer from a peer: a probed socket is as talkative as a heartbeat. The simulator also runs the node's code, but not the loop.

## What each change gains

In the simulator: eight nodes with a core each, 1,200 viewers, and 1.1 ms for each system call. That is 68% of the CPU time, and all of it beside a dead node, so more than admission allows.
A cell has the stalls in all, and in parentheses the viewers that did not play 18 s after the fault or its end. Each row lacks one change, and is one deterministic run.

| | Kill | Pause of a node | 3 s at 20% | 10 s at 20% | 10 s at 0% |
|---|---|---|---|---|---|
| 0.4.0 | 1,200 (1,200) | 1,200 (1,200) | 1,200 (1,200) | 1,200 (1,200) | 1,200 (1,200) |
| All changes | 0 | 0 | 0 | 1,226, the last 2 s after the end | 1,200, none after the end |
| No queue | 1,473 (1,188) | 1,246 (1,026) | 1,384 (1,200) | 1,314 (1,161) | 1,208 (1,093) |
| No read before push | 0 | 20 | 0 | 1,523, the last after 11 s | 1,502, the last after 9 s |
| No read by deadline | 11 | 8 | 0 | 1,219 | 1,201 |
| No views by need | 275 | 362 | 0 | 1,226 | 1,200 |
| No kept connections | 0 | 0 | 0 | 1,208 (1,200) | 1,200 (1,200) |
| No deferral, no arrival time, or no reports by need | 0 | 0 | 0 | 1,224 to 1,227 | 1,200 |

The last three were run again at 1.35 ms, where the viewers no longer fit beside a dead node.

| | Stalls after a kill | After a pause of a node | Last stall after 10 s at 20% |
|---|---|---|---|
| All changes | 334 | 472 | 3 s |
| No deferral | 892 | 1,210 | 6 s |
| No arrival time | 307 | 451 | 6 s |
| No reports by need | 291 | 469 | 3 s |

**Reports by need gain nothing there.** The simulator charges each read, not each message or packet, so a report that joins a waiting one is free. By count, a failover costs about two messages instead of seven,
and a viewer beside a dead node saves 0.7 keepalives a second. Its gain on real nodes was not measured by itself, and neither was that of short reads, the lease timer or the rarer search.

## Real nodes

Eight nodes on one core, with TLS, filled by admission. The host's other cores were saturated by compilers, which made a core less than half as fast as in the first report (6,600 viewers), and the counts vary with that.

| Fault | 0.4.0: stalled of admitted | Now |
|---|---|---|
| One kill, 7+1 | 2,785 of 2,804 | 0 of 2,987 with the first changes. 0 of 2,312 while simulations shared the core |
| Two kills, 6+2 | not run again | 0 of 2,812 |
| 3 s at 20% | 2,082 of 2,109, for 16 s | 5 of 2,256, for 6 s, with the first changes. 0 of 1,659 while simulations shared the core |
| `faults/short_cpu_loss_on_full_cpu.json`: 6 s at 20% | The stalls ended only with the quota, 20 s later | They ended 4.8 s later |
| `faults/dead_node_on_full_cpu.json`: a kill at 91% of a quota, which is above admission's limit | 1,906 of 1,959 | 1 of 1,958 |
| The same at 80% | 0, with 1.7 s of slack | 0, with 3.0 s |

**Whether as many viewers are admitted is not settled.** In one simultaneous run of the kill, 0.4.0 admitted 2,794 and stalled 2,775, and the final code admitted 2,189 and stalled none. But they ran on different cores,
and the order reversed when the cores were swapped. After 39 s of the ramp, 0.4.0 had 1,022 viewers and the final code 988 on one core, and 602 and 460 on the other. It needs a quiet host.

With 10 s at 20% and mirrors being built, 3,470 viewers all played again 2.5 s after the end. Before background work yielded to input, an earlier run had input wait for 3 to 5 s, and about 45 further stalls in the next 17 s.

## What failed

- **Reading out of turn by `Post`.** It bypassed the queue, so a late timer pass read thousands of connections before the next heartbeat. Nodes were suspected, and 10 s at 20% never ended. Expedited reads have their own queue now.
- **Deciding on pushes after each message.** One read returned an old report and then the stall. The report, dated by its arrival, released seconds of units that the viewer discarded, and each discard made it write to
  every node: 4,400 discards, and a second wave of stalls. I first blamed the timers.
- **Views by need alone.** The viewer then excludes the slot just in time, and its report waited behind the others: 60 stalls a second. That led to the read by deadline.
- **Keeping only subscribed connections.** After a shortfall that outlasted them, viewers replaced each new connection before it was read. Now 25 to 40 s without CPU time end within about 30 s, with some further stalls.
- **Announcing the end of a suspicion by need too.** At 5% of the CPU time, nodes fall behind with their heartbeats and suspect each other. In 7 of 8 seeds, 3 to 32 viewers then do not play 6 s after the end, and one needed over 10 s.
  Urgent views for all viewers raised that to 290 to 710, and views for only those that had excluded the slot changed nothing. **This is open,** and so is one viewer's second stall in one of four seeds after a pause of all nodes.
- **A fixed number of viewers as a quick reproduction.** The same 5,500 fitted or did not, depending on the host's other work.

## Costs

- In any sustained overload, a message that is not urgent waits for about 4 s or more, because only then do two reports share a read. Seeks wait as long, and stored positions are as old.
- If most processes of a group freeze while their kernels run, a viewer asks a head-end for another replica after 9 to 11 s instead of 5 to 7 s. My first version waited 20 s, which failed 5 of 50 seeds of the simulated moves.
- A rebuild stops while viewers' input waits.

## Not done

Requests of loaders and gateways do not pass the queue, and the handshakes of new connections run outside it. Replies without media are still not queued for the link, so a flood of connections on slow links still stalls viewers.
