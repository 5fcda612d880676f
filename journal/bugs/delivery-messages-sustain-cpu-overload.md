# A group that was full by CPU time collapsed, and stayed down

**Found by** an independent test of clusters whose limit is CPU time, by a model.

**How it showed.** Eight nodes shared one core, with TLS, and admission filled it with library viewers of 50 kbit/s. One kill stalled every viewer for over 20 s. So did 3 s in which another
process took 80% of the core. The nodes stayed at 100% CPU, and sent under a seventh of their usual traffic.

**Cause.** A node handled all ready sockets in one pass, which took up to 1.1 s. Timers, heartbeats and disk reads advanced one step for each pass. Leases lapsed, and each stream then polled for them.
Every viewer wrote to every node after a failover, probed its senders once a unit was late, replaced a connection that had been silent for 4 s, and renewed its ticket. All of that made the passes longer.

**Fix.** `InputScheduler` reads one connection in each task, and the bursts are spread or left out. See [the design](../message-overload.md).

**Tests.** `CpuOverloadTest` and `CpuRecoveryTest` in the simulator, whose first seven cases all failed on 0.4.0. `InputSchedulerTest`, `LoadMonitorTest.ABacklogOfInputMakesTheNodeLateAndHoldsBackARebuild`,
`GroupLinksTest.KeepsTheConnectionsOfAGroupThatReadsItsProbesLate`, and the scenarios `faults/*_on_full_cpu.json`.
