# A node whose clock was over two days ahead drops positions early and never copies them again

**Found by** a model-run reading of the position store, and then reproduced with every clock ahead:
`known/slow/wrong_clocks_purge_positions.py`.

**Cause.** Records expire by the node's wall clock, and after its correction the node still counts as current.

**Failed attempt.** A clock over a day behind the latest logged time counted as a data loss, so the node copied
everything. An independent model-run test showed that two nodes which merely boot with clocks that far behind then stop
their group's admissions until that copy ends. That is the likelier fault, so the fix was undone
(`claims/slow/clock_behind_at_boot_stops_group.py`).

**Fix.** A node deletes by a retention clock in its log, which advances with its running time and never exceeds the wall clock. It adopts the wall
clock's lead only after 30 days of running without a rise of that lead by a day. The same clock keeps revocations of URLs, which a wrong clock had
deleted too. A time that peers confirm would not have covered a wrong time server. Reads still go by the wall clock, so that no
record outlasts its revocation. A resume of a record that only the retention clock keeps got 404 at first, which a model-run review found; it now gets `unavailable`.

**Lists.** Account lists at first omitted such records until the clock was corrected. Failing them was rejected: after three days of downtime, which looks the same,
every account with a position that expired in them could have no list for up to 30 days. Asking the head-end's clock would not cover a wrong time server. A list now has such a
record unless a read quorum answers without one, which is also when a resume gets 404. Lists promise at least 30 days, so a surplus entry is no wrong answer. The cost: after
downtime, an expired position stays listed for as long as the downtime lasted, and its resume gets `unavailable`. `WrongClockTest.AListHasThePosition` failed before.

**Regression,** found by an independent model-run reading. A stream that reused an idempotency key after 32 days was merged with the hidden record, and inherited
its revocation. A ticket that was issued after a record's expiry now replaces it (`PositionStoreTest.AStreamThatReusesTheIdOfAnExpiredOneInheritsNoRevocation`).

**Cost.** After downtime and on a new disk, expired records can stay on disk for 30 more days. About 20 bytes in each frame of the log.

**Test.** The script failed before and passes. `PositionStoreTest.AClockThatIsAheadDeletesNoPositionOrRevocation` replaces it in CI;
`retention_clock_test.cc`.
