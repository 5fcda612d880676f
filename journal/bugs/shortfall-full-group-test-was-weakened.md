# K49: The test of a full group avoids the forecast

**Found by** a model-run review of the tests of 0.2.0.

**Verdict** of a reviewer who had not written the change. The old test expected that a restart and the resume of every stream leave room for exactly the streams that are then
revoked. That is no promise: the resumes move the playheads, and the forecast follows them. In six runs, a full group of 38 to 41 streams admitted none after the restart, and after four
revocations it admitted five in three runs and none in the others. But the change also dropped two checks of promises, for a title that the forecast covers: that the group stays full, and that a viewer plays on.

**Fix.** `test_group_that_one_title_fills_stays_full_and_plays_through_a_headend_restart` restores both, with and without a mirror layer, and with the default grace period. After the
restart, every stream resumes, at most 15% more are admitted, the next is refused, and revoking half makes room. The system passes it unchanged.

**Cost.** None for users: only tests changed.

**That test failed now and then,** in one CI run and in 3 of 36 and 11 of 72 runs of instrumented copies on a loaded host. It had two wrong premises.

- The storage budget does not fix the mirror level, because a refused crowd's layers may exceed it. The level rose to 4 where the test expected 0. So it
  missed the level that it waited for, or found more than 15% of new capacity.
- Every second grant is every stream of every second position. The resumes align the streams of a position, so the others kept their peak on the busiest link.
  Once, new streams were refused for `link` for 20 s. That this peak was the cause is inferred: the forecast refuses while any peak exceeds its bound, and 61 further runs did not repeat it.
  Admitting a stream that does not raise such a peak was not tried, because the group has then no room left for a failover.

The first guess, a refusal for CPU time after the burst of resumes, was wrong. The test now fixes the level with `mirrors`, at none and at all layers, and revokes half
of each position's streams. Its bounds and timeouts are unchanged. An instrumented copy passed 48 of 48 runs under the same load, and admitted no stream beyond the full group.

**A reviewer did not accept this as equally strict.** The old test was wrong about the mirror level, but a partly mirrored group is no longer covered. The old order of revocations was not shown to be
wrong, and the refusal for 20 s may be a bug of the forecast, which is now a known issue without a test.

**The second premise was a bug of the system.** A model of the test on the forecast alone (fill, resume, revoke every second stream, offer for 4 s) refused a half-empty group's viewers
in 177 of 3,000 placements with prefix XOR, and in 67 without. The forecast refused for any backlog above 1 s, whether or not the new stream added to it.

| Rule | Placements that refuse, of 3,000 | Mean streams of a full group |
|---|---|---|
| Any backlog from 30 s ago on refuses | 177; 67 | 40.3; 34.3 |
| Not one of the past, which after a resume never existed | 106; 34 | 40.6; 34.5 |
| **Nor one of up to 2 s that the stream raises on no node, in no second and under no failure** | 0; 0 | 40.6; 34.5 |

A longer backlog still refuses. A failure could then make the group shed load, beginning with the newest stream, so that stream would have been admitted to stall.

The test revokes every second grant again. It covers mirror levels 0, 1 and 6: a preparation builds the level, and the head-ends then restart with `mirrors = "off"`.
`AlignedStreamsTest` and `SmallGroupTest` check the rule without a clock.
