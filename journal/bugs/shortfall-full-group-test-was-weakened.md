# K49: The test of a full group avoids the forecast

**Found by** a model-run review of the tests of 0.2.0.

**Verdict** of a reviewer who had not written the change. The old test expected that a restart and the resume of every stream leave room for exactly the streams that are then
revoked. That is no promise: the resumes move the playheads, and the forecast follows them. In six runs, a full group of 38 to 41 streams admitted none after the restart, and after four
revocations it admitted five in three runs and none in the others. But the change also dropped two checks of promises, for a title that the forecast covers: that the group stays full, and that a viewer plays on.

**Fix.** `test_group_that_one_title_fills_stays_full_and_plays_through_a_headend_restart` restores both, with and without a mirror layer, and with the default grace period. After the
restart, every stream resumes, at most 15% more are admitted, the next is refused, and revoking half makes room. The system passes it unchanged.

**Cost.** None for users: only tests changed.
