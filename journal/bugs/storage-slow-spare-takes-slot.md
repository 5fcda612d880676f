# core-4: A slow spare took a slot although a suitable one was idle

**Found by.** An independent model-run test of the core, in this round.

**Symptom.** The group lost most of its capacity, and the next failure stalled viewers.

**Cause.** The choice of a spare ignored `link_mbit` and `disk_mib_s`.

**Fix.** Spares as fast as the group's slowest node come first. Without one, the fastest is taken, because no spare at
all would risk the titles too.

**Cost.** None.

**Tests.** The tester's script `slow_spare_stalls_viewers.py` failed before and passed with the fix.
`AssignmentTest.ASlowSpareIsTakenOnlyIfNoOtherExists` is new.
