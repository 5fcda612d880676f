# A node whose clock was over two days ahead drops positions early and never copies them again (open)

**Found by** a model-run reading of the position store, and then reproduced with every clock ahead:
`known/slow/wrong_clocks_purge_positions.py`.

**Cause.** Records expire by the node's wall clock, and after its correction the node still counts as current.

**Failed attempt.** A clock over a day behind the latest logged time counted as a data loss, so the node copied
everything. An independent model-run test showed that two nodes which merely boot with clocks that far behind then stop
their group's admissions until that copy ends. That is the likelier fault, so the fix was undone
(`claims/slow/clock_behind_at_boot_stops_group.py`).

**Untried.** Expire records only by a time that the node's peers confirm.
