# histories-8: A player that reports every 2 s resumes two units back after a power loss

**Found by** an independent model-run test with a record of clients' requests. 0.2.0 has it too.

**Cause.** A `playing` report is synced up to 0.5 s after its answer. If it was a unit's only one and near its end, the next unit began while the disks had the previous one.

**Fix.** A unit's first report is durable if it is in the last 0.6 s of that unit.

**Cost.** Up to 30% of the reports of players that report every 2 s wait for a sync. The player page reports every second, so none of its reports does with units of 2 s.

**Test.** `histories/power_loss_rewinds_reporting_player.py` failed before and passes.
